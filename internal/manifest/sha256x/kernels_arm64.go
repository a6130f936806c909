//go:build !purego

package sha256x

import "golang.org/x/sys/cpu"

// packedOrder is the order in which the SHA-2 instructions hold a state's words.
var packedOrder = [8]int{0, 1, 2, 3, 4, 5, 6, 7}

// detect honours GODEBUG=cpu.sha2=off, as package cpu does.
func detect() (k kernels) {
	if cpu.ARM64.HasSHA2 {
		k.quad, k.fused, k.pairFused = quad, fused, pairFused
	}
	return k
}

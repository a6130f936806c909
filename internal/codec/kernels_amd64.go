//go:build !purego

package codec

import "golang.org/x/sys/cpu"

// detect honours GODEBUG=cpu.avx512f=off and cpu.avx2=off, as package cpu does.
func detect() (k kernels) {
	if cpu.X86.HasAVX2 {
		k.compareLines = compareAVX2
	}
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW && cpu.X86.HasAVX512VBMI2 {
		k.packLines, k.unpackLines = packAVX512, unpackAVX512
	}
	return k
}

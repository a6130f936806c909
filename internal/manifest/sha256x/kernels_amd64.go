//go:build !purego

package sha256x

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

// packedOrder is the order in which the SHA extensions hold a state's words.
var packedOrder = [8]int{5, 4, 1, 0, 7, 6, 3, 2}

// detect honours GODEBUG=cpu.avx512f=off and cpu.avx2=off, as package cpu does.
func detect() (k kernels) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW {
		k.wide, k.wideFused = wide, wideFused
	}
	if cpu.X86.HasAVX2 && hasSHA() { // AVX2 is itself reported in CPUID leaf 7
		k.quad, k.fused, k.pairFused = quad, fused, pairFused
	}
	return k
}

// columns are 16 states, where [i][lane] is word i of a lane's state.
type columns = [8][Lanes]uint32

func setColumn(h *columns, lane int, s State) {
	for i := range h {
		h[i][lane] = binary.BigEndian.Uint32(s[4*i:])
	}
}

func column(h *columns, lane int) (s State) {
	for i := range h {
		binary.BigEndian.PutUint32(s[4*i:], h[i][lane])
	}
	return s
}

var initialColumns = func() (h columns) {
	for lane := range Lanes {
		setColumn(&h, lane, Initial())
	}
	return h
}()

func wide(dst *[16][32]byte, data *[16 * LeafSize]byte) {
	leaves := initialColumns
	compressWide(&leaves, &data[0], LeafSize, leafBlocks)
	compressWide(&leaves, &leafPadding[0], 0, 1)
	for lane := range dst {
		dst[lane] = column(&leaves, lane)
	}
}

func wideFused(states *[Lanes]State, dst [][32]byte, data []byte) {
	var chains columns
	for lane, s := range states {
		setColumn(&chains, lane, s)
	}
	stride := len(data) / Lanes
	for i := range stride / LeafSize {
		leaves := initialColumns
		compressWideFused(&chains, &leaves, &data[i*LeafSize], stride, leafBlocks)
		compressWide(&leaves, &leafPadding[0], 0, 1)
		for lane := range Lanes {
			dst[lane*stride/LeafSize+i] = column(&leaves, lane)
		}
	}
	for lane := range states {
		states[lane] = column(&chains, lane)
	}
}

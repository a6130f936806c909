//go:build !purego

package sha256x

import (
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

// Assembly cannot be preempted, so no call into it covers more than one leaf
// per lane.
const leafBlocks = LeafSize / BlockSize

// leafPadding is the block that closes every whole leaf.
var leafPadding = pad(new([2 * BlockSize]byte), nil, LeafSize)

// detect honours GODEBUG=cpu.avx512f=off and cpu.avx2=off, as package cpu does.
func detect() (k kernels) {
	if cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW {
		k.wide = wide
	}
	if cpu.X86.HasAVX2 && hasSHA() { // AVX2 is itself reported in CPUID leaf 7
		k.pair, k.fused = pair, fused
	}
	return k
}

func wide(dst *[16][32]byte, data *[16 * LeafSize]byte) {
	var h [8][16]uint32
	initial := Initial()
	for i := range h {
		for lane := range dst {
			h[i][lane] = binary.BigEndian.Uint32(initial[4*i:])
		}
	}
	compressWide(&h, &data[0], LeafSize, leafBlocks)
	compressWide(&h, &leafPadding[0], 0, 1)
	for i := range h {
		for lane := range dst {
			binary.BigEndian.PutUint32(dst[lane][4*i:], h[i][lane])
		}
	}
}

func pair(dst *[2][32]byte, data *[2 * LeafSize]byte) {
	a, b := packedInitial, packedInitial
	compressPair(&a, &b, &data[0], &data[LeafSize], leafBlocks)
	compressFused(&a, &b, &leafPadding[0], 1)
	dst[0], dst[1] = unpack(a), unpack(b)
}

func fused(s State, dst [][32]byte, data []byte) State {
	chain := pack(s)
	for i := range len(data) / LeafSize {
		leaf := packedInitial
		compressFused(&chain, &leaf, &data[i*LeafSize], leafBlocks)
		var unused [8]uint32 // the chain goes on, so only the leaf takes the padding
		compressFused(&unused, &leaf, &leafPadding[0], 1)
		dst[i] = unpack(leaf)
	}
	return unpack(chain)
}

// packedOrder is the order in which the SHA extensions hold a state's words.
var packedOrder = [8]int{5, 4, 1, 0, 7, 6, 3, 2}

var packedInitial = pack(Initial())

func pack(s State) (words [8]uint32) {
	for i, word := range packedOrder {
		words[i] = binary.BigEndian.Uint32(s[4*word:])
	}
	return words
}

func unpack(words [8]uint32) (s State) {
	for i, word := range packedOrder {
		binary.BigEndian.PutUint32(s[4*word:], words[i])
	}
	return s
}

//go:build (amd64 || arm64) && !purego

package sha256x

import "encoding/binary"

// Assembly cannot be preempted, so no call into it covers more than one leaf
// per lane.
const leafBlocks = LeafSize / BlockSize

// leafPadding is the block that closes every whole leaf.
var leafPadding = pad(new([2 * BlockSize]byte), nil, LeafSize)

func quad(dst *[4][32]byte, data *[4 * LeafSize]byte) {
	h := [4][8]uint32{packedInitial, packedInitial, packedInitial, packedInitial}
	compressQuad(&h, &data[0], LeafSize, leafBlocks)
	compressQuad(&h, &leafPadding[0], 0, 1)
	for i := range dst {
		dst[i] = unpack(h[i])
	}
}

func fused(s State, dst [][32]byte, data []byte) State {
	chain := pack(s)
	for i := range len(data) / LeafSize {
		h := [4][8]uint32{chain, packedInitial}
		compressFused(&h, &data[i*LeafSize], 0, leafBlocks)
		chain = h[0] // The chain goes on, so only the leaf takes the padding.
		compressFused(&h, &leafPadding[0], 0, 1)
		dst[i] = unpack(h[1])
	}
	return unpack(chain)
}

func pairFused(states *[2]State, dst [][32]byte, data []byte) {
	first, second, leaves := pack(states[0]), pack(states[1]), len(data)/2/LeafSize
	for i := range leaves {
		h := [4][8]uint32{first, packedInitial, second, packedInitial}
		compressPairFused(&h, &data[i*LeafSize], leaves*LeafSize, leafBlocks)
		first, second = h[0], h[2]
		compressPairFused(&h, &leafPadding[0], 0, 1)
		dst[i], dst[leaves+i] = unpack(h[1]), unpack(h[3])
	}
	*states = [2]State{unpack(first), unpack(second)}
}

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

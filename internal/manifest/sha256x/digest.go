// Package sha256x computes the two kinds of SHA-256 that every byte of a file
// goes through: the leaves of its Merkle tree, and the chain of states that
// ends in the digest of the whole file.
//
// Exposing the state lets a piece be checked as one link of that chain, on any
// machine and in any order, given the state before it.
package sha256x

import (
	"crypto/sha256"
	"encoding/binary"
)

//go:generate go run -C asm . -pkg sha256x -out ../compress_amd64.s -stubs ../compress_amd64.go

const (
	// BlockSize is the number of bytes that SHA-256 consumes at a time.
	BlockSize = sha256.BlockSize
	// LeafSize is the number of bytes under one leaf of the Merkle tree.
	LeafSize = 16 << 10
	// StateSize is the length of a State.
	StateSize = 32
	// Lanes is the number of parts that AdvanceLanes hashes side by side.
	Lanes = 16
)

// State is SHA-256's internal state after a whole number of blocks: its eight
// words, big-endian.
type State [StateSize]byte

// Initial returns the state before the first byte of a message.
func Initial() State {
	return State{
		0x6a, 0x09, 0xe6, 0x67, 0xbb, 0x67, 0xae, 0x85, 0x3c, 0x6e, 0xf3, 0x72, 0xa5, 0x4f, 0xf5, 0x3a,
		0x51, 0x0e, 0x52, 0x7f, 0x9b, 0x05, 0x68, 0x8c, 0x1f, 0x83, 0xd9, 0xab, 0x5b, 0xe0, 0xcd, 0x19,
	}
}

// Advance returns the state that follows s once data is consumed. It panics
// unless len(data) is a multiple of BlockSize.
func Advance(s State, data []byte) State {
	requireBlocks(data)
	return advance(s, data)
}

// Finish returns the SHA-256 of a message of total bytes that ends in tail,
// where s is the state before tail. The tail may have any length.
func Finish(s State, tail []byte, total int64) [32]byte {
	whole := len(tail) - len(tail)%BlockSize
	var last [2 * BlockSize]byte
	return advance(advance(s, tail[:whole]), pad(&last, tail[whole:], total))
}

// Leaves sets dst[i] to the SHA-256 of the i-th LeafSize bytes of data. The
// last leaf may be short. It panics if dst has too few elements. It is
// cheapest on multiples of 16 leaves.
func Leaves(dst [][32]byte, data []byte) {
	fastest.leaves(dst, data)
}

// AdvanceLeaves does the work of both Advance and Leaves. With the SHA extensions
// it makes one pass, in which the two share their message schedule.
func AdvanceLeaves(s State, dst [][32]byte, data []byte) State {
	requireBlocks(data)
	return fastest.advanceLeaves(s, dst, data)
}

// AdvanceLanes cuts data into equal parts of whole leaves, and does the work of AdvanceLeaves for each part and its state.
// No part waits for another, so with AVX-512 this is over twice as fast.
func AdvanceLanes(states *[Lanes]State, dst [][32]byte, data []byte) {
	if len(data) == 0 || len(data)%(Lanes*LeafSize) != 0 {
		panic("digest: data does not divide into lanes")
	}
	fastest.advanceLanes(states, dst, data)
}

func requireBlocks(data []byte) {
	if len(data)%BlockSize != 0 {
		panic("digest: data is not a whole number of blocks")
	}
}

// pad returns the one or two blocks that close a message of total bytes, of
// which rest did not fill a block. buf must be zero.
func pad(buf *[2 * BlockSize]byte, rest []byte, total int64) []byte {
	const lengthSize = 8
	buf[copy(buf[:], rest)] = 0x80
	end := BlockSize
	if len(rest) >= BlockSize-lengthSize {
		end = 2 * BlockSize
	}
	binary.BigEndian.PutUint64(buf[end-lengthSize:], uint64(total)*8)
	return buf[:end]
}

package wire

import "github.com/bits-and-blooms/bitset"

// Bits is a set of pieces as it is sent. Each word is XORed with the one before. That turns runs of held pieces, like
// runs of missing ones, into zeros, which CBOR encodes in one byte each.
type Bits []uint64

// Pack copies a set into its wire form.
func Pack(set *bitset.BitSet) Bits {
	if set == nil || set.None() {
		return nil
	}
	bits := make(Bits, len(set.Words()))
	var previous uint64
	for i, word := range set.Words() {
		bits[i] = word ^ previous
		previous = word
	}
	return bits
}

// Unpack returns the set for a file of the given number of pieces. Whatever the
// sender put beyond the last piece is dropped.
func (b Bits) Unpack(pieces int) *bitset.BitSet {
	words := make([]uint64, (pieces+63)/64)
	var word uint64
	for i := range min(len(b), len(words)) {
		word ^= b[i]
		words[i] = word
	}
	if spare := pieces % 64; spare != 0 {
		words[len(words)-1] &= 1<<spare - 1
	}
	return bitset.FromWithLength(uint(pieces), words)
}

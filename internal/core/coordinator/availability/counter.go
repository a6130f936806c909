package availability

import (
	"slices"

	"github.com/bits-and-blooms/bitset"
)

// counter has a count for each piece of a file. Element k holds bit k of every count, so one operation on a word changes
// 64 counts, and 10,000 holders take the room of 14 sets.
type counter [][]uint64

// replace takes one set of pieces out of the counts, and adds another. Either may be nil.
func (c *counter) replace(before, after *bitset.BitSet) {
	if before == after {
		return
	}
	old, current := wordsOf(before), wordsOf(after)
	for i := range max(len(old), len(current)) {
		borrow, carry := wordAt(old, i)&^wordAt(current, i), wordAt(current, i)&^wordAt(old, i)
		for k := 0; borrow|carry != 0; k++ {
			if k == len(*c) {
				*c = append(*c, make([]uint64, len(current)))
			}
			word := (*c)[k][i]
			(*c)[k][i] ^= borrow | carry
			borrow, carry = borrow&^word, carry&word
		}
	}
}

// positive returns a new set of the pieces that have been counted.
func (c counter) positive(f *File) *bitset.BitSet {
	pieces := f.None()
	for _, words := range c {
		pieces.InPlaceUnion(bitset.FromWithLength(pieces.Len(), words))
	}
	return pieces
}

// halved returns the counts divided by two. It shares their memory.
func (c counter) halved() counter { return c[min(1, len(c)):] }

// other returns a new set of the pieces whose count is not n.
func (c counter) other(f *File, n int) *bitset.BitSet {
	if n>>len(c) != 0 {
		return f.All().Clone()
	}
	pieces := f.None()
	for k, words := range c {
		differs := bitset.FromWithLength(pieces.Len(), words)
		if n>>k&1 == 1 {
			differs = differs.Complement()
		}
		pieces.InPlaceUnion(differs)
	}
	return pieces
}

func (c counter) clone() counter {
	c = slices.Clone(c)
	for k := range c {
		c[k] = slices.Clone(c[k])
	}
	return c
}

func wordsOf(set *bitset.BitSet) []uint64 {
	if set == nil {
		return nil
	}
	return set.Words()
}

func wordAt(words []uint64, i int) uint64 {
	if i < len(words) {
		return words[i]
	}
	return 0
}

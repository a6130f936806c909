package pick

import (
	"math"
	"math/bits"
	"math/rand/v2"
)

// MaxCopies is the most copies of a piece that are counted. Beyond that, the exact number does not matter.
const MaxCopies = 3

// Rarest takes the piece with the fewest copies. Chance breaks ties, so that neighbours end up with different pieces to trade.
type Rarest struct {
	// Window, unless it is zero, lets only the earliest group of so many pieces compete. It is a power of two, up to 64.
	Window int
	Rand   *rand.Rand
}

// Choose implements Policy.
func (r *Rarest) Choose(o *Offer) (best Choice, ok bool) {
	best.Copies = MaxCopies
	ties := 0
	for i, open := range o.Open {
		if open == 0 {
			continue
		}
		if r.Window > 0 {
			open &= (1<<r.Window - 1) << (bits.TrailingZeros64(open) / r.Window * r.Window)
		}
		copies, rarest := o.rarestIn(i, open)
		if copies > best.Copies {
			continue
		}
		if copies < best.Copies {
			best.Copies, ties = copies, 0
		}
		count := bits.OnesCount64(rarest)
		ties += count
		if draw := r.Rand.IntN(ties); draw < count {
			best.Piece = i*64 + nthBit(rarest, draw)
		}
		if r.Window > 0 {
			break
		}
	}
	return best, ties > 0
}

// KeepScarce takes off the offer every piece that another neighbour has.
func (o *Offer) KeepScarce() {
	for _, words := range o.Others {
		o.Drop(words, math.MaxUint64)
	}
}

// HasScarce reports whether the offer has a piece that no other neighbour has.
func (o *Offer) HasScarce() bool {
	for i, open := range o.Open {
		if copies, _ := o.rarestIn(i, open); copies == 0 {
			return true
		}
	}
	return false
}

// rarestIn counts copies for 64 pieces at once. It returns the fewest copies that any of some pieces in word i has, and
// the pieces that have so few.
func (o *Offer) rarestIn(i int, among uint64) (copies int, pieces uint64) {
	var more [MaxCopies]uint64 // more[k] are the pieces with more than k copies
	for _, words := range o.Others {
		for k := len(more) - 1; k > 0; k-- {
			more[k] |= more[k-1] & words[i]
		}
		more[0] |= words[i]
	}
	for k, common := range more {
		if rare := among &^ common; rare != 0 {
			return k, rare
		}
	}
	return len(more), among
}

func nthBit(word uint64, n int) int {
	for range n {
		word &= word - 1
	}
	return bits.TrailingZeros64(word)
}

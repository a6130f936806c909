package pick

import "math/bits"

// Earliest takes the first piece on offer.
type Earliest struct{}

// Choose implements Policy.
func (Earliest) Choose(o *Offer) (Choice, bool) {
	for i, open := range o.Open {
		if first := open & -open; first != 0 {
			copies, _ := o.rarestIn(i, first)
			return Choice{Piece: i*64 + bits.TrailingZeros64(first), Copies: copies}, true
		}
	}
	return Choice{}, false
}

// KeepPattern takes off the offer every piece whose bit is clear in a pattern that repeats every 64 pieces.
func (o *Offer) KeepPattern(pattern uint64) {
	for i := range o.Open {
		o.Open[i] &= pattern
	}
}

// Drop takes some pieces off the offer, if their bits are set in such a pattern.
func (o *Offer) Drop(pieces []uint64, pattern uint64) {
	for i := range o.Open {
		o.Open[i] &^= pieces[i] & pattern
	}
}

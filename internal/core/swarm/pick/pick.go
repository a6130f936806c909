// Package pick chooses which piece of a file to ask a neighbour for. The swarm works out what the neighbour can be asked
// for, an [Offer], and a [Policy] chooses within that.
//
// The package does no I/O and reads no clock.
package pick

// Policy is a rule for choosing a piece.
type Policy interface {
	// Choose returns a piece of the offer, or false if the policy takes none of them. It must not keep the offer.
	Choose(*Offer) (Choice, bool)
}

// Choice is a piece to request.
type Choice struct {
	Piece int
	// Copies is how many of the offer's other holders have the piece, up to MaxCopies.
	Copies int
}

// Offer is what one neighbour can be asked for.
type Offer struct {
	// Open has a bit for each piece that the neighbour has, and that the node needs and has not requested.
	Open []uint64
	// Others are the pieces of the other neighbours that could supply the node. Each is as long as Open.
	Others [][]uint64
}

package wire

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Bitfield states all that the sender has of a file, replacing any earlier offer.
type Bitfield struct {
	Key    source.Key `cbor:"1,keyasint"`
	Held   Bits       `cbor:"2,keyasint,omitempty"`
	Sealed bool       `cbor:"3,keyasint,omitzero"`
	// Wants is set while the sender is downloading the file.
	Wants bool `cbor:"4,keyasint,omitzero"`
	// Ask requests an Bitfield or a Decline in return.
	Ask bool `cbor:"5,keyasint,omitzero"`
}

// Decline says that the sender neither holds nor wants a file.
type Decline struct {
	Key source.Key `cbor:"1,keyasint"`
}

// Have adds pieces to the sender's offer.
type Have struct {
	Key    source.Key `cbor:"1,keyasint"`
	Pieces []int      `cbor:"2,keyasint"`
}

// Request asks for a piece. It ends with one Piece or one Refuse.
type Request struct {
	ID    uint32     `cbor:"1,keyasint"`
	Key   source.Key `cbor:"2,keyasint"`
	Index int        `cbor:"3,keyasint,omitzero"`
	// OrAny accepts, instead, any piece that the receiver has yet to pass on.
	OrAny bool `cbor:"4,keyasint,omitzero"`
}

// Cancel asks the receiver to refuse a request if it still can.
type Cancel struct {
	ID uint32 `cbor:"1,keyasint"`
}

// Refuse ends a request without a piece, even part of the way through one.
type Refuse struct {
	ID uint32 `cbor:"1,keyasint"`
}

// Piece announces the data frames that answer a request, with their claim.
type Piece struct {
	ID    uint32        `cbor:"1,keyasint"`
	Key   source.Key    `cbor:"2,keyasint"`
	Index int           `cbor:"3,keyasint,omitzero"`
	Hash  manifest.Hash `cbor:"4,keyasint"`
	// Start is the whole-file hash's chaining state where the piece starts, if known.
	Start [32]byte `cbor:"5,keyasint,omitzero"`
	// Owners stand for the repositories that the sender knows to keep the file private.
	Owners [][16]byte `cbor:"20,keyasint,omitempty"`
}

// Complaint says that a piece did not match its claim, so that an honest sender
// looks at its disk.
type Complaint struct {
	Key   source.Key `cbor:"1,keyasint"`
	Index int        `cbor:"2,keyasint,omitzero"`
}

// Layer carries a sealed file's piece hashes. Without hashes, it asks for them.
type Layer struct {
	Key    source.Key      `cbor:"1,keyasint"`
	Hashes []manifest.Hash `cbor:"2,keyasint,omitempty"`
}

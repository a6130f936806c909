package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// A helper is a member that fetches a file for others, although nobody on its machine asked for the file.

// Helping says whether a member is a helper for a file, and where it keeps the pieces.
type Helping uint8

// The ways of helping.
const (
	// NotHelping is the state of every ordinary holding.
	NotHelping Helping = iota
	// Cached means that the pieces are in the helper's cache, from which the coordinator has them dropped.
	Cached
	// Stored means that the pieces are written to the helper's disk, and stay there. That happens if it had part of the
	// file already, or was sent Help.Store.
	Stored
)

// Help makes a member a helper for a file, or updates its instructions.
type Help struct {
	Key source.Key `cbor:"1,keyasint"`
	// Drop are the cached pieces that the site no longer needs from this helper.
	Drop Bits `cbor:"2,keyasint,omitempty"`
	// End says that the helper is no longer needed, and drops whatever it has cached of the file.
	End bool `cbor:"3,keyasint,omitzero"`
	// Store has the helper copy the whole file from its neighbours into its store. Only then can it audit the file,
	// or take it from a hub that ignores Range.
	Store bool `cbor:"4,keyasint,omitzero"`
}

// Locate asks a member that wants a file where a helper could get it. A Source is the reply.
type Locate struct {
	Key source.Key `cbor:"1,keyasint"`
}

// Source is where a helper gets a file. It never holds a token. If it has neither a repository nor a link, the file
// can be fetched only by those who asked for it.
type Source struct {
	Key  source.Key `cbor:"1,keyasint"`
	Path string     `cbor:"2,keyasint,omitzero"`
	// Repo and Commit are set for a public file, which the helper asks of its own hub.
	Repo   string `cbor:"3,keyasint,omitzero"`
	Commit string `cbor:"4,keyasint,omitzero"`
	// Link is set for a private file. It is the hub's signed link to this one file, and works for Life.
	Link string        `cbor:"5,keyasint,omitzero"`
	Life time.Duration `cbor:"6,keyasint,omitzero"`
	// Owners are as in Piece. The helper sends them with every piece.
	Owners [][16]byte `cbor:"7,keyasint,omitempty"`
	// From is as in Piece, for those that are fetched from here.
	From source.Owner `cbor:"9,keyasint,omitzero"`
	// Delay is as in source.Listing.
	Delay time.Duration `cbor:"8,keyasint,omitzero"`
}

// Usable reports whether a helper can fetch from the source.
func (s *Source) Usable() bool {
	return s != nil && source.Location{Repo: s.Repo, Link: s.Link}.Origin() == source.HubOrigin
}

// Borrow asks another site to fetch pieces of a file over its own origin link. It holds until the next Poll.
type Borrow struct {
	Source Source `cbor:"1,keyasint"`
	// Release is as in Want.
	Release uint64 `cbor:"2,keyasint"`
	// Share are the pieces to fetch first, and Spare those to fetch once no file has any share left.
	Share Bits `cbor:"3,keyasint,omitempty"`
	Spare Bits `cbor:"4,keyasint,omitempty"`
	// Lacks are all the pieces that the borrowing site does not hold yet. The lender keeps those that it has.
	Lacks Bits `cbor:"5,keyasint,omitempty"`
}

// LentPieces are the pieces of a file that a helper has fetched for other sites, whether or not it still has them.
type LentPieces struct {
	Key    source.Key `cbor:"1,keyasint"`
	Pieces Bits       `cbor:"2,keyasint,omitempty"`
}

const (
	// MaxBorrows bounds the files of one Poll's Borrows.
	MaxBorrows = 32
	// MaxLent bounds the files whose lent pieces are remembered.
	MaxLent = 1 << 12
	// LentLife is how long they are remembered.
	LentLife = 24 * time.Hour
)

// Valid reports whether peers accept the source in a message.
func (s Source) Valid() bool {
	return s.Key.Valid() && len(s.Path)+len(s.Repo)+len(s.Commit)+len(s.Link) <= maxString &&
		len(s.Owners) <= MaxOwners && s.Life >= 0 && s.Delay >= 0
}

func (b Borrow) valid() bool { return b.Source.Valid() && b.Source.Usable() && b.Release != 0 }

func (r LentPieces) valid() bool { return r.Key.Valid() }

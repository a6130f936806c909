package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// MaxPause bounds Pause.For.
const MaxPause = time.Minute

// MuchShorter reports whether a release with so many bytes left goes before one with more, on a link that others depend on.
func MuchShorter(left, other int64) bool { return left <= other/4 }

// Pause has a member ask its peers for nothing of a release, while a much shorter one needs the same links.
type Pause struct {
	// Release is as in Want.
	Release uint64 `cbor:"1,keyasint"`
	// For replaces any earlier pause. Zero ends it.
	For time.Duration `cbor:"2,keyasint,omitzero"`
	// All is set if everybody who waits for the release pauses, so that a Plan can outlast the pause.
	All bool `cbor:"3,keyasint,omitzero"`
}

func (Pause) limit() int { return SmallMessage }

func (m *Pause) valid() bool { return m.For >= 0 && m.For <= MaxPause }

// An Allot stands for AllotTerm, and has at most MaxLots lots and MaxAllotted files.
const (
	AllotTerm   = 5 * time.Second
	MaxLots     = 256
	MaxAllotted = 4096
)

// Allot tells a holder, for whose port several releases compete, which pieces it is to send before any others. It replaces any
// earlier one.
type Allot struct {
	Lots []Lot `cbor:"1,keyasint,omitempty"`
}

// Lot is some files that the same few holders have, and that the same releases wait for.
type Lot struct {
	// ID stays the same for as long as the lot lasts.
	ID    uint64       `cbor:"1,keyasint"`
	Files Fingerprints `cbor:"2,keyasint"`
	// The holder's part is the pieces whose PlaceOf is at least From, and under To. Other holders have the rest.
	From uint8 `cbor:"3,keyasint,omitzero"`
	To   uint8 `cbor:"4,keyasint,omitzero"`
	// Weight is the lot's share of the port, beside the weights of the others.
	Weight uint32 `cbor:"5,keyasint,omitzero"`
	// Urgent lots go first, whatever the weights of the others.
	Urgent bool `cbor:"6,keyasint,omitzero"`
}

// Places is how finely a lot is divided among its holders.
const Places = 64

// PlaceOf returns the place of a piece, which repeats every Places pieces. Any range of places is spread evenly over a file, and
// over many files of one piece.
func PlaceOf(key source.Key, piece int) uint8 {
	const stride = 39 // Places over the golden ratio
	return uint8((piece*stride + int(key.Digest[0])) % Places)
}

func (Allot) limit() int { return SmallMessage }

func (m *Allot) valid() bool {
	return len(m.Lots) <= MaxLots && all(m.Lots, func(l Lot) bool { return l.From <= l.To && l.To <= Places && len(l.Files)%8 == 0 })
}

// ExportTerm is how long an Export stands.
const ExportTerm = 5 * time.Second

// Export tells a gateway, or a member that has sealed a file, whether it is the one in its rack that sends the file to other racks.
type Export struct {
	Key      source.Key `cbor:"1,keyasint"`
	Exporter bool       `cbor:"2,keyasint,omitzero"`
	// Ended says that the file has no exporter any more.
	Ended bool `cbor:"3,keyasint,omitzero"`
}

func (Export) limit() int { return SmallMessage }

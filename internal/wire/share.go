package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// MaxPause bounds Pause.For, and MaxSpared the releases of a Spare.
const (
	MaxPause  = time.Minute
	MaxSpared = 64
)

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

// Spare tells a holder which releases other holders can supply, so that they come last on its uplink. It replaces any earlier one.
type Spare struct {
	// Releases are as in Request.
	Releases []uint32 `cbor:"1,keyasint,omitempty"`
}

func (Spare) limit() int { return SmallMessage }

func (m *Spare) valid() bool { return len(m.Releases) <= MaxSpared }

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

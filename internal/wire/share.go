package wire

import "time"

// MaxPause bounds Pause.For, and MaxSpared the releases of a Spare.
const (
	MaxPause  = time.Minute
	MaxSpared = 64
)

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

package wire

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Compare asks the coordinator whether an origin serves the very bytes that the sender has, or says how far the sender
// has got in reading it. Sent the other way, it has a helper read a public file.
type Compare struct {
	ID  uint64     `cbor:"1,keyasint"`
	Key source.Key `cbor:"2,keyasint"`
	// Subject stands for the origin and the bytes. Members with the same key and subject share one comparison.
	Subject [16]byte `cbor:"3,keyasint"`
	// State is CompareWaiting to ask. Only that and CompareReading get a reply.
	State    CompareState    `cbor:"4,keyasint,omitzero"`
	Progress CompareProgress `cbor:"5,keyasint,omitzero"`
	// Public is set if a helper can ask the hub for the file.
	Public *PublicFile `cbor:"6,keyasint,omitzero"`
}

// CompareState is where a comparison stands for one member.
type CompareState uint8

// The states.
const (
	CompareWaiting CompareState = iota
	// CompareReading means that it is this member's turn to read the origin.
	CompareReading
	CompareSame
	CompareDifferent
	// CompareAbandoned gives a turn back.
	CompareAbandoned
)

// CompareProgress is how far a comparison has got.
type CompareProgress struct {
	// Read are the pieces that the origin has served, and Differs is set if any of them was not the expected one.
	Read    Bits `cbor:"1,keyasint,omitempty"`
	Differs bool `cbor:"2,keyasint,omitzero"`
}

// PublicFile is a file of the hub that needs no token, with the root that it should have.
type PublicFile struct {
	Repo   string        `cbor:"1,keyasint"`
	Commit string        `cbor:"2,keyasint"`
	Path   string        `cbor:"3,keyasint"`
	Root   manifest.Hash `cbor:"4,keyasint"`
}

// Valid reports whether peers accept the file in a message.
func (f *PublicFile) Valid() bool {
	return source.Target{Repo: f.Repo}.Origin() == source.HubOrigin && len(f.Repo)+len(f.Commit)+len(f.Path) <= maxString
}

// CompareReply answers a Compare. A member that is told to wait asks again shortly.
type CompareReply struct {
	ID    uint64       `cbor:"1,keyasint"`
	State CompareState `cbor:"2,keyasint,omitzero"`
	// Progress is set in reply to a member that waits, which repeats it when it asks again.
	Progress CompareProgress `cbor:"3,keyasint,omitzero"`
}

func (c Compare) valid() bool { return c.Key.Valid() && (c.Public == nil || c.Public.Valid()) }

func (Compare) limit() int { return SmallMessage }

func (CompareReply) limit() int { return SmallMessage }

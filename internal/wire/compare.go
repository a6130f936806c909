package wire

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Compare asks the coordinator whether an origin serves the very bytes that the sender has, or says how far the sender
// has got in reading it. Sent the other way, it has a helper read a public file, or a witness take note.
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
	// Whole is set if the sender would read all that is left in one turn.
	Whole bool `cbor:"7,keyasint,omitzero"`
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
	// CompareWitnessed has a member remember the progress for the next coordinator. It replies alike, with all that it knows.
	CompareWitnessed
)

// CompareProgress is how far a comparison has got. It only grows, so any two reports of it can be joined.
type CompareProgress struct {
	// Read are the pieces that the origin has served, and Differs is set if any of them was not the expected one.
	Read    Bits `cbor:"1,keyasint,omitempty"`
	Differs bool `cbor:"2,keyasint,omitzero"`
	// Same is set once the origin has served every piece as expected, on the first try or the second.
	Same bool `cbor:"3,keyasint,omitzero"`
	// Begun counts the pieces of all turns, Ended those of the turns that are over, and Lost those whose reader fell silent.
	Begun uint32 `cbor:"4,keyasint,omitzero"`
	Ended uint32 `cbor:"5,keyasint,omitzero"`
	Lost  uint32 `cbor:"6,keyasint,omitzero"`
	// Turn is the ID of the latest turn's member.
	Turn uint64 `cbor:"7,keyasint,omitzero"`
}

// Open returns how many pieces the present turn may read, or zero if there is none.
func (p CompareProgress) Open() uint32 { return p.Begun - min(p.Begun, p.Ended) }

// Join returns all that two reports say of a file's comparison.
func (p CompareProgress) Join(key source.Key, other CompareProgress) CompareProgress {
	if other.Begun > p.Begun {
		p.Begun, p.Turn = other.Begun, other.Turn
	}
	pieces := key.Layout().Pieces()
	p.Read = Pack(p.Read.Unpack(pieces).Union(other.Read.Unpack(pieces)))
	p.Differs, p.Same = p.Differs || other.Differs, p.Same || other.Same
	p.Ended, p.Lost = max(p.Ended, other.Ended), max(p.Lost, other.Lost)
	return p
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
	// Progress is set in reply to a member that waits.
	Progress CompareProgress `cbor:"3,keyasint,omitzero"`
}

func (c Compare) valid() bool { return c.Key.Valid() && (c.Public == nil || c.Public.Valid()) }

func (Compare) limit() int { return SmallMessage }

func (CompareReply) limit() int { return SmallMessage }

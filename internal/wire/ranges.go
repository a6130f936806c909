package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// FindHolders asks a coordinator which machines have all of a file. A member sends it as a call. Between coordinators it is a
// plain message, and so is its answer.
type FindHolders struct {
	Key source.Key `cbor:"1,keyasint"`
	// NoOrigin is set if only peers can supply the file.
	NoOrigin bool `cbor:"2,keyasint,omitzero"`
	// Failed are holders that have failed the sender. They are named only if there are no others.
	Failed []Addr `cbor:"3,keyasint,omitempty"`
}

func (*FindHolders) returns(Holders) {}

func (FindHolders) limit() int { return SmallMessage }

func (m FindHolders) valid() bool {
	return m.Key.Valid() && len(m.Failed) <= MaxHolders && all(m.Failed, validAddr)
}

// Holders names a few members that have all of a file, best first.
type Holders struct {
	Key   source.Key `cbor:"1,keyasint"`
	Addrs []Addr     `cbor:"2,keyasint,omitempty"`
	// Unsure is set if a member that is silent, or has yet to report, may have it too.
	Unsure bool `cbor:"3,keyasint,omitzero"`
	// Site is set if they are in another site than the receiver. Whatever is read from them then needs a Crossing.
	Site string `cbor:"4,keyasint,omitzero"`
	// Coming is set if some member wants the file, and so is likely to have it later.
	Coming bool `cbor:"5,keyasint,omitzero"`
}

func (Holders) limit() int { return SmallMessage }

func (m Holders) valid() bool {
	return len(m.Addrs) <= MaxHolders && all(m.Addrs, validAddr) && short(m.Site)
}

// MaxCrossing bounds Crossing.Bytes.
const MaxCrossing = 2 << 20

// Crossing asks the coordinator for permission to read some bytes of a file from another site.
type Crossing struct {
	Key   source.Key `cbor:"2,keyasint"`
	Site  string     `cbor:"3,keyasint"`
	Bytes int64      `cbor:"4,keyasint"`
}

func (*Crossing) returns(CrossingReply) {}

func (Crossing) limit() int { return SmallMessage }

func (m Crossing) valid() bool {
	return m.Key.Valid() && short(m.Site) && m.Bytes >= 0 && m.Bytes <= MaxCrossing
}

// CrossingReply gives that permission.
type CrossingReply struct {
	// Wait is how long it takes until the rate between the sites allows for the bytes.
	Wait time.Duration `cbor:"2,keyasint,omitzero"`
	// Crowded is set once the site's ranges have cost more than the file would.
	Crowded bool `cbor:"3,keyasint,omitzero"`
}

func (CrossingReply) limit() int { return SmallMessage }

// The rest travel on ForRanges links, beside Request, Piece and Complaint. A Refuse can answer any of the questions.

// LayerRequest asks for the piece hashes of a sealed file. Hashes answers it.
type LayerRequest struct {
	ID  uint32     `cbor:"1,keyasint"`
	Key source.Key `cbor:"2,keyasint"`
	// Owner stands for the source that has listed the file to the sender's caller.
	Owner source.Owner `cbor:"3,keyasint,omitzero"`
	// Starts asks instead for the state of the whole file's SHA-256 at the start of each piece.
	Starts bool `cbor:"4,keyasint,omitzero"`
}

func (LayerRequest) limit() int { return SmallMessage }

func (m LayerRequest) valid() bool { return m.Key.Valid() }

// LeafRequest asks for the hashes of a piece's blocks. Hashes answers it.
type LeafRequest struct {
	ID    uint32     `cbor:"1,keyasint"`
	Key   source.Key `cbor:"2,keyasint"`
	Index int        `cbor:"3,keyasint,omitzero"`
}

func (LeafRequest) limit() int { return SmallMessage }

func (m LeafRequest) valid() bool { return inFile(m.Key, m.Index) }

// Hashes carries one level of a file's Merkle tree, or of a piece's.
type Hashes struct {
	ID     uint32          `cbor:"1,keyasint"`
	Hashes []manifest.Hash `cbor:"2,keyasint"`
	// Owned says that the readers of the LayerRequest's owner may have the file.
	Owned bool `cbor:"3,keyasint,omitzero"`
	// SHA256 is that of the whole file, in the answer to a LayerRequest.
	SHA256 manifest.Hash `cbor:"4,keyasint,omitzero"`
}

func (Hashes) limit() int { return SmallMessage + maxPieces*34 }

// Demand tells a holder that the sender is about to read from each piece between two. DemandReply answers it.
type Demand struct {
	ID    uint32     `cbor:"1,keyasint"`
	Key   source.Key `cbor:"2,keyasint"`
	First int        `cbor:"3,keyasint,omitzero"`
	Last  int        `cbor:"4,keyasint,omitzero"`
}

func (Demand) limit() int { return SmallMessage }

func (m Demand) valid() bool { return inFile(m.Key, m.First) && inFile(m.Key, m.Last) }

// DemandReply says whether so many machines are reading the same pieces that they should use the swarm.
type DemandReply struct {
	ID      uint32 `cbor:"1,keyasint"`
	Crowded bool   `cbor:"2,keyasint,omitzero"`
}

func (DemandReply) limit() int { return SmallMessage }

// MaxStreamed bounds Streaming.Keys.
const MaxStreamed = 8192

// Streaming tells a holder which of its files the sender's streams are using. It replaces the sender's last one, and has no answer.
type Streaming struct {
	Keys []source.Key `cbor:"1,keyasint,omitempty"`
}

func (Streaming) limit() int { return SmallMessage + MaxStreamed*48 }

func (m Streaming) valid() bool { return len(m.Keys) <= MaxStreamed && all(m.Keys, source.Key.Valid) }

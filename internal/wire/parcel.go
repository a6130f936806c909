package wire

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Parcel stands, on a session, for a message with long Contents. It has that message with the Contents left out.
// The receiver fetches those by their digest.
type Parcel struct {
	// Exactly one of these five is set.
	Lookup        *Lookup        `cbor:"1,keyasint,omitzero"`
	Answer        *Answer        `cbor:"2,keyasint,omitzero"`
	Memory        *Memory        `cbor:"3,keyasint,omitzero"`
	Tunnel        *Tunnel        `cbor:"7,keyasint,omitzero"`
	Acquaintances *Acquaintances `cbor:"8,keyasint,omitzero"`
	// Digest is the SHA-256 of the frame of the Contents, and Size its length.
	Digest manifest.Hash `cbor:"4,keyasint"`
	Size   int           `cbor:"5,keyasint"`
	// Holders are the nodes to ask, in order. After them comes the sender, on the session itself.
	Holders []Addr `cbor:"6,keyasint,omitempty"`
}

// MaxHolders bounds Parcel.Holders.
const MaxHolders = 16

func (p Parcel) valid() bool {
	inner := p.Inner()
	return inner != nil && valid(inner) && ContentsOf(inner) != nil && p.Size >= HeaderLength && p.Size <= HeaderLength+MaxMessage &&
		len(p.Holders) <= MaxHolders && all(p.Holders, validAddr)
}

// Inner returns the message that the parcel stands for, or nil.
func (p Parcel) Inner() Message {
	switch {
	case p.Lookup != nil:
		return p.Lookup
	case p.Answer != nil:
		return p.Answer
	case p.Memory != nil:
		return p.Memory
	case p.Tunnel != nil:
		return p.Tunnel
	case p.Acquaintances != nil:
		return p.Acquaintances
	default:
		return nil
	}
}

// listingOf returns the listing in a message, or nil.
func listingOf(m Message) *source.Listing {
	switch m := m.(type) {
	case *Lookup:
		return m.Confirmed
	case *Answer:
		return m.Listing
	case *Memory:
		return m.Listing
	default:
		return nil
	}
}

// Wrap returns a parcel with a copy of a message that has contents. The caller says where those are.
func Wrap(m Message) *Parcel {
	switch m := m.(type) {
	case *Acquaintances:
		return &Parcel{Acquaintances: &Acquaintances{Contents: &Contents{}}}
	case *Tunnel:
		p := &Parcel{Tunnel: new(*m)}
		p.Tunnel.Contents = &Contents{}
		return p
	}
	listing := *listingOf(m)
	Contents{}.fill(&listing)
	var p Parcel
	switch m := m.(type) {
	case *Lookup:
		p.Lookup = new(*m)
		p.Lookup.Confirmed = &listing
	case *Answer:
		p.Answer = new(*m)
		p.Answer.Listing = &listing
	case *Memory:
		p.Memory = new(*m)
		p.Memory.Listing = &listing
	}
	return &p
}

// Unwrap returns the parcel's message, with its contents.
func (p *Parcel) Unwrap(c *Contents) Message {
	switch m := p.Inner().(type) {
	case *Acquaintances:
		m.Contents = c
	case *Tunnel:
		m.Contents = c
	default:
		c.fill(listingOf(m))
	}
	return p.Inner()
}

// LongContents is the memory that contents must take to travel in a parcel. That is about 70 files.
const LongContents = 16 << 10

// Contents are the parts of a message that can be long. They are never sent as a frame by themselves.
type Contents struct {
	// Files, Unfit and Info are those of a listing.
	Files []source.Entry `cbor:"1,keyasint,omitempty"`
	Unfit []source.Unfit `cbor:"2,keyasint,omitempty"`
	Info  []byte         `cbor:"3,keyasint,omitempty"`
	// Records are those of TableRows, and Frame is that of a Tunnel.
	Records [][]byte `cbor:"4,keyasint,omitempty"`
	Frame   []byte   `cbor:"5,keyasint,omitempty"`
	// Members are those of Acquaintances.
	Members PackedAddrs `cbor:"6,keyasint,omitempty"`
}

// ContentsOf returns those of a message, without copying them, or nil.
func ContentsOf(m Message) *Contents {
	switch m := m.(type) {
	case *Acquaintances:
		return m.Contents
	case *Tunnel:
		return m.Contents
	}
	if l := listingOf(m); l != nil {
		return &Contents{Files: l.Files, Unfit: l.Unfit, Info: l.Info}
	}
	return nil
}

// Long reports whether the contents should travel in a parcel.
func (c *Contents) Long() bool {
	const many = 1000 // They need not be measured.
	return len(c.Files)+len(c.Records) > many || Weight(c) > LongContents
}

func (c Contents) fill(l *source.Listing) { l.Files, l.Unfit, l.Info = c.Files, c.Unfit, c.Info }

func (c Contents) valid() bool {
	return validListing(&source.Listing{Files: c.Files, Unfit: c.Unfit, Info: c.Info}) &&
		all(c.Records, func(record []byte) bool { return len(record) <= MaxRecord })
}

// PartRequest asks for the next part of a parcel's contents.
type PartRequest struct {
	Digest manifest.Hash `cbor:"1,keyasint"`
	Offset int           `cbor:"2,keyasint,omitzero"`
}

func (PartRequest) limit() int { return SmallMessage }

func (r PartRequest) valid() bool { return r.Offset >= 0 }

// Part answers a PartRequest. It has no bytes if the sender cannot supply them.
type Part struct {
	Digest manifest.Hash `cbor:"1,keyasint"`
	Bytes  []byte        `cbor:"2,keyasint,omitempty"`
}

// MaxPart bounds Part.Bytes.
const MaxPart = 256 << 10

func (Part) limit() int { return MaxPart + SmallMessage }

package wire

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Parcel stands, on a session, for a message with a long listing. It has that message with the listing's Contents left out.
// The receiver fetches those by their digest.
type Parcel struct {
	// Exactly one of these three is set.
	Lookup *Lookup `cbor:"1,keyasint,omitzero"`
	Answer *Answer `cbor:"2,keyasint,omitzero"`
	Memory *Memory `cbor:"3,keyasint,omitzero"`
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
	return inner != nil && valid(inner) && ListingOf(inner) != nil && p.Size >= HeaderLength && p.Size <= HeaderLength+MaxMessage &&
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
	default:
		return nil
	}
}

// ListingOf returns the listing in a message, or nil.
func ListingOf(m Message) *source.Listing {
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

// Wrap returns a parcel with a copy of a message that has a listing. The caller says where the contents are.
func Wrap(m Message) *Parcel {
	listing := *ListingOf(m)
	Contents{}.Fill(&listing)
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

// Contents are the parts of a listing that can be long. They are never sent as a frame by themselves.
type Contents struct {
	Files []source.Entry `cbor:"1,keyasint,omitempty"`
	Unfit []source.Unfit `cbor:"2,keyasint,omitempty"`
	Info  []byte         `cbor:"3,keyasint,omitempty"`
}

// ContentsOf returns those of a listing, without copying them.
func ContentsOf(l *source.Listing) *Contents {
	return &Contents{Files: l.Files, Unfit: l.Unfit, Info: l.Info}
}

// Fill gives a listing the contents.
func (c Contents) Fill(l *source.Listing) { l.Files, l.Unfit, l.Info = c.Files, c.Unfit, c.Info }

func (c Contents) valid() bool {
	return validListing(&source.Listing{Files: c.Files, Unfit: c.Unfit, Info: c.Info})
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

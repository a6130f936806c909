package wire

import "github.com/kettle-swarm/kettle/internal/source"

// Poll asks another site's coordinator about some files. Any other node of that
// site replies with its CoordinatorInfo.
type Poll struct {
	Keys []source.Key `cbor:"1,keyasint,omitempty"`
	// Borrows ask the site to fetch some of those files, if it does not want them itself.
	Borrows []Borrow `cbor:"40,keyasint,omitempty"`
	// Shunned are the site's suppliers that have lately failed the sender's site.
	Shunned []Addr `cbor:"2,keyasint,omitempty"`
}

// MaxShunned bounds Poll.Shunned.
const MaxShunned = 1024

// SiteStatus replies to a Poll.
type SiteStatus struct {
	// Rate is what the site's origin link achieves, in bytes a second; zero if unknown.
	Rate int64 `cbor:"1,keyasint,omitzero"`
	// Successors are where to ask should this coordinator vanish.
	Successors []Addr         `cbor:"2,keyasint,omitempty"`
	Files      []Availability `cbor:"3,keyasint,omitempty"`
	// Stray is set if the sender has no majority. The rest of its site may have another coordinator.
	Stray bool `cbor:"4,keyasint,omitzero"`
	// Hub is the hub name that most of the site's members use, if there is such a name.
	Hub string `cbor:"20,keyasint,omitzero"`
}

// Availability is what a site has of one file.
type Availability struct {
	Key source.Key `cbor:"1,keyasint"`
	// Suppliers are a few members that between them hold all that the site holds.
	Suppliers []Supplier `cbor:"2,keyasint,omitempty"`
	// Pooling is set if the site takes a share of the origin's work.
	Pooling bool `cbor:"3,keyasint,omitzero"`
	// Fetching are the pieces on their way from the origin.
	Fetching Bits `cbor:"4,keyasint,omitempty"`
	// Proving is set if the site may have more once it has checked its disks.
	Proving bool `cbor:"5,keyasint,omitzero"`
	// Unsure is set if a member may hold more: one that is silent, has yet to report, or doubts its copy.
	Unsure bool `cbor:"40,keyasint,omitzero"`
	// Waiting is set if members want the file, and the site lacks some of it.
	Waiting bool `cbor:"120,keyasint,omitzero"`
	// Imports are the pieces that are on their way from other sites, or have come from them.
	Imports Bits `cbor:"121,keyasint,omitempty"`
	// Doubted is a member that has every piece, one of them wrong. It is set only if no member has sealed the file.
	Doubted Addr `cbor:"20,keyasint,omitzero"`
}

// Supplier is a member that another site may take pieces from.
type Supplier struct {
	Addr   Addr `cbor:"1,keyasint"`
	Held   Bits `cbor:"2,keyasint,omitempty"`
	Sealed bool `cbor:"3,keyasint,omitzero"`
}

// Forward is the first message of a link. It asks a member of another site to pass the rest to its coordinator, and
// back. The member sends it on with the fields set to the caller's.
type Forward struct {
	Site string `cbor:"1,keyasint,omitempty"`
	From Addr   `cbor:"2,keyasint,omitzero"`
}

func (Forward) limit() int { return SmallMessage }

func (m Forward) valid() bool { return short(m.Site) && (m.From == Addr{} || validAddr(m.From)) }

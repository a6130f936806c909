package wire

import "github.com/kettle-swarm/kettle/internal/source"

// MaxSurplus bounds the keys of a Surplus.
const MaxSurplus = 256

// Surplus tells the coordinator which files a member is about to evict.
type Surplus struct {
	Keys []source.Key `cbor:"1,keyasint"`
}

func (*Surplus) returns(Keep) {}

func (Surplus) limit() int { return SmallMessage }

func (m Surplus) valid() bool { return len(m.Keys) <= MaxSurplus }

// Keep names those files of a Surplus that the member should evict last, because it is the site's keeper of them.
type Keep struct {
	Keys []source.Key `cbor:"1,keyasint,omitempty"`
}

func (Keep) limit() int { return SmallMessage }

// Checkpoint asks the coordinator to answer once its replicas know of all that the member has reported.
type Checkpoint struct {
	// Keeps asks for no answer unless a majority has the member's Report.Keeps in its roster.
	Keeps bool `cbor:"2,keyasint,omitempty"`
	// Saved asks for none unless that roster is on their disks too.
	Saved bool `cbor:"3,keyasint,omitempty"`
	// Enrolled asks for none unless their disks have some roster that lists the member.
	Enrolled bool `cbor:"4,keyasint,omitempty"`
}

func (*Checkpoint) returns(NoResult) {}

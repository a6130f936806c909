package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// FindClosed asks which of some names the origin has been heard to keep from callers with no token. A node that was away for a
// [Refusal] learns of it so.
type FindClosed struct {
	// Hub is as in [Question].
	Hub string `cbor:"1,keyasint,omitzero"`
	// Names are the hashes by which the ledger knows the repositories.
	Names []source.Owner `cbor:"2,keyasint"`
	// Onward has the receiver also ask some members of its site, and the other sites.
	Onward bool `cbor:"3,keyasint,omitzero"`
	// ForSite has a node of another site also ask its coordinator.
	ForSite bool `cbor:"4,keyasint,omitzero"`
	// Heard says that the origin has just called the names private. The receiver dates its own record of that anew.
	Heard bool `cbor:"5,keyasint,omitzero"`
}

// MaxClosedNames bounds FindClosed.Names.
const MaxClosedNames = 1 << 10

func (*FindClosed) returns(ClosedNames) {}

func (f FindClosed) valid() bool { return len(f.Names) <= MaxClosedNames }

// ClosedNames answers FindClosed.
type ClosedNames struct {
	Closed []ClosedName `cbor:"1,keyasint,omitempty"`
}

func (c ClosedNames) valid() bool { return len(c.Closed) <= MaxClosedNames }

// ClosedName says how long ago a name was last heard not to be public.
type ClosedName struct {
	Name source.Owner  `cbor:"1,keyasint"`
	Age  time.Duration `cbor:"2,keyasint,omitzero"`
}

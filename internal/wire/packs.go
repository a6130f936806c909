package wire

import "github.com/kettle-swarm/kettle/internal/source"

// maxPackedFiles bounds Enlist.Files.
const maxPackedFiles = 1024

// Enlist asks the coordinator whether the site may take a pack from the origin, in place of its files.
type Enlist struct {
	Pack source.Key `cbor:"1,keyasint"`
	// Files are left out until the coordinator asks for them.
	Files []source.Key `cbor:"2,keyasint,omitempty"`
}

func (*Enlist) returns(Enlisted) {}

func (Enlist) limit() int { return SmallMessage }

func (m Enlist) valid() bool {
	return m.Pack.Valid() && m.Pack.Kind == source.Pack && len(m.Files) <= maxPackedFiles && all(m.Files, source.Key.Valid)
}

// Enlisted is the answer to Enlist. If neither field is set, the member should want the pack.
type Enlisted struct {
	// Unknown asks for the files.
	Unknown bool `cbor:"1,keyasint,omitzero"`
	// Dissolved says that the files have to be wanted one by one.
	Dissolved bool `cbor:"2,keyasint,omitzero"`
}

func (Enlisted) limit() int { return SmallMessage }

func (Enlisted) valid() bool { return true }

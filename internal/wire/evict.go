package wire

import "github.com/kettle-swarm/kettle/internal/source"

// MaxSurplus bounds the keys of a Surplus.
const MaxSurplus = 256

// Surplus names files that a member thinks of evicting. A Keep answers it.
type Surplus struct {
	ID   uint64       `cbor:"1,keyasint"`
	Keys []source.Key `cbor:"2,keyasint"`
}

// Keep names those files of a Surplus of which the member is the site's keeper.
type Keep struct {
	ID   uint64       `cbor:"1,keyasint"`
	Keys []source.Key `cbor:"2,keyasint,omitempty"`
}

package source

import "github.com/kettle-swarm/kettle/internal/manifest"

// Match is what a listing alone shows about an identifier.
type Match uint8

// The degrees of a match, weakest first.
const (
	// Disproven listings cannot be what the identifier names.
	Disproven Match = iota
	// Possible listings are of one file whose key does not hold its SHA-256, so
	// that only its bytes can tell.
	Possible
	// Proven listings have the sizes and roots that the identifier names. Each file
	// must still be checked against its root.
	Proven
)

// Match compares a listing, which may have come from anyone, with an identifier.
func (l Listing) Match(id manifest.Hash) Match {
	if release, err := l.ReleaseID(); err == nil && release == id {
		return Proven
	}
	if len(l.Files) != 1 {
		return Disproven
	}
	switch f := l.Files[0]; {
	case f.Key.Kind != SHA256:
		return Possible
	case manifest.FileID(f.Key.Size, f.Key.Digest, f.Root) == id:
		return Proven
	default:
		return Disproven
	}
}

// ReleaseID returns the identifier of a listing whose roots are all known.
func (l Listing) ReleaseID() (manifest.Hash, error) {
	entries := make([]manifest.ReleaseEntry, len(l.Files))
	for i, e := range l.Files {
		entries[i] = manifest.ReleaseEntry{Path: e.Path, Size: e.Key.Size, Root: e.Root}
	}
	return manifest.ReleaseID(entries)
}

package source

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
)

// RealmOf returns the Listing.Realm for what an origin calls itself. It is short, and does not show the name.
func RealmOf(name string) string {
	sum := sha256.Sum256([]byte(name))
	return hex.EncodeToString(sum[:16])
}

// Commits returns the commits that the hub must let a caller read before it gets any of the listing's files. There are
// none for a URL, a published name, or files that were added and are not known as private.
func (l Listing) Commits() []Target {
	if l.Repo == "" || l.Published != nil {
		return l.Requires
	}
	return append(slices.Clone(l.Requires), Target{Repo: l.Repo, Revision: l.Commit})
}

// Untried reports whether a listing is of a private addition, as it is offered to a token that has never had it.
func (l Listing) Untried() bool { return l.Private && l.Origin() == NoOrigin && len(l.Requires) == 0 }

// Permissions returns the targets that the origin must go on allowing while the listing's files are fetched. A
// presigned URL has none: as at the store itself, a download that began in time outlasts its signature.
func (l Listing) Permissions() []Target {
	if l.Origin() == S3Origin {
		return []Target{l.Target()}
	}
	return l.Commits()
}

// Keys returns the source keys of some files.
func Keys(files []Entry) []Key {
	keys := make([]Key, len(files))
	for i, e := range files {
		keys[i] = e.Key
	}
	return keys
}

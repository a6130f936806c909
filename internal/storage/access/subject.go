package access

import (
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Subject is what a yes or a refusal of the origin's is about. The functions below make each kind. The ledger saves only the two
// hashes, which cannot collide between kinds: no name of a source has a line break, and no repository's name has an "@".
type Subject struct {
	Name       Owner
	Credential [16]byte
}

// Caller is whether one credential may read a target's repository or URL, however that is spelt.
func Caller(target source.Target, credential [16]byte) Subject {
	address := source.WithoutDigest(target.URL)
	if target.Origin().HasPrefixes() {
		address = strings.TrimSuffix(target.URL, "/")
	}
	return Subject{source.OwnerOf(strings.ToLower(target.Repo) + address), credential}
}

// Everyone is whether a target's repository or URL is public. It is the Caller who has no credential.
func Everyone(target source.Target) Subject { return Caller(target, [16]byte{}) }

// Token is whether the origin knows a credential at all.
func Token(credential [16]byte) Subject { return Subject{Credential: credential} }

// Revision is whether a revision, a URL or a prefix still exists. Store is the realm of a prefix's object store.
func Revision(target source.Target, store string) Subject {
	switch {
	case target.Origin().HasRevisions():
		return Subject{Name: source.OwnerOf(strings.ToLower(target.Repo) + "@" + target.Revision)}
	case store != "":
		return Subject{Name: source.OwnerOf(target.URL + "\n^store " + store)}
	default:
		return Subject{Name: source.OwnerOf(target.URL + "\n")}
	}
}

// Showcases is whether a Caller may read the commits that are a [source.Listing.Showcase]. A hub may give those to callers whom it has
// not let in, so their grants must neither pass for the hub's last word on the caller nor take the room of the caller's other grants.
func Showcases(caller Subject) Subject {
	return Subject{source.OwnerOf("\n\n" + string(caller.Name[:])), caller.Credential}
}

// Within is whether a credential has been refused anything below a path, which begins with a bucket.
func Within(path string, credential [16]byte) Subject {
	return Subject{source.OwnerOf("within\n" + path), credential}
}

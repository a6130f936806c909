package source

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
	"time"
)

// DefaultAccessGrace is how long the origin's last yes to a caller lasts in an outage, unless the operator says otherwise.
const DefaultAccessGrace = 24 * time.Hour

// Owner is a hash that stands for a repository, a bucket or a URL without showing its name.
type Owner = [16]byte

// OwnerOf returns the hash of a name.
func OwnerOf(name string) Owner {
	sum := sha256.Sum256([]byte(name))
	return Owner(sum[:])
}

// Owner returns the source of the listing's files. It is zero for files that were added or published.
//
// A repository is its name and the hub's identifier. With no identifier, nothing shows that two commits are of one
// repository but that the hub still has both. So each commit is then an owner, and another once it has turned public.
// A URL is another owner for callers with no credential, whom its server may answer a HEAD and refuse the file.
func (l Listing) Owner() Owner {
	repo, commit := l.Repo, l.Commit
	if l.Nested() {
		repo, commit = l.Requires[0].Repo, l.Requires[0].Revision
	}
	switch {
	case l.Published != nil, repo == "" && l.URL == "":
		return Owner{}
	case repo != "" && l.Realm != "":
		return OwnerOf(strings.ToLower(repo) + l.Realm)
	case repo != "":
		return OwnerOf(fmt.Sprintf("%s@%s %t", strings.ToLower(repo), commit, l.Private && !l.Unsure))
	case l.Realm != "":
		return OwnerOf("store " + l.Realm)
	case l.Private && !l.Unsure:
		return OwnerOf(l.URL)
	default:
		return OwnerOf("open " + l.URL)
	}
}

// PrivateOwner returns the listing's Owner for as long as that is private.
func (l Listing) PrivateOwner() Owner {
	l.Private, l.Unsure = true, false
	return l.Owner()
}

// PublicOwner returns the listing's Owner unless that is known to be private.
func (l Listing) PublicOwner() Owner {
	l.Private = false
	return l.Owner()
}

// Scope returns what the origin has let a caller read by giving it the listing. A hub lets a caller into a whole
// repository, though a [Listing.Showcase] does not show that. A store may show one caller objects that it hides from another, so there it is these very files.
func (l Listing) Scope() Owner {
	if l.Realm != "" && l.Showcase() {
		return OwnerOf(fmt.Sprint(l.Owner(), l.Commit))
	} else if l.URL == "" {
		l.Unsure = false // It is not remembered.
		return l.Owner()
	}
	return OwnerOf(fmt.Sprintf("%s %s %s", l.URL, l.Realm, l.Sum()))
}

// Nested reports whether the listing is of one file that has left its folder in a repository.
func (l Listing) Nested() bool {
	return l.Origin() == NoOrigin && len(l.Requires) == 1 && !l.Restricted()
}

// restricted begins the Realm of an addition that has files of private repositories.
const restricted = "+"

// Restricted reports whether the listing is of an addition that is only for the readers of some private repositories.
func (l Listing) Restricted() bool { return strings.HasPrefix(l.Realm, restricted) }

// RestrictedRealm returns the Realm of an addition that has files of some listings. The commits in its Requires are only
// a way to ask the hub, since a name can change hands. The realm says which repositories were meant.
func RestrictedRealm(sources []Listing) string {
	var realms string
	for _, l := range sources {
		realms += l.Realm
	}
	if realms == "" {
		return restricted
	}
	return restricted + RealmOf(realms)
}

// unproven begins the Realm of a listing that is [Listing.Unproven].
const unproven = "?"

// UnprovenRealm returns the Realm of a repository whose hub serves a token some files, and says that it lacks the weights. It may
// only be hiding them, so the token gets no file but what the hub serves to that very token.
func UnprovenRealm(token string) string { return unproven + RealmOf("token "+token) }

// Unproven reports whether the listing has an [UnprovenRealm].
func (l Listing) Unproven() bool { return strings.HasPrefix(l.Realm, unproven) }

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

// Permissions returns the targets that the origin must go on allowing while the listing's files are fetched. A
// presigned URL has none: as at the store itself, a download that began in time outlasts its signature.
func (l Listing) Permissions() []Target {
	if kind := l.Origin(); kind.HasAccessRules() && !kind.HasRevisions() {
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

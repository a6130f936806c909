package source

import (
	"crypto/sha256"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// Listing is what a target meant at one moment: a fixed set of files.
type Listing struct {
	// Repo and Commit are set when a hub or a registry gave the listing. A folder in an object store has a Commit too: the start of
	// its ObjectsSum.
	Repo   string `json:"repo,omitempty"`
	Commit string `json:"commit,omitempty"`
	// URL is set when a bare HTTP server or an object store gave it.
	URL string `json:"url,omitempty"`
	// Realm tells apart the sources that can have one name: it is the hub's identifier of the repository, which a new
	// repository of that name does not inherit, or stands for the object store. It is empty if the origin gives none.
	Realm string `json:"realm,omitempty"`
	// Private listings are only for callers whose token the origin has accepted.
	Private bool `json:"private,omitempty"`
	// Unsure is set if the origin has failed to say whether it serves callers without a token. With Private, the files are
	// guarded as private ones are, but nothing that is known as public is closed.
	Unsure bool `cbor:"unsure,omitempty" json:"-"`
	// Guarded is set on a [Listing.Showcase] if the hub has just shown in another way that it lets the caller into the repository.
	Guarded bool `json:"guarded,omitempty"`
	// OpenQuery is set if the URL has a query that was found to be no secret. Only the conversion of a data folder reads it.
	OpenQuery bool `json:"open_query,omitempty"`
	// Requires names the commits that the files came from, where Repo cannot: for a file that has left its folder,
	// and for private files that were added by hand.
	Requires []Target `json:"requires,omitempty"`
	// Taken is when the origin gave the listing, by the hub's clock if it states its time, and else by the asking
	// node's. It only ranks remembered listings while the origin is down.
	Taken time.Time `json:"taken,omitzero"`
	// Named says when each branch and tag last meant the commit, as far as the fleet remembers. It is set only on a remembered
	// listing that was asked for by its commit, and the catalog does not save it.
	Named map[string]time.Time `cbor:"-" json:"named,omitempty"`
	// Delay is how long the origin took over it, which tells every fetcher how
	// patient to be. It is passed on, but not remembered.
	Delay time.Duration `cbor:"delay,omitzero" json:"-"`
	// Asked is when the origin was asked which files these are. It is by this process's clock, and never later than the
	// truth. Whoever keeps a listing judges its age by it.
	Asked time.Time `cbor:"-" json:"-"`
	// CheckedEarly is set by an origin that checked the token only at Asked, so that its later requests confirm nothing.
	CheckedEarly bool    `cbor:"-" json:"-"`
	Files        []Entry `json:"files"`
	// Unfit has the objects of a prefix that it cannot offer as files. Whoever chooses among Files must call [Listing.Refuse].
	Unfit []Unfit `json:"unfit,omitempty"`
	// Info is the hub's description of the commit, as a JSON object without the list of files. Clients decide by it how
	// to load a model. It is empty if it was over MaxInfo.
	Info []byte `cbor:"50,keyasint,omitempty" json:"info,omitempty"`
	// Partial is set on a listing of one file that the hub's resolver described. It says nothing about the commit's
	// other files, so it never leaves the node and is never remembered.
	Partial bool `cbor:"-" json:"-"`
	// Published is set if Repo is a name in one of the fleet's own namespaces. The hub must not hear of it, and only
	// peers have the files. Such a listing never leaves the machine.
	Published *Publication `cbor:"-" json:"published,omitempty"`
}

// MaxInfo bounds Listing.Info.
const MaxInfo = 1 << 20

// Entry is one file of a listing.
type Entry struct {
	Path string `json:"path"`
	Key  Key    `json:"key"`
	// Root is the file's pieces root, known once some node has sealed the file.
	Root manifest.Hash `json:"root,omitzero"`
	// GitOID is the hub's git object name: of the pointer, for an LFS file.
	GitOID string `json:"git_oid,omitempty"`
	// ETag is the strong validator that a URL key was made from, or that an object in a store was listed with.
	ETag string `json:"etag,omitempty"`
	// Via is a hash of the place to which the URL redirected, if the ETag means something only there. See [Key.At].
	Via string `json:"via,omitempty"`
	// Modified is the Last-Modified date that a key by address was made from, if the origin gave one. Some servers keep
	// a file's ETag when the file is rewritten, so the date is part of the version. See [Key.At] too.
	Modified string `json:"modified,omitempty"`
	// Mirrored is set if some of the URL's servers give the ETag with an older date than Modified.
	Mirrored bool `json:"mirrored,omitempty"`
	// Parts has the sizes of the parts that the key's checksum covers, if the key says [ListedParts].
	Parts Parts `json:"parts,omitempty"`
	// OwnerOnly is set if the publisher gave the file a mode that closes it to other users. A pull then gives it to its caller alone.
	OwnerOnly bool `json:"owner_only,omitempty"`
	// Unranged is set when the origin is known to ignore Range.
	Unranged bool `json:"unranged,omitempty"`
}

// Location is where the origin keeps one file.
type Location struct {
	Repo, Commit, URL string
	// Realm is as in Listing.
	Realm string
	// Link is set instead of those for a private file that is fetched for another node. It is the hub's signed link.
	Link string
	Entry
	// Confined is as in Target.
	Confined bool
	// Delay is as in Listing.
	Delay time.Duration
}

// HasQuery reports whether the listing's URL has a query, which may be a secret of a form that we do not know.
func (l Listing) HasQuery() bool { return strings.Contains(l.URL, "?") }

// Secret reports whether the names in a listing must be kept from other users.
func (l Listing) Secret() bool { return l.Private || l.HasQuery() }

// Answers reports whether the listing is of the repository or URL that a target names, and of the very commit if the
// target names one. For an identifier, see Match.
func (l Listing) Answers(t Target) bool {
	if t.Repo == "" {
		return t.URL == "" || (l.URL == t.URL && l.Repo == "")
	}
	return l.Repo == t.Repo && l.URL == "" && l.Commit != "" && (!t.NamesCommit() || l.Commit == t.Revision)
}

// ReplyBytes estimates the memory that it takes to send a caller the listing as JSON.
func (l Listing) ReplyBytes() int64 {
	const copies = 3
	return copies * (int64(len(l.Info)) + l.FilesBytes())
}

// FilesBytes estimates the memory that the list of files takes.
func (l Listing) FilesBytes() (size int64) {
	const entrySize = 200
	for _, e := range l.Files {
		size += entrySize + int64(len(e.Path)+len(e.Parts))
	}
	for _, u := range l.Unfit {
		size += entrySize + int64(len(u.Path))
	}
	return size
}

// Sum is a digest of the files' paths and source keys. All true listings of one commit have the same sum.
func (l Listing) Sum() manifest.Hash {
	sum := sha256.New()
	byPath := func(a, b Entry) int { return strings.Compare(a.Path, b.Path) }
	var line []byte
	for _, e := range manifest.InOrder(l.Files, byPath) {
		line = append(append(line[:0], e.Path...), 0)
		line = append(e.Key.appendText(line), '\n')
		_, _ = sum.Write(line)
	}
	return manifest.Hash(sum.Sum(nil))
}

// Target returns what to ask the origin about to get the listing again. It is zero for files that were added.
func (l Listing) Target() Target {
	if l.Origin().HasRevisions() {
		return Target{Repo: l.Repo, Revision: l.Commit}
	}
	return Target{URL: l.URL}
}

// Locate returns where the origin keeps one of the listing's files.
func (l Listing) Locate(e Entry) Location {
	if l.Published != nil {
		return Location{Entry: e}
	}
	return Location{Repo: l.Repo, Commit: l.Commit, URL: l.URL, Realm: l.Realm, Entry: e, Delay: l.Delay}
}

// HasOrigin reports whether anything but a peer can supply the file.
func (l Location) HasOrigin() bool {
	if l.Origin() == HTTPOrigin {
		// Without an ETag or a digest, parts that are read now may be of another version.
		return l.Key.ByAddress() || (l.Key.Kind == SHA256 && l.Key.Digest == StatedDigest(l.URL))
	}
	return l.Origin() != NoOrigin
}

// CheckPaths is manifest.CheckPaths for the paths of some files.
func CheckPaths(files []Entry) error {
	paths := make([]string, len(files))
	for i, e := range files {
		paths[i] = e.Path
	}
	return manifest.CheckPaths(paths)
}

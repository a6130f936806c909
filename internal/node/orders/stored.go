package orders

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// stored is the record of a version that has been whole. With it, a node that restarts protects the files from its first
// moment, and need not ask anybody what they are. It is kept twice, since nobody else may know.
type stored struct {
	// Order is the key of the order.
	Order   uint64          `json:"order"`
	Title   inventory.Title `json:"title"`
	ID      manifest.Hash   `json:"id,omitzero"`
	Files   []source.Entry  `json:"files"`
	Arrived time.Time       `json:"arrived"`
	// Rank is higher for a later version of the same repository, among this machine's copies for the order.
	Rank uint64 `json:"rank,omitempty"`
	// Listed has all the files of an identifier, if the order chooses only some. Those cannot be pulled without the rest of the list.
	Listed []source.Entry `json:"listed,omitempty"`
	// Relieved is set if another machine vouched for its own copy at this one's last drain.
	Relieved bool `json:"relieved,omitempty"`
}

// record describes the copy that a task makes of some files of a listing.
func (t Task) record(listing source.Listing, files []source.Entry) stored {
	var revisions []string
	if tag := t.Binding.Tag; tag != "" {
		revisions = []string{tag}
	}
	id := cmp.Or(t.Binding.ID, t.Target.ID)
	if !t.Target.ID.IsZero() && listing.Published != nil { // The order does not end with that tag.
		listing = source.Listing{Files: listing.Files}
	}
	s := stored{Title: inventory.NewRelease(listing, revisions, id).Title, ID: id, Files: files}
	if s.isAnonymous() && len(files) < len(listing.Files) {
		s.Listed = listing.Files
	}
	return s
}

// isLoneFile reports whether the copy's identifier is that of its only file.
func (s stored) isLoneFile() bool {
	return len(s.Files) == 1 && manifest.FileID(s.Files[0].Key.Size, s.Files[0].Key.Digest, s.Files[0].Root) == s.ID
}

// byIdentifier reports whether the order names an identifier. Such a copy may be the last, even if a URL or a hub once had the files.
// Only a published tag's copy has an ID too, and that copy has the tag among its revisions.
func (s stored) byIdentifier() bool { return !s.ID.IsZero() && len(s.Title.Revisions) == 0 }

// isAnonymous reports whether the copy was listed by its identifier alone, with no origin.
func (s stored) isAnonymous() bool { return !s.ID.IsZero() && s.Title.Version == s.ID.String() }

func (s stored) release() inventory.Release {
	r := inventory.NewRelease(source.Listing{Files: s.Files}, nil, s.ID)
	r.Title, r.Ordered, r.ByIdentifier = s.Title, true, s.byIdentifier()
	if r.OrderedAs = s.ID; s.isAnonymous() && s.isLoneFile() { // The catalog knows a lone file by the identifier of a folder of it.
		if id, err := (source.Listing{Files: s.Files}).ReleaseID(); err == nil {
			r.ID, r.Version = id, id.String()
		}
	}
	return r
}

// Contents implements keep.Record.
func (s stored) Contents() *keep.Contents { return keep.NewContents(s.release(), s.Files) }

// recordFolder has a record for each copy, named after the copy's ID.
var recordFolder = keep.Folder{Path: "orders", Twice: true}

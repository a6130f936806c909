package wire

import (
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// MaxDraftFiles bounds the files of a Draft.
const MaxDraftFiles = 256

// Draft describes a publish that is under way, so that other machines can take its large files meanwhile.
type Draft struct {
	// ID is random. Each command has its own, also each part of one release.
	ID   uint64 `cbor:"1,keyasint"`
	Name string `cbor:"2,keyasint"`
	Tag  string `cbor:"3,keyasint"`
	// Files has the same files in the same order for as long as the draft lasts.
	Files []DraftFile `cbor:"4,keyasint,omitempty"`
	// Ended says that the command is over, whether or not the tag was bound.
	Ended bool `cbor:"5,keyasint,omitzero"`
}

// DraftFile is one file of a Draft.
type DraftFile struct {
	Path string `cbor:"1,keyasint"`
	// Draft is the key under which its pieces are traded until Done is set.
	Draft source.Key `cbor:"2,keyasint"`
	Done  bool       `cbor:"3,keyasint,omitzero"`
	// Key comes with Done, and is the file's real key. Without it, the pieces are to be dropped.
	Key source.Key `cbor:"4,keyasint,omitzero"`
}

func (d Draft) valid() bool {
	return short(d.Name) && short(d.Tag) && upTo(MaxDraftFiles, d.Files, DraftFile.valid)
}

func (f DraftFile) valid() bool {
	keyFits := f.Key == source.Key{} || f.Key.Kind == source.SHA256 && f.Key.Size == f.Draft.Size
	return len(f.Path) <= manifest.MaxPathBytes && f.Draft.Valid() && f.Draft.Kind == source.Draft && keyFits
}

// OfferDraft gives the present state of a draft to the coordinator, for the followers of its name. It is repeated while the draft lasts.
type OfferDraft struct {
	Draft Draft `cbor:"1,keyasint"`
	// Take says that the receiver is likely to be a keeper, and should take all the files itself.
	Take bool `cbor:"2,keyasint,omitzero"`
}

func (*OfferDraft) returns(NoResult) {}

func (r *OfferDraft) valid() bool { return r.Draft.valid() }

// AwaitDrafts asks the coordinator for the drafts of some names that have been offered since an earlier reply. If there is none,
// the reply waits a few seconds for one.
type AwaitDrafts struct {
	// Names are in lower case.
	Names []string `cbor:"1,keyasint,omitempty"`
	// Seen is that of the earlier reply, or zero.
	Seen uint64 `cbor:"2,keyasint,omitzero"`
}

func (*AwaitDrafts) returns(DraftNews) {}

func (r *AwaitDrafts) valid() bool { return all(r.Names, short) }

// DraftNews answers an AwaitDrafts.
type DraftNews struct {
	Drafts []Draft `cbor:"1,keyasint,omitempty"`
	Seen   uint64  `cbor:"2,keyasint,omitzero"`
}

func (r *DraftNews) valid() bool { return all(r.Drafts, Draft.valid) }

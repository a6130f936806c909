package wire

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// NameBuckets is how many parts a table of bindings has. Two nodes exchange only the parts in which they differ.
const NameBuckets = 64

// MaxFileName bounds Binding.File.
const MaxFileName = 255

// Binding ties a published name and tag to some content.
type Binding struct {
	Name string        `cbor:"1,keyasint" json:"name"`
	Tag  string        `cbor:"2,keyasint" json:"tag"`
	ID   manifest.Hash `cbor:"3,keyasint" json:"id"`
	// Sum is the source.Listing.Sum of the files, so that their list can be taken from any node.
	Sum manifest.Hash `cbor:"4,keyasint" json:"sum"`
	// Sequence orders the tags of a name. It is above that of every tag that was known when this one was bound, and otherwise
	// the time in milliseconds. It is zero in a proposal, which is not bound yet.
	Sequence uint64 `cbor:"5,keyasint,omitzero" json:"sequence"`
	// Generation is even until an unpublish ends this publish, and then odd. It is above that of every publish of the same
	// tag and content that the publisher knew of.
	Generation uint64 `cbor:"6,keyasint,omitzero" json:"generation"`
	// Nonce tells this publish from others of the same tag and content, so that an unpublish ends only those that it saw.
	Nonce uint32 `cbor:"7,keyasint,omitzero" json:"nonce,omitzero"`
	// Folder is set if ID is that of one file, and so says nothing of its name. It is the identifier of a folder that has
	// only this file.
	Folder manifest.Hash `cbor:"8,keyasint,omitzero" json:"folder,omitzero"`
	// File is then the name of that file, unless it is longer than MaxFileName. With it, any copy of the content will do.
	File string `cbor:"20,keyasint,omitzero" json:"file,omitempty"`
	// Tentative marks a publish that is not known to be durable. No reader sees it, and it loses its tag to any that is confirmed.
	Tentative bool `cbor:"9,keyasint,omitzero" json:"tentative,omitzero"`
	// Place counts this binding and those of its name that were known when it was made.
	Place int `cbor:"10,keyasint,omitzero" json:"place,omitzero"`
	// Division says how this publish's copies are divided. Share is set only where a value stands for one share's copies, and never in
	// the table.
	Division Division `cbor:"11,keyasint,omitzero" json:"division,omitempty"`
	Share    int      `cbor:"12,keyasint,omitzero" json:"share,omitzero"`
	// Attempt is set in a proposal only. Its keepers hold the files until the voters have agreed not to bind this attempt.
	Attempt uint64 `cbor:"30,keyasint,omitzero" json:"attempt,omitzero"`
}

// Live reports whether the binding is published at present.
func (b Binding) Live() bool { return b.Generation%2 == 0 }

// String returns NAME@TAG.
func (b Binding) String() string { return b.Name + "@" + b.Tag }

// Commit is what stands for the content where hub clients expect a commit: the start of an identifier that covers the
// files' names.
func (b Binding) Commit() string {
	const digits = 40
	return cmp.Or(b.Folder, b.ID).String()[:digits]
}

// BindTag asks the receiver's site to bind a proposal.
type BindTag struct {
	Proposal Binding `cbor:"1,keyasint"`
}

func (*BindTag) returns(BindReply) {}

func (r *BindTag) valid() bool { return r.Proposal.Valid() }

// ReferTag asks a coordinator to send a BindTag to the first site that answers. If that is its own, the reply is empty.
type ReferTag BindTag

func (*ReferTag) returns(BindReply) {}

func (r *ReferTag) valid() bool { return r.Proposal.Valid() }

// BindReply has the binding that a proposal has become.
type BindReply struct {
	Bound *Binding `cbor:"1,keyasint,omitzero"`
}

func (r *BindReply) valid() bool { return r.Bound == nil || r.Bound.Valid() }

// NameChange asks the receiver to have its site's voters save a change. A reply without a problem says that most of them have.
type NameChange struct {
	Command []byte `cbor:"1,keyasint"`
	// Relay has a coordinator ask that of every other site instead, apart from those in Except. The reply names those that failed.
	Relay  bool     `cbor:"2,keyasint,omitzero"`
	Except []string `cbor:"3,keyasint,omitempty"`
	// Refer has a coordinator send a move or a retirement, with Decide, to the site that orders those. If that is its own, it does
	// nothing. Either reply names the sites that the deciding one does not hear.
	Refer  bool `cbor:"4,keyasint,omitzero"`
	Decide bool `cbor:"5,keyasint,omitzero"`
}

func (*NameChange) returns(ChangeReply) {}

func (r *NameChange) valid() bool { return len(r.Command) <= MaxTableCommand && validSites(r.Except) }

// ChangeReply names the sites that have not saved a change that was to be relayed.
type ChangeReply struct {
	Unanswered []string `cbor:"1,keyasint,omitempty"`
	// Referred says that another site has decided a change with Refer.
	Referred bool `cbor:"2,keyasint,omitzero"`
}

func (r *ChangeReply) valid() bool { return validSites(r.Unanswered) }

// Reach is how far a search goes before it is answered.
type Reach uint8

// The reaches of a search.
const (
	ReachNode Reach = iota
	ReachSite
	ReachFleet
)

// NameSync is one round of making two nodes' tables of bindings equal.
type NameSync struct {
	State NameState `cbor:"1,keyasint"`
	// Agree has the receiver first catch up with its site's voters. Sites has its coordinator
	// do that with every other site.
	Agree bool `cbor:"2,keyasint,omitzero"`
	Sites bool `cbor:"3,keyasint,omitzero"`
	// Keepers asks for the keepers of the receiver's site, and a few machines that could be.
	Keepers bool `cbor:"4,keyasint,omitzero"`
	// Save has it also put its table on its disk.
	Save bool `cbor:"6,keyasint,omitzero"`
}

func (*NameSync) returns(SyncReply) {}

func (r *NameSync) valid() bool { return r.State.valid() }

// SyncReply answers a NameSync.
type SyncReply struct {
	State NameState `cbor:"1,keyasint,omitzero"`
	// News is set if the request had records that the sender lacked.
	News bool `cbor:"2,keyasint,omitzero"`
	// Unanswered are the sites within the request's reach that were not heard from, or not all who could say otherwise.
	Unanswered []string `cbor:"3,keyasint,omitempty"`
	// Unfounded are those that have answered, but have had no `kettle init`. They may be wiped machines of a site that has orders.
	Unfounded []string `cbor:"4,keyasint,omitempty"`
	Keepers   []Keeper `cbor:"7,keyasint,omitempty"`
	// Full is set if the sender's site binds no tags, because its voters' disks are full.
	Full bool `cbor:"8,keyasint,omitzero"`
	// Heir says that the sender has saved its table as it was asked to, and is neither drained nor marked as spot.
	Heir bool `cbor:"9,keyasint,omitzero"`
	// Founded is set if the sender knows that its site has been founded.
	Founded bool `cbor:"10,keyasint,omitzero"`
	// Asked are the sites that the coordinator has asked, and its own. It knows of no others.
	Asked []string `cbor:"11,keyasint,omitempty"`
}

func (r *SyncReply) valid() bool {
	return r.State.valid() && validSites(r.Unanswered) && validSites(r.Unfounded) && validSites(r.Asked) && all(r.Keepers, Keeper.valid)
}

// NameState describes a node's table, and may carry a part of it.
type NameState struct {
	Digest uint64 `cbor:"1,keyasint,omitzero"`
	// Buckets has the digest of each part. It is sent once the two Digests are known to differ.
	Buckets    []uint64    `cbor:"2,keyasint,omitempty"`
	Records    [][]byte    `cbor:"3,keyasint,omitempty"`
	Namespaces []Namespace `cbor:"4,keyasint,omitempty"`
}

// NameGreeting asks the coordinator for its notice, and gives it the member's namespaces.
type NameGreeting struct {
	Member     Addr        `cbor:"1,keyasint"`
	Namespaces []Namespace `cbor:"2,keyasint,omitempty"`
	// Informed is set if the sender has already learnt the fleet's namespaces.
	Informed bool `cbor:"3,keyasint,omitzero"`
	// Notice is the Version of the last that the sender has had.
	Notice uint64 `cbor:"4,keyasint,omitzero"`
	// Founded is set if the sender knows that its site has voters.
	Founded bool `cbor:"5,keyasint,omitzero"`
}

func (*NameGreeting) returns(NameNotice) {}

// NameNotice is what a coordinator tells its members, whenever that changes.
type NameNotice struct {
	// Version is a digest of the rest, and zero if that is empty. A reply to a greeting that has the same Version leaves
	// Wanted and Warnings out.
	Version    uint64      `cbor:"1,keyasint,omitzero"`
	Namespaces []Namespace `cbor:"2,keyasint,omitempty"`
	// Wanted are the keys of the bindings that have no keeper. A member that has the files of one reports that.
	Wanted   []uint64 `cbor:"3,keyasint,omitempty"`
	Warnings []string `cbor:"4,keyasint,omitempty"`
	// Informed and Founded are as in NameGreeting.
	Informed bool `cbor:"5,keyasint,omitzero"`
	Founded  bool `cbor:"6,keyasint,omitzero"`
}

func (*NameNotice) returns(NameGreeting) {}

// Namespace is one that some node has in its settings. Age is how long ago that node last said so.
type Namespace struct {
	Name string        `cbor:"1,keyasint"`
	Age  time.Duration `cbor:"2,keyasint,omitzero"`
}

// NameSearch looks for the file list with a sum, or else for the identifiers that start with a prefix.
type NameSearch struct {
	Reach  Reach         `cbor:"1,keyasint,omitzero"`
	Sum    manifest.Hash `cbor:"2,keyasint,omitzero"`
	Prefix string        `cbor:"3,keyasint,omitzero"`
	// Credential is as in Question. Private content matches a prefix only for those who have been let in.
	Credential [16]byte `cbor:"4,keyasint,omitzero"`
}

func (*NameSearch) returns(SearchReply) {}

func (r *NameSearch) valid() bool { return short(r.Prefix) }

// SearchReply answers a NameSearch.
type SearchReply struct {
	Files []source.Entry  `cbor:"1,keyasint,omitempty"`
	IDs   []manifest.Hash `cbor:"2,keyasint,omitempty"`
	// Unanswered are the sites within the search's reach in which some machine was not heard from.
	Unanswered []string `cbor:"3,keyasint,omitempty"`
	// Unfounded names a site that has answered and has had no `kettle init`, and so denies no identifier.
	Unfounded string `cbor:"130,keyasint,omitzero"`
}

func (r *SearchReply) valid() bool {
	return validListing(&source.Listing{Files: r.Files}) && validSites(r.Unanswered)
}

// PlaceCopy asks a coordinator which machines have a binding's files, and which should be asked to keep them.
type PlaceCopy struct {
	Key uint64 `cbor:"1,keyasint"`
	// Beside has the other copy, and Except have been asked already.
	Beside Keeper     `cbor:"2,keyasint"`
	Except []Addr     `cbor:"3,keyasint,omitempty"`
	Hints  PlaceHints `cbor:"4,keyasint,omitzero"`
}

// PlaceHints say which machines would have a new release soonest. Apart from Handover, they only choose among machines that are equally safe.
type PlaceHints struct {
	// Slow have lately been slower than another machine, and Begun are taking the files already.
	Slow  []Addr `cbor:"1,keyasint,omitempty"`
	Begun []Addr `cbor:"2,keyasint,omitempty"`
	// Previous is the key of the name's latest binding, against which the files may come as deltas. Size is that of the new files.
	Previous uint64 `cbor:"3,keyasint,omitzero"`
	Size     int64  `cbor:"4,keyasint,omitzero"`
	// Share is set, in place of those, for a share of a release with a name. The shares of one name take turns at the machines.
	Share int    `cbor:"5,keyasint,omitzero"`
	Name  string `cbor:"6,keyasint,omitzero"`
	// Handover is set for a drain, which takes no spot machine while the fleet has a lasting one.
	Handover bool `cbor:"7,keyasint,omitzero"`
	// Second comes with Share if PlaceCopy.Beside is the share's first keeper, and not only the machine that asks.
	Second bool `cbor:"8,keyasint,omitzero"`
}

func (*PlaceCopy) returns(PlaceReply) {}

func (r *PlaceCopy) valid() bool {
	return r.Beside.valid() && r.Hints.Share >= 0 && r.Hints.Share <= MaxShares
}

// PlaceReply answers a PlaceCopy.
type PlaceReply struct {
	Keepers []Keeper `cbor:"1,keyasint,omitempty"`
	// Candidates has the best first. Those in the request's Except come only if there are no others.
	Candidates []Keeper `cbor:"2,keyasint,omitempty"`
	// Apart, if set, is a machine that is absent and not dead, in a rack that has no candidate and is not that of the request's Beside.
	Apart Addr `cbor:"3,keyasint,omitzero"`
	// Lasting says whether Beside counts as a lasting machine.
	Lasting bool `cbor:"4,keyasint,omitzero"`
	// Unanswered are the sites in which a silent machine might be a candidate.
	Unanswered []string `cbor:"5,keyasint,omitempty"`
}

func (r *PlaceReply) valid() bool {
	return all(r.Keepers, Keeper.valid) && all(r.Candidates, Keeper.valid) && unsetOrValid(r.Apart) && validSites(r.Unanswered)
}

// FindKeepers asks a coordinator which lasting machines have promised a whole copy of the binding with a key, or of one of its shares.
type FindKeepers struct {
	Key uint64 `cbor:"1,keyasint"`
	// Unkept, in place of Key, asks which releases and shares have no such machine.
	Unkept bool `cbor:"2,keyasint,omitzero"`
}

func (*FindKeepers) returns(KeeperList) {}

// KeeperList answers a FindKeepers. It has a keeper once for each such copy, which is the only one in its Copies.
type KeeperList struct {
	Keepers []Keeper `cbor:"1,keyasint,omitempty"`
	// Unkept has the keys that FindKeepers.Unkept asks for, in order.
	Unkept []uint64 `cbor:"2,keyasint,omitempty"`
}

func (r *KeeperList) valid() bool { return all(r.Keepers, Keeper.valid) }

// KeepCopy asks a node to get a binding's files and keep them. It is repeated until the reply says CopyWhole, which means
// that the node's disk also has the binding, or the proposal.
type KeepCopy struct {
	Binding Binding `cbor:"1,keyasint"`
	// Files may be left out, and the receiver then searches for them.
	Files []source.Entry `cbor:"2,keyasint,omitempty"`
	// HashedWithin, if set, makes a copy whole only by a hash that is no older. It is how long the asker has been at a task that
	// relies on the copy, so each task costs one hash.
	HashedWithin time.Duration `cbor:"3,keyasint,omitzero"`
	// Withdrawn says that the proposal will not be bound after all.
	Withdrawn bool `cbor:"4,keyasint,omitzero"`
	// Measure asks for the reply's Held.
	Measure bool `cbor:"5,keyasint,omitzero"`
	// Site is that of a proposal's publisher.
	Site string `cbor:"6,keyasint,omitzero"`
}

func (*KeepCopy) returns(KeepReply) {}

func (r *KeepCopy) valid() bool {
	return r.Binding.Valid() && short(r.Site) && validListing(&source.Listing{Files: r.Files})
}

// KeepReply answers a KeepCopy.
type KeepReply struct {
	Copy CopyState `cbor:"1,keyasint,omitzero"`
	// Held is how many bytes of the files the keeper has.
	Held int64 `cbor:"2,keyasint,omitzero"`
	// Crowded is set if the keeper holds room for another publish, which may yet fail.
	Crowded bool `cbor:"3,keyasint,omitzero"`
	// InShareOrder is set by a keeper that counts a share's files in [ShareOrder]. The first release with shares did not always.
	InShareOrder bool `cbor:"4,keyasint,omitzero"`
	// AwaitsRoom, if set, says which readers hold the room that the copy is waiting for.
	AwaitsRoom string `cbor:"5,keyasint,omitempty"`
}

func (r *KeepReply) valid() bool { return short(r.AwaitsRoom) }

// TrimCopy tells a keeper that two others have a binding's files. It asks them itself before it gives its copy up.
type TrimCopy struct {
	Key    uint64   `cbor:"1,keyasint"`
	Others []Keeper `cbor:"2,keyasint,omitempty"`
	// Stalled, in place of Others, ends a copy that is making no progress and was never whole, so that another node may try.
	Stalled bool `cbor:"3,keyasint,omitzero"`
	// Spot is the receiver's Keeper.Spot, as its coordinator sees that.
	Spot bool `cbor:"4,keyasint,omitzero"`
}

func (*TrimCopy) returns(NoResult) {}

func (r *TrimCopy) valid() bool { return all(r.Others, Keeper.valid) }

// Keeper is what a node says of its copies of published releases.
type Keeper struct {
	Addr Addr   `cbor:"1,keyasint"`
	Site string `cbor:"2,keyasint"`
	Rack string `cbor:"3,keyasint,omitzero"`
	// Spot is set if the machine is not a lasting one. Others can fetch from it, but its copies do not count.
	Spot bool `cbor:"4,keyasint,omitzero"`
	// Bytes is the size of its copies.
	Bytes  int64  `cbor:"5,keyasint,omitzero"`
	Copies []Copy `cbor:"6,keyasint,omitempty"`
	// Makeshift is set on a spot machine that counts as lasting because its site has no other.
	Makeshift bool `cbor:"7,keyasint,omitzero"`
}

// Copy is the state of one node's copy of the binding with a key.
type Copy struct {
	Key   uint64    `cbor:"1,keyasint"`
	State CopyState `cbor:"2,keyasint"`
}

// CopyState is what a node has of a binding's files.
type CopyState uint8

// The states of a copy.
const (
	CopyNone CopyState = iota
	// CopyRefused means that the node has lately failed to get the files.
	CopyRefused
	// CopyCached means that it has the files, and may evict them.
	CopyCached
	// CopyStalled means that it is to keep them, but is making no progress.
	CopyStalled
	// CopyFilling means that it is fetching or checking them.
	CopyFilling
	// CopyWhole means that every file is verified, durable and safe from eviction.
	CopyWhole
)

// maxNameCount leaves room to count on.
const maxNameCount = 1 << 62

// Valid reports whether a binding from another node is within range.
func (b Binding) Valid() bool {
	_, err := source.ParsePublished(b.String())
	divided := b.Division.valid() && (b.Share == 0 || slices.Contains(b.Division.Shares(), b.Share))
	return err == nil && divided && !b.ID.IsZero() && b.Sequence < maxNameCount && b.Generation < maxNameCount && len(b.File) <= MaxFileName
}

func (n Namespace) valid() bool { return source.CheckNamespace(n.Name) == nil && n.Age >= 0 }

func (s NameState) valid() bool {
	return (len(s.Buckets) == 0 || len(s.Buckets) == NameBuckets) && all(s.Namespaces, Namespace.valid) &&
		all(s.Records, func(r []byte) bool { return len(r) <= MaxRecord })
}

func (k Keeper) valid() bool { return validAddr(k.Addr) && short(k.Site) && short(k.Rack) }

func (r *NameGreeting) valid() bool {
	return validAddr(r.Member) && all(r.Namespaces, Namespace.valid)
}

func (n *NameNotice) valid() bool { return all(n.Namespaces, Namespace.valid) }

func validSites(names []string) bool { return upTo(maxSites, names, short) }

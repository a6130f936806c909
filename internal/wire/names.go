package wire

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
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
	// Tentative is set until a majority of some site has been seen to have the binding, and no other of its tag.
	Tentative bool `cbor:"9,keyasint,omitzero" json:"tentative,omitzero"`
	// Place counts this binding and those of its name that were known when it was made.
	Place int `cbor:"10,keyasint,omitzero" json:"place,omitzero"`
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

// NameRequest is a call on a ForNames link. It sets one of the fields after Hops, and gets one NameReply.
type NameRequest struct {
	ID uint64 `cbor:"1,keyasint"`
	// Hops counts the nodes that have passed the request on towards their registrar.
	Hops   int         `cbor:"2,keyasint,omitzero"`
	Sync   *NameSync   `cbor:"3,keyasint,omitzero"`
	Search *NameSearch `cbor:"4,keyasint,omitzero"`
	// Bind asks the receiver's registrar to bind a proposal.
	Bind *Binding  `cbor:"5,keyasint,omitzero"`
	Keep *KeepCopy `cbor:"6,keyasint,omitzero"`
	Trim *TrimCopy `cbor:"7,keyasint,omitzero"`
	// Room asks whether the receiver could make the room to keep some files. It fails with NoSpace if not, or as Keep does if it is drained. It evicts nothing.
	Room *RoomQuery `cbor:"20,keyasint,omitzero"`
	// To is the node that must answer, unless any of its site will do. The key shows only that a peer is of the fleet, and
	// anyone on the path can forward a connection to another node, whose word would then count twice.
	To Addr `cbor:"8,keyasint,omitzero"`
}

// Reach is how far a request goes before it is answered.
type Reach uint8

// The reaches of a request.
const (
	ReachNode Reach = iota
	ReachSite
	ReachFleet
)

// NameSync is one round of making two tables of bindings equal.
type NameSync struct {
	State NameState `cbor:"1,keyasint"`
	// Reach says whom the receiver must hear from first. Spread has it also pass its table on to all of them.
	Reach  Reach `cbor:"2,keyasint,omitzero"`
	Spread bool  `cbor:"3,keyasint,omitzero"`
	// Keepers asks for NameReply.Keepers: the receiver alone, or all those within Reach.
	Keepers bool `cbor:"4,keyasint,omitzero"`
	// Poll is set by a registrar for its members.
	Poll *NamePoll `cbor:"5,keyasint,omitzero"`
	// Leaving tells the registrar that the sender is about to give up its vote.
	Leaving bool `cbor:"6,keyasint,omitzero"`
}

// NamePoll is what a registrar tells its members.
type NamePoll struct {
	// Wanted are the keys of the bindings that have no keeper. A member that has the files of one says so.
	Wanted   []uint64 `cbor:"1,keyasint,omitempty"`
	Warnings []string `cbor:"2,keyasint,omitempty"`
}

// NameState describes a node's table, and may carry a part of it.
type NameState struct {
	Digest uint64 `cbor:"1,keyasint,omitzero"`
	// Buckets has the digest of each part. It is sent once the two Digests are known to differ.
	Buckets    []uint64    `cbor:"2,keyasint,omitempty"`
	Bindings   []Binding   `cbor:"3,keyasint,omitempty"`
	Namespaces []Namespace `cbor:"4,keyasint,omitempty"`
	// Site and Sender say whose table it is.
	Site   string `cbor:"5,keyasint,omitzero"`
	Sender Voter  `cbor:"6,keyasint,omitzero"`
	// Votes is the digest of the electorates of the two nodes' sites. Electorates are sent if it differs, and only once
	// the tables are equal, so whoever has heard of one also has the bindings that were known when it was made.
	Votes       uint64       `cbor:"7,keyasint,omitzero"`
	Electorates []Electorate `cbor:"8,keyasint,omitempty"`
	// Challenge is drawn by a registrar, and sent in its replies. A member's requests repeat the last that it has heard,
	// which shows that they were made after it was drawn.
	Challenge uint64 `cbor:"9,keyasint,omitzero"`
}

// Electorate is the nodes of a site that have caught up, and so may vote on names.
type Electorate struct {
	Site string `cbor:"1,keyasint" json:"site"`
	// Epoch rises with each change of the list. It is zero if the site is not known to have had one.
	Epoch uint64 `cbor:"2,keyasint" json:"epoch"`
	// Voters are in order of address.
	Voters []Voter `cbor:"3,keyasint,omitempty" json:"voters"`
	// Chair is the site's coordinator at the time. Half of the voters are a majority if it is among them.
	Chair Addr `cbor:"4,keyasint,omitzero" json:"chair,omitzero"`
	// Lost are the seeds that the operator has given up, in order of address.
	Lost []Addr `cbor:"5,keyasint,omitempty" json:"lost,omitempty"`
}

// Voter is one run of a node's daemon.
type Voter struct {
	Addr Addr `cbor:"1,keyasint,omitzero" json:"addr"`
	// Run is drawn each time that the daemon starts, and Disk is the last run that voted with its disk, or else random.
	Run  uint32 `cbor:"2,keyasint,omitzero" json:"run"`
	Disk uint32 `cbor:"3,keyasint,omitzero" json:"disk"`
	// Left is set once the run is ending in good order, and has given up its vote.
	Left bool `cbor:"4,keyasint,omitzero" json:"left,omitzero"`
}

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

// RoomQuery has the files of a release that is about to be published.
type RoomQuery struct {
	Keys []source.Key `cbor:"1,keyasint"`
	// Ticket names the reservation that a yes makes. With no keys the query renews that, unless it has Ended.
	Ticket uint64 `cbor:"2,keyasint,omitzero"`
	Ended  bool   `cbor:"3,keyasint,omitzero"`
}

// KeepCopy asks a node to get a binding's files and keep them. It is repeated until the reply says CopyWhole. The copy
// of a proposal is kept only for as long as that goes on.
type KeepCopy struct {
	Binding Binding `cbor:"1,keyasint"`
	// Files may be left out, and the receiver then searches for them.
	Files []source.Entry `cbor:"2,keyasint,omitempty"`
	// HashedWithin, if set, makes a copy whole only by a hash that is no older. It is how long the asker has been at a task that
	// relies on the copy, so each task costs one hash.
	HashedWithin time.Duration `cbor:"3,keyasint,omitzero"`
	// Withdrawn says that the proposal will not be bound after all.
	Withdrawn bool `cbor:"4,keyasint,omitzero"`
}

// TrimCopy tells a keeper that two others have a binding's files. It asks them itself before it gives its copy up.
type TrimCopy struct {
	Key    uint64   `cbor:"1,keyasint"`
	Others []Keeper `cbor:"2,keyasint,omitempty"`
	// Stalled, in place of Others, ends a copy that is making no progress and was never whole, so that another node may try.
	Stalled bool `cbor:"3,keyasint,omitzero"`
}

// NameReply answers the NameRequest with the same ID.
type NameReply struct {
	ID      uint64         `cbor:"1,keyasint"`
	Problem *errcode.Error `cbor:"2,keyasint,omitzero"`
	State   NameState      `cbor:"3,keyasint,omitzero"`
	// Unanswered are the sites within the request's reach that were not heard from, or only in a minority.
	Unanswered []string `cbor:"4,keyasint,omitempty"`
	Keepers    []Keeper `cbor:"5,keyasint,omitempty"`
	// Contacts are a few members of the sender's site, for when its seeds are down.
	Contacts []Addr          `cbor:"6,keyasint,omitempty"`
	Files    []source.Entry  `cbor:"7,keyasint,omitempty"`
	IDs      []manifest.Hash `cbor:"8,keyasint,omitempty"`
	Bound    *Binding        `cbor:"9,keyasint,omitzero"`
	Copy     CopyState       `cbor:"10,keyasint,omitzero"`
	// Informed is set if the sender has already learnt the fleet's namespaces.
	Informed bool `cbor:"11,keyasint,omitzero"`
	// MissingSeeds has one seed of each site within reach that answers, and lacks enough machines to make a second site.
	MissingSeeds []Seed `cbor:"12,keyasint,omitempty"`
	// Stuck is set if every member of the sender's site has answered, and it still waits for machines that have left.
	Stuck bool `cbor:"13,keyasint,omitzero"`
}

// Seed is one of the addresses by which nodes join a site.
type Seed struct {
	Site string `cbor:"1,keyasint"`
	Addr Addr   `cbor:"2,keyasint"`
}

// Keeper is what a node says of its copies of published releases.
type Keeper struct {
	Addr Addr   `cbor:"1,keyasint"`
	Site string `cbor:"2,keyasint"`
	Rack string `cbor:"3,keyasint,omitzero"`
	// Room is how many more bytes it could keep, if it evicted everything else.
	Room   int64  `cbor:"4,keyasint,omitzero"`
	Copies []Copy `cbor:"5,keyasint,omitempty"`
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

func (e Electorate) valid() bool {
	return short(e.Site) && e.Epoch < maxNameCount && all(e.Lost, validAddr) &&
		all(e.Voters, func(v Voter) bool { return validAddr(v.Addr) })
}

func (b Binding) valid() bool {
	_, err := source.ParsePublished(b.String())
	return err == nil && !b.ID.IsZero() && b.Sequence < maxNameCount && b.Generation < maxNameCount && len(b.File) <= MaxFileName
}

func (s NameState) valid() bool {
	return (len(s.Buckets) == 0 || len(s.Buckets) == NameBuckets) && short(s.Site) && all(s.Electorates, Electorate.valid) &&
		all(s.Bindings, func(b Binding) bool { return b.valid() && b.Sequence > 0 }) &&
		all(s.Namespaces, func(n Namespace) bool { return source.CheckNamespace(n.Name) == nil && n.Age >= 0 })
}

func (k Keeper) valid() bool { return validAddr(k.Addr) && short(k.Site) && short(k.Rack) }

func (r *NameRequest) valid() bool {
	return r.Hops >= 0 && (r.Sync == nil || r.Sync.State.valid()) && (r.Search == nil || short(r.Search.Prefix)) &&
		(r.Bind == nil || r.Bind.valid()) && (r.Trim == nil || all(r.Trim.Others, Keeper.valid)) &&
		(r.Room == nil || all(r.Room.Keys, source.Key.Valid)) &&
		(r.Keep == nil || r.Keep.Binding.valid() && validListing(&source.Listing{Files: r.Keep.Files}))
}

func (r *NameReply) valid() bool {
	return validProblem(r.Problem) && r.State.valid() && upTo(maxSites, r.Unanswered, short) &&
		all(r.Keepers, Keeper.valid) && upTo(maxSites, r.Contacts, validAddr) &&
		upTo(maxSites, r.MissingSeeds, func(s Seed) bool { return short(s.Site) && validAddr(s.Addr) }) &&
		validListing(&source.Listing{Files: r.Files}) && (r.Bound == nil || r.Bound.valid())
}

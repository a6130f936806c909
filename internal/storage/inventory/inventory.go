// Package inventory groups a node's stored files into named releases. It defines the requests and reports of kettle ls,
// rm, pin, unpin, unhold, verify and gc.
//
// The package does no I/O and reads no clock.
package inventory

import (
	"slices"
	"strings"
	"time"
)

// Action is something to do with a node's files.
type Action string

// The actions.
const (
	List    Action = "ls"
	Remove  Action = "rm"
	Pin     Action = "pin"
	Unpin   Action = "unpin"
	Unhold  Action = "unhold"
	Verify  Action = "verify"
	Collect Action = "gc"
)

// Request asks for an action.
type Request struct {
	Action Action `json:"action"`
	// Names choose releases; see Select. List and Verify take none to mean all.
	Names []string `json:"names,omitempty"`
	// UnusedFor, if set, makes Collect take the files that have not been used for so long.
	UnusedFor time.Duration `json:"unused_for,omitempty"`
	DryRun    bool          `json:"dry_run,omitempty"`
	// OnlySpace has List report no releases, so that it need not read the catalog.
	OnlySpace bool `json:"only_space,omitempty"`
}

// Changes reports whether the request may change what the node stores or keeps.
func (r Request) Changes() bool { return r.Action != List && r.Action != Verify && !r.DryRun }

// MustLast reports whether a machine that misses the request, and comes back, makes its success untrue.
func (r Request) MustLast() bool { return r.Changes() && r.Action != Collect && r.Action != Unhold }

// Subject returns the request's names for a log. It leaves out the query of a URL, which may be a secret.
func (r Request) Subject() string {
	names := make([]string, len(r.Names))
	for i, name := range r.Names {
		names[i], _, _ = strings.Cut(name, "?")
	}
	return strings.Join(names, " ")
}

// Report is the outcome of an action.
type Report struct {
	// Releases are those that were chosen, as they were found.
	Releases []Summary `json:"releases"`
	// Meant has the public identifiers of which the request gave only the start.
	Meant []string `json:"meant,omitempty"`
	// Synonyms has another name for each release that the request named by its identifier.
	Synonyms []string `json:"synonyms,omitempty"`
	// InDoubt is as in [Snapshot.InDoubt]. It comes with the error that a name chooses nothing.
	InDoubt []Action `json:"-"`
	// Done counts the files that were removed or verified.
	Done Count `json:"done,omitzero"`
	// Freed is the disk space gained, which leaves out what delivered copies hold on to.
	Freed int64 `json:"freed,omitempty"`
	// Spared counts, by reason, the files that were not removed.
	Spared map[Reason]Count `json:"spared,omitempty"`
	// Damaged names the files that failed verification.
	Damaged []string `json:"damaged,omitempty"`
	// LostHolds counts, for Unhold, the held folders whose release and user are unknown, since their records are lost.
	LostHolds int `json:"lost_holds,omitempty"`
	// Usage describes the whole store afterwards.
	Usage Usage `json:"usage"`
	// Space says what keeps the store's bytes on the disk afterwards.
	Space Space `json:"space"`
}

// Reason is why a file was not removed.
type Reason string

// The reasons.
const (
	InUse     Reason = "in use"
	Pinned    Reason = "pinned"
	Published Reason = "published"
	Added     Reason = "added"
	Ordered   Reason = "ordered"
	OnHold    Reason = "held"
	Shared    Reason = "part of another release"
)

// KeptReasons are the reasons for which a file is kept. A file that has several counts under the first.
var KeptReasons = []Reason{Published, Pinned, Added, Ordered, OnHold}

// FirstReason returns the one of two reasons to keep a file under which it counts. Either may be empty.
func FirstReason(a, b Reason) Reason {
	if a == "" || b != "" && slices.Index(KeptReasons, b) < slices.Index(KeptReasons, a) {
		return b
	}
	return a
}

// Caller is the user who asks for an action.
type Caller struct {
	UID int
	// Operator is set for root and the node's own user.
	Operator bool
	// Confirm, if set, is called just before the action, once nothing else can come between. An error cancels the action.
	Confirm func() error
	// Watch, if set, is given a function that reports whether a long action has got further since its last call, and never blocks.
	Watch func(moved func() bool)
}

// Count is a number of files and their total size.
type Count struct {
	Files int   `json:"files"`
	Bytes int64 `json:"bytes"`
}

// Plus returns the count with one more file.
func (c Count) Plus(size int64) Count { return Count{c.Files + 1, c.Bytes + size} }

// Usage is how full a store is.
type Usage struct {
	// Count takes each file at its full size, as the quota does.
	Count
	Quota int64 `json:"quota,omitempty"`
	// Free is the disk's free space, less what downloads have yet to write.
	Free int64 `json:"free"`
}

// Summary describes one release on one node.
type Summary struct {
	Title
	// Listed counts the release's files, and Sealed those that are whole here.
	Listed Count `json:"listed"`
	Sealed Count `json:"sealed"`
	// Unfinished counts the files that are here in part.
	Unfinished int `json:"unfinished,omitempty"`
	// Frees is the disk space that its files take and no delivered copy shares.
	Frees  int64     `json:"frees"`
	Used   time.Time `json:"used,omitzero"`
	Pinned bool      `json:"pinned,omitempty"`
	// Unpinned counts the files of a pinned release that came later than its pin, and are cache.
	Unpinned int `json:"unpinned,omitempty"`
	// Adders are the users who have added the release on this node, which keeps it for them.
	Adders []int `json:"adders,omitempty"`
	// Published is set if this node is one of the keepers of a published release.
	Published bool `json:"published,omitempty"`
	// Ordered is set if a standing order has this node keep it.
	Ordered bool   `json:"ordered,omitempty"`
	InUse   bool   `json:"in_use,omitempty"`
	Holds   []Hold `json:"holds,omitempty"`
	// Delivered is the size of its files that share their blocks with users' copies. Deliveries says whose those may be.
	Delivered  int64      `json:"delivered,omitempty"`
	Deliveries []Delivery `json:"deliveries,omitempty"`
}

// Title is what a release is called.
type Title struct {
	// Name is the repository or URL, or for what was added by hand its first path
	// and the number of the others.
	Name string `json:"name"`
	// Version is the commit, or else a hash that tells the release from its namesakes.
	Version string `json:"version,omitempty"`
	// Revisions are the branches and tags that last named the commit.
	Revisions []string `json:"revisions,omitempty"`
	Private   bool     `json:"private,omitempty"`
}

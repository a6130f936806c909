package wire

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// CoordinatorInfo says whom the sender follows.
type CoordinatorInfo struct {
	// Ask requests the receiver's CoordinatorInfo, now and whenever it changes.
	Ask bool `cbor:"1,keyasint,omitzero"`
	// Coordinator is unset while the sender seeks one.
	Coordinator Addr `cbor:"2,keyasint,omitzero"`
	// Members is how many members follow that coordinator.
	Members int `cbor:"3,keyasint,omitzero"`
	// Eligible is set if the sender would coordinate when its turn came, and not only as a last resort.
	Eligible bool `cbor:"4,keyasint,omitzero"`
	// Reserve is set if its turn comes only after that of every voter, because it is a spot machine, or is drained.
	Reserve bool `cbor:"9,keyasint,omitzero"`
	// Syncing is set while the sender's roster may be old or empty. It then accepts a Remind.
	Syncing bool `cbor:"5,keyasint,omitzero"`
	// Roster is the digest of the sender's roster.
	Roster uint64 `cbor:"6,keyasint,omitzero"`
	// Edition is the number of the sender's roster, and Minority is set if it lacks a majority of that. Only a
	// coordinator sets them.
	Edition  uint64 `cbor:"7,keyasint,omitzero"`
	Minority bool   `cbor:"8,keyasint,omitzero"`
	// Via names a leader through which to join that coordinator. A leader sends its group this to have them join again.
	Via Addr `cbor:"11,keyasint,omitzero"`
	// Abridged is set by a coordinator whose own roster is; see Heartbeat.
	Abridged bool `cbor:"10,keyasint,omitzero"`
}

// Remind gives the sender's roster to a node that is syncing with a different one.
type Remind struct {
	// Roster are the voters, and Voteless the other members.
	Roster   []Addr  `cbor:"1,keyasint,omitempty"`
	Voteless []Addr  `cbor:"2,keyasint,omitempty"`
	Edition  Edition `cbor:"3,keyasint,omitzero"`
	// Abridged and Unconfirmed are as in Heartbeat.
	Abridged    bool   `cbor:"6,keyasint,omitzero"`
	Unconfirmed []Addr `cbor:"4,keyasint,omitempty"`
	// Machines is the sender's directory.
	Machines []MachineRecord `cbor:"5,keyasint,omitempty"`
}

// Edition places a roster in its site's history.
type Edition struct {
	// Number rises whenever a majority changes the roster. It is zero until one has agreed on it.
	Number uint64 `cbor:"1,keyasint,omitzero"`
	// Peak is the most members that the site has had.
	Peak int `cbor:"2,keyasint,omitzero"`
	// Unnamed is set if machines have left that the directory does not list. Nothing tells when those are back.
	Unnamed   bool      `cbor:"3,keyasint,omitzero"`
	Size      SiteSize  `cbor:"4,keyasint,omitzero"`
	Secession Secession `cbor:"5,keyasint,omitzero"`
}

// Secession says that a site has gone on without most of its former machines, which may be going on too. It is zero again once enough
// of them are back, or the operator has given them up.
type Secession struct {
	// ID tells it from that of another side.
	ID uint64 `cbor:"1,keyasint,omitzero"`
	// Awaited is how many of those machines must yet return.
	Awaited int `cbor:"2,keyasint,omitzero"`
}

// SiteSize is how large a site is, as a majority has agreed.
type SiteSize struct {
	// Voters are the lasting machines, and Seeds those of them that --join names. Machines includes spot machines.
	Voters   int `cbor:"1,keyasint,omitzero"`
	Seeds    int `cbor:"2,keyasint,omitzero"`
	Machines int `cbor:"3,keyasint,omitzero"`
}

// Tenure is what a node knows of its own place in the agreed site.
type Tenure struct {
	// Member is set if it was in that site, and has kept its disk since. Seed is set if it was one of SiteSize.Seeds.
	Member bool `cbor:"1,keyasint,omitzero"`
	Seed   bool `cbor:"2,keyasint,omitzero"`
	// Secession is the ID of the last one that it has been part of, or has returned to.
	Secession uint64 `cbor:"4,keyasint,omitzero"`
	// Largest is the largest size that it has heard in the last hour.
	Largest SiteSize `cbor:"3,keyasint,omitzero"`
}

// Relay asks a member to be the sender's leader: to carry the session that follows to its coordinator. From a leader, it is a sign of life.
type Relay struct{}

// Join starts a member's session. A full Report follows it.
type Join struct {
	Member Addr   `cbor:"1,keyasint"`
	Rack   string `cbor:"2,keyasint,omitzero"`
	// Machine is the member's own word, since the link may be that of its group's leader.
	Machine     MachineID   `cbor:"15,keyasint,omitzero"`
	Description Description `cbor:"16,keyasint,omitzero"`
	// Directory is the digest of the member's copy of the directory.
	Directory DirectoryDigest `cbor:"17,keyasint,omitzero"`
	// Spot is set if the machine may be taken away at any time.
	Spot   bool   `cbor:"4,keyasint,omitzero"`
	Tenure Tenure `cbor:"12,keyasint,omitzero"`
	// Digest sums up the member's roster. Abridged is as in Heartbeat.
	Digest   uint64 `cbor:"3,keyasint,omitzero"`
	Abridged bool   `cbor:"13,keyasint,omitzero"`
	// Term is the latest in any Heartbeat that the member has had.
	Term uint64 `cbor:"5,keyasint,omitzero"`
	// Behind is set from the member's start until it has had a Heartbeat with a term and without Behind. Until then it
	// may have forgotten a later term, so its Term does not show that there was none.
	Behind bool `cbor:"6,keyasint,omitzero"`
	// Edition is the number of the member's roster.
	Edition uint64 `cbor:"7,keyasint,omitzero"`
	// Formerly is the address under which that roster lists the member, if it has moved since.
	Formerly Addr `cbor:"8,keyasint,omitzero"`
	// MovedFrom is the address that its disk had before this start, if that was another, even if its own roster has dropped it.
	MovedFrom Addr `cbor:"61,keyasint,omitzero"`
	// Blank is set if its disk had no roster at this start.
	Blank bool `cbor:"62,keyasint,omitzero"`
	// Voteless is set if that roster lists the member without a vote, and Leaving if it has come only to say goodbye.
	Voteless bool `cbor:"9,keyasint,omitzero"`
	Leaving  bool `cbor:"10,keyasint,omitzero"`
	// SteppedDown is set if the member has lately stopped coordinating because its uplink was too slow.
	SteppedDown bool `cbor:"27,keyasint,omitzero"`
	// Late is set if the member is new, and has taken seconds to find a site. A cut may just have healed.
	Late bool `cbor:"45,keyasint,omitzero"`
	// Acquainted is set if it has been sent Acquaintances.
	Acquainted bool `cbor:"14,keyasint,omitzero"`
}

// Acquaintances gives a member of a large site the addresses of all members, as its Contents.
type Acquaintances struct {
	Contents *Contents `cbor:"1,keyasint"`
}

func (a *Acquaintances) valid() bool { return a.Contents != nil && a.Contents.valid() }

// Goodbye says that a member is leaving, and gives up its vote. In answer to a Join it says that the node does not
// coordinate.
type Goodbye struct {
	// Heard is set in the coordinator's answer to a Goodbye, which the member sends back to acknowledge it.
	Heard bool `cbor:"1,keyasint,omitzero"`
	// Full is set in answer to a Join if the site has no room. It is how many members the coordinator takes.
	Full int `cbor:"2,keyasint,omitzero"`
}

// GiveUp is the operator's word that the members which do not answer are gone for good.
//
// The request may wait in a socket for longer than the operator does. So the coordinator answers it with a Ticket, and obeys
// only if that comes back within GiveUpLife.
type GiveUp struct {
	Ticket time.Duration `cbor:"1,keyasint,omitzero"`
	// Waited is how long the operator has been asking. Done is the coordinator's word that it has a majority, and has heard
	// every member that is left in that time.
	Waited time.Duration `cbor:"2,keyasint,omitzero"`
	Done   bool          `cbor:"3,keyasint,omitzero"`
}

// GiveUpLife is how long each step of a GiveUp may take.
const GiveUpLife = 5 * time.Second

// Heartbeat is the coordinator's sign of life, with the changes to the roster.
type Heartbeat struct {
	Members int `cbor:"1,keyasint"`
	// Interval is how often the member should report.
	Interval time.Duration `cbor:"2,keyasint"`
	// Reset makes Joined and Voteless the whole roster. Joined have a vote.
	Reset    bool     `cbor:"3,keyasint,omitzero"`
	Joined   []Addr   `cbor:"4,keyasint,omitempty"`
	Gone     []Addr   `cbor:"5,keyasint,omitempty"`
	Warnings []string `cbor:"6,keyasint,omitempty"`
	// Abridged is set with Reset if that roster has only the head of the line of succession, and the receiver.
	Abridged bool `cbor:"25,keyasint,omitzero"`
	// Term rises when a coordinator starts to lease, loses a replica, or may have been replaced for a while.
	Term uint64 `cbor:"7,keyasint,omitzero"`
	// From is the coordinator, which a relayed session cannot tell otherwise.
	From   Addr   `cbor:"8,keyasint,omitzero"`
	Intake Intake `cbor:"10,keyasint,omitzero"`
	// Missing are the seeds that are not present, and may start again with an empty disk.
	Missing []Addr `cbor:"11,keyasint,omitempty"`
	// Presumed are the seeds that are in the roster only in case the site runs there. They are not known as members.
	Presumed []Addr `cbor:"12,keyasint,omitempty"`
	// Stewards are the present ones that can lead groups. Members with links of their own are sent them when they have changed.
	Stewards []Addr `cbor:"28,keyasint,omitempty"`
	// Voteless are members that have been added without a vote, or have lost it.
	Voteless []Addr `cbor:"13,keyasint,omitempty"`
	// Directory is set for a steward whose copy lacks some changes. An abridged roster has no directory.
	Directory *DirectoryChanges `cbor:"23,keyasint,omitzero"`
	// Seed tells the receiver that it is one of SiteSize.Seeds. It means nothing while Doubtful is set.
	Seed bool `cbor:"24,keyasint,omitzero"`
	// Unconfirmed lists the changes of votes that the rest of the site may not have heard of yet, oldest first. Each is the
	// address that gained or lost a vote. It is sent whole, when it has changed. Confirmed says that it has become empty.
	Unconfirmed []Addr `cbor:"19,keyasint,omitempty"`
	Confirmed   bool   `cbor:"21,keyasint,omitzero"`
	// Unsaved is how many of the latest of those changes have yet to reach the coordinator's disk.
	Unsaved int `cbor:"22,keyasint,omitzero"`
	// Edition is sent when it has changed.
	Edition *Edition `cbor:"14,keyasint,omitzero"`
	// Doubtful is set until the coordinator has a majority of the last agreed roster, and has finished starting.
	Doubtful bool `cbor:"15,keyasint,omitzero"`
	// Absent is how many members the coordinator does not hear from.
	Absent int `cbor:"17,keyasint,omitzero"`
	// Behind is set while the coordinator may itself have missed a later term.
	Behind bool `cbor:"16,keyasint,omitzero"`
	// NoQuorum is set while the coordinator may not use the origin for want of a majority.
	NoQuorum bool `cbor:"20,keyasint,omitzero"`
	// SlowBelow is the rate, in bytes a second, under which an uplink is slow for this site. Zero means unknown.
	SlowBelow int64 `cbor:"26,keyasint,omitzero"`
	// Prompt asks for a report at once, since somebody is waiting to hear that the member has this roster.
	Prompt bool `cbor:"50,keyasint,omitzero"`
	// Slow are the members near the head of the line of succession whose uplinks are slow. They move to its end.
	Slow []Addr `cbor:"27,keyasint,omitempty"`
}

// MaxSlow bounds Heartbeat.Slow.
const MaxSlow = 16

// Intake says from where pieces are entering the site, so that a member can explain the speed of its downloads.
type Intake struct {
	Origin bool `cbor:"1,keyasint,omitzero"`
	Remote bool `cbor:"2,keyasint,omitzero"`
	// Limit is the site's origin rate, while that is what holds leases back.
	Limit int64 `cbor:"3,keyasint,omitzero"`
}

// Report is a member's sign of life, with what changed since its last one.
type Report struct {
	Holdings []Holding `cbor:"1,keyasint,omitempty"`
	// Leases lists, in a session's first report, the leases still being worked.
	Leases []Lease `cbor:"2,keyasint,omitempty"`
	// Returns take effect after Holdings.
	Returns    []Return `cbor:"3,keyasint,omitempty"`
	Neighbours int      `cbor:"4,keyasint,omitzero"`
	Banned     []Addr   `cbor:"5,keyasint,omitempty"`
	// Suspects are peers from which the member has long had no answer to its requests.
	Suspects []Addr `cbor:"6,keyasint,omitempty"`
	// Term is the latest in any Heartbeat, if the session has not reported it before.
	Term uint64 `cbor:"7,keyasint,omitzero"`
	// Uplink is the member's verdict on its own.
	Uplink Uplink `cbor:"20,keyasint,omitzero"`
	// Inventory takes effect before Holdings.
	Inventory *Inventory `cbor:"30,keyasint,omitzero"`
	// Lent lists, in a session's first report, what the member has lately fetched for other sites.
	Lent []LentPieces `cbor:"40,keyasint,omitempty"`
	// Keeps is a digest of the member's kept files, such as additions and pins, or zero if it has none. Machines with one digest keep the same.
	Keeps uint64 `cbor:"46,keyasint,omitzero"`
	// Status has the parts of the member's status that the session has not reported yet.
	Status MemberStatus `cbor:"11,keyasint,omitzero"`
	// Drained is set if the member is being retired.
	Drained bool `cbor:"61,keyasint,omitzero"`
	// Roster stands for the member's roster, its edition and its term, if the session has not reported that before.
	Roster uint64 `cbor:"9,keyasint,omitzero"`
	// Saving is set while the member's roster has yet to reach its disk.
	Saving bool `cbor:"10,keyasint,omitzero"`
	// Stalled is set if the member is opening stored files, and its disk has given nothing for them in --dead-after.
	Stalled bool `cbor:"21,keyasint,omitzero"`
	// Receipts lists, in a session's first report, the member's receipts for files that it does not have.
	Receipts []Receipt `cbor:"8,keyasint,omitempty"`
}

// MaxReceipts bounds the receipts that a member keeps for files that it does not have.
const MaxReceipts = 1 << 12

// Receipt says that at least so many bytes of a file's slack were spent.
type Receipt struct {
	Key   source.Key `cbor:"1,keyasint"`
	Spent int64      `cbor:"2,keyasint"`
}

// State is how far a member has come with a file.
type State uint8

// The states of a holding.
const (
	// Gone means that the member neither holds nor wants the file.
	Gone State = iota
	// Unproven means that something is on disk that has to be hashed again.
	Unproven
	// Partial means that the member has the pieces in Held, each checked against the hash that came with it.
	Partial
	// Doubted means that every piece is held, and the whole has the wrong digest.
	Doubted
	// Sealed means that the whole file is verified.
	Sealed
)

// Holding is everything that the coordinator knows of one member and one file.
type Holding struct {
	Key   source.Key `cbor:"1,keyasint"`
	State State      `cbor:"2,keyasint,omitzero"`
	// Held is set in state Partial.
	Held Bits `cbor:"3,keyasint,omitempty"`
	// ID is set in state Sealed for URL keys. They have no digest, so only comparing IDs shows that two copies differ.
	ID   manifest.Hash `cbor:"4,keyasint,omitzero"`
	Want Want          `cbor:"5,keyasint,omitzero"`
	// Lonely asks for more neighbours.
	Lonely bool `cbor:"6,keyasint,omitzero"`
	// Starved says that no neighbour has anything that the member needs. That stands until the holding is reported again.
	Starved bool `cbor:"7,keyasint,omitzero"`
	// Gateway says that the member may take the file from other racks. First says that the file is among the first that
	// it wants of a release.
	Gateway bool `cbor:"11,keyasint,omitzero"`
	First   bool `cbor:"12,keyasint,omitzero"`
	// Owner is as in Introduce.
	Owner bool `cbor:"25,keyasint,omitzero"`
	// Audited is, in state Doubted, how many pieces from the start the origin has confirmed.
	Audited int `cbor:"8,keyasint,omitzero"`
	// Arrived is how many pieces from the start a running lease of the whole file has read, if they wait for a check of their version.
	Arrived int `cbor:"13,keyasint,omitzero"`
	// Spent is the highest Lease.Spent that the member has had for the file.
	Spent int64 `cbor:"9,keyasint,omitzero"`
	// Replaced are the pieces that were wrong, in the first report after a doubted file has been sealed.
	Replaced Bits `cbor:"10,keyasint,omitempty"`
	// Opening is set until the member has opened a wanted file. It gets no lease meanwhile, because if its disk has
	// hung, that lease would hold up the whole site.
	Opening bool `cbor:"20,keyasint,omitzero"`
	// Helping is set from a Help until its end.
	Helping Helping `cbor:"40,keyasint,omitzero"`
}

// Want says whether and how a member wants a file. The zero value means that it does not.
type Want struct {
	// Release is the same nonzero number for all files of one pull. The
	// origin link is shared out between releases.
	Release uint64 `cbor:"1,keyasint,omitzero"`
	// Origin is set if the member knows where the origin keeps the file.
	Origin bool `cbor:"2,keyasint,omitzero"`
	// Unranged is set if that origin sends only whole files.
	Unranged bool `cbor:"3,keyasint,omitzero"`
	// Credential is the same nonzero number wherever the file would be fetched with the
	// same token, or with none.
	Credential uint64 `cbor:"4,keyasint,omitzero"`
	// Later is the Effort of the files that its caller has yet to ask for. They count toward its size, so that asking
	// file by file earns no priority.
	Later uint64 `cbor:"5,keyasint,omitzero"`
	// HasBase is set if the member stores a file that may be an earlier version of this one.
	// Another site might then send it only the differences.
	HasBase bool `cbor:"70,keyasint,omitzero"`
	// Elsewhere is set if the origin is not the hub, so that a failure of one is not blamed on the other.
	Elsewhere bool `cbor:"80,keyasint,omitzero"`
}

// Any reports whether the file is wanted.
func (w Want) Any() bool { return w.Release != 0 }

// LeaseID names a lease. IDs are random, so they outlive their coordinator.
type LeaseID uint64

// Lease lets one member bring a run of pieces into the site.
type Lease struct {
	ID    LeaseID    `cbor:"1,keyasint"`
	Key   source.Key `cbor:"2,keyasint"`
	First int        `cbor:"3,keyasint,omitzero"`
	Count int        `cbor:"4,keyasint"`
	// From and Site name a holder in another site. Unset, the source is the origin.
	From Addr   `cbor:"5,keyasint,omitzero"`
	Site string `cbor:"6,keyasint,omitzero"`
	// Audit has the member compare its doubted copy with the source's: first the
	// run, then the rest.
	Audit bool `cbor:"7,keyasint,omitzero"`
	// Spent is how much of the file's slack is used up, this lease included. The member keeps it on disk, and reports
	// it to any later coordinator, which may have lost the budget.
	Spent int64 `cbor:"8,keyasint,omitzero"`
	// HashesOnly limits an audit with another site to its piece hashes, which then guide the member's next audit at the origin.
	HashesOnly bool `cbor:"9,keyasint,omitzero"`
	// Source is set in a helper's lease, since a helper has no pull that would tell it where the file is.
	Source *Source `cbor:"40,keyasint,omitzero"`
	// Lent is set if the pieces are fetched for another site.
	Lent bool `cbor:"41,keyasint,omitzero"`
}

// Bytes returns the length of the run.
func (l Lease) Bytes() int64 {
	layout := l.Key.Layout()
	return min(layout.Offset(l.First+l.Count), layout.Size) - layout.Offset(l.First)
}

// Whole reports whether the run is the entire file.
func (l Lease) Whole() bool { return l.Count == l.Key.Layout().Pieces() }

// Return ends a lease.
type Return struct {
	ID LeaseID `cbor:"1,keyasint"`
	// Bytes is how much the source delivered, in Elapsed. That is always sent,
	// which keeps the shortest return within [MaxFootprint].
	Bytes   int64         `cbor:"2,keyasint,omitzero"`
	Elapsed time.Duration `cbor:"3,keyasint"`
	// Wasted is an upper bound on the bytes that the source sent and that became no new piece. For an audit, that is
	// all of them.
	Wasted int64 `cbor:"4,keyasint,omitzero"`
	// Problem is set if the source failed.
	Problem *errcode.Error `cbor:"5,keyasint,omitzero"`
	// Latency is the part of Elapsed before the first byte.
	Latency time.Duration `cbor:"6,keyasint,omitzero"`
	// Crawled says that the origin stalled again and again, though bytes came in between.
	Crawled bool `cbor:"7,keyasint,omitzero"`
	// Credential says, if the origin throttled the lease, which token was used. See [Want].
	Credential uint64 `cbor:"8,keyasint,omitzero"`
	// Saved is the part of Bytes that coding kept off the link.
	Saved int64 `cbor:"70,keyasint,omitzero"`
	// Delta says that some pieces came as differences from a base.
	Delta bool `cbor:"71,keyasint,omitzero"`
}

// Revoke asks for a lease back.
type Revoke struct {
	ID LeaseID `cbor:"1,keyasint"`
}

// Prove asks a member to hash an unproven file, because someone needs it.
type Prove struct {
	Key source.Key `cbor:"1,keyasint"`
}

// Introduce names peers that hold or want a file.
type Introduce struct {
	Key   source.Key `cbor:"1,keyasint"`
	Peers []Addr     `cbor:"2,keyasint,omitempty"`
	// Rescue is set when the peers have pieces that none of the member's neighbours has. The member then dials them
	// however many neighbours it has.
	Rescue bool `cbor:"3,keyasint,omitzero"`
	// Gateway lets the member take the file's release from other racks.
	Gateway bool `cbor:"4,keyasint,omitzero"`
	// Partners are the peers in its own rack that a gateway must dial, and Outside are some in other racks.
	Partners []Addr `cbor:"5,keyasint,omitempty"`
	Outside  []Addr `cbor:"6,keyasint,omitempty"`
	// Owner says that the new gateway is the first of its rack.
	Owner bool `cbor:"7,keyasint,omitzero"`
}

// NoOrigin ends a Notice's Waiting if nobody who wants the file can ask an origin for it.
const NoOrigin = "there is no origin to ask"

// NoSourceLeft ends a Notice's Waiting if not even a silent member may have the missing pieces.
const NoSourceLeft = "no node has them, and " + NoOrigin

// Notice says why a file is not moving. An empty one withdraws the last.
type Notice struct {
	Key     source.Key `cbor:"1,keyasint"`
	Waiting string     `cbor:"2,keyasint,omitzero"`
	// Problem is set if waiting cannot help.
	Problem *errcode.Error `cbor:"3,keyasint,omitzero"`
	// Agreed answers the report of a sealed URL key: no member has another identifier.
	Agreed manifest.Hash `cbor:"4,keyasint,omitzero"`
}

// ReplicateBudget updates a replica's copy of the budget, which a new coordinator cannot learn from the members'
// reports. A replica sends its copy to the new coordinator when it starts a session.
type ReplicateBudget struct {
	// Reset discards the copy first.
	Reset bool `cbor:"1,keyasint,omitzero"`
	// Term is the last in which the copy covers every member of the roster.
	Term     uint64    `cbor:"2,keyasint,omitzero"`
	Accounts []Account `cbor:"3,keyasint,omitempty"`
	// Round, if set, asks for a ReplicateAck. Leases are waiting for it.
	Round uint64 `cbor:"4,keyasint,omitzero"`
	// Saved is set on the record of what paused members hold, which every member keeps on disk. It is no part of a replica's
	// copy, and may list a file once for each holder. One without Stored ends the record.
	Saved bool `cbor:"5,keyasint,omitzero"`
	// Lent are the pieces that have been leased for other sites since the last update. A replica saves them as a helper does.
	Lent []LentPieces `cbor:"6,keyasint,omitempty"`
	// Shunned are all the sites that are distrusted now.
	Shunned []Distrust `cbor:"7,keyasint,omitempty"`
	// Stored is set if the stored files, or the members that they cover, have changed.
	Stored *StoredFiles `cbor:"30,keyasint,omitzero"`
}

// Distrust says for how much longer another site is distrusted, because it has sent wrong pieces.
type Distrust struct {
	Site string        `cbor:"1,keyasint"`
	For  time.Duration `cbor:"2,keyasint"`
}

// ReplicateAck confirms a ReplicateBudget.
type ReplicateAck struct {
	Round uint64 `cbor:"1,keyasint"`
}

// Account is what a file has cost the origin. An empty one deletes the file from the replica's copy.
type Account struct {
	Key source.Key `cbor:"1,keyasint"`
	// Paid are the pieces that a member who is not dead may hold, other than through the leases in Leased.
	Paid   Bits     `cbor:"2,keyasint,omitempty"`
	Leased []Leased `cbor:"7,keyasint,omitempty"`
	// Spent is the slack used up, in bytes.
	Spent int64 `cbor:"3,keyasint,omitzero"`
	// Audited is how many pieces from the start an audit has found equal to the origin's, while the file is doubted.
	Audited int `cbor:"4,keyasint,omitzero"`
	// Holder, if set, is a member that has the whole file, or else the pieces in Held.
	Holder Tag  `cbor:"5,keyasint,omitzero"`
	Held   Bits `cbor:"6,keyasint,omitempty"`
}

// Leased is a lease on the origin that may have been sent.
type Leased struct {
	// To is the fetcher, or zero for a helper, which keeps too little to show later what it was sent.
	To    Tag `cbor:"1,keyasint,omitzero"`
	First int `cbor:"2,keyasint,omitzero"`
	Count int `cbor:"3,keyasint"`
}

// Effort is what some bytes of one file weigh when a link is shared out. However few they are they take a request, and
// that keeps a slot of the link about as long as a piece does.
func Effort(bytes int64) int64 {
	if bytes == 0 {
		return 0
	}
	return max(bytes, manifest.MinPieceLength)
}

// InFlight is how many bytes of an abandoned response are assumed to be lost in socket buffers.
const InFlight = 4 << 20

// MaxImport bounds the pieces of a lease from another site, which are all
// requested at once.
const MaxImport = 64

// UnfoundedAdvice says why a site that has had no `kettle init` denies no identifier, and what to run.
func UnfoundedAdvice(site string) string {
	return site + " has not been founded, so it cannot tell whether it has more machines out of reach; " +
		"check the identifier, and if the site is new, run `kettle init` once on any of its machines"
}

// Package core holds all of one node's decisions in one state machine, [Node]. The daemon and the simulation drive it
// in the same way:
//
//	n.Wake(now)   // then any number of inputs
//	next := n.Flush()
//
// A Node passes each input to the part that it concerns (node.go). Package membership finds the site's coordinator,
// package swarm trades pieces with other nodes, and package coordinator runs only while this node is the coordinator.
// The rest is in this package:
//
//   - what the node has and wants of each file (holding.go), and which files stay open (openfiles.go);
//   - what it tells the coordinator (report.go, status.go, and inventory.go for files that are only stored);
//   - the lookups that it waits for (question.go), and whether the hub answers it (route.go);
//   - the leases that it accepts (lease.go), and what it remembers of their cost (receipt.go);
//   - what it remembers of the files of paused members (paused.go);
//   - fetching files that only other nodes want (helper.go);
//   - the clock that stops while the process is paused (clock.go).
//
// The package does no I/O and reads no clock. It asks a [Host] to do the I/O (host.go).
package core

import (
	"math/rand/v2"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/plan"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config is a node's settings, and the state that it saved in an earlier run.
type Config struct {
	Site    membership.Config
	Remotes map[string][]wire.Addr
	WANRate int64
	// OriginRate applies to the whole site while this node coordinates.
	OriginRate int64
	Rand       *rand.Rand
	// Founded reports whether the site descends from `kettle init`. Until then its coordinator denies no identifier. It is nil in a simulation.
	Founded func() bool
	// Roster is what Host.Remember last saved.
	Roster membership.Record
	// Receipts are what Host.KeepReceipts last saved.
	Receipts map[source.Key]int64
	// Loans are what Host.KeepLoans last saved.
	Loans []Loan
	// KeepPaused, if set, saves for the next start what paused members hold, which may be nil. Paused is what it last saved.
	KeepPaused func(*wire.ReplicateBudget)
	Paused     *wire.ReplicateBudget
	// Replied, if set, is given the reply to each call of Node.Call. It must not call back.
	Replied func(*wire.Reply)
	// Compared, if set, is given each CompareReply, and each Compare that this node is to make for another. It must not call back.
	Compared func(wire.Message)
	// Hub and HubName are this node's Route and Name in [wire.UsesHub].
	Hub, HubName string
	// Correct, if set, is called when the coordinator passes on what that hub has just told another member about a
	// revision, so that this node can drop a remembered listing that disagrees.
	Correct func(*wire.Correction)
	// HelperCache is how many bytes the node will hold for others. If it is zero, the node is never a helper.
	HelperCache int64
	// NoLending keeps the node from fetching for other sites, and its whole site while it coordinates.
	NoLending bool
	// JobWorker is nil for a node that takes no part in prefetch orders and status surveys.
	JobWorker JobWorker
	// Operations, if set, is given each Command, CommandResult, MachineList and Holdups. It must not call back.
	Operations func(wire.Message)
	// Carry, if set, sends on a session the messages that may have a listing. It must not block or call back.
	Carry func(session wire.Link, m wire.Message)
	// Collect is its other end. It is offered each message from a session, and reports whether it has taken it.
	Collect func(session wire.Link, m wire.Message) bool
	// Tunnel, if set, is given each Tunnel from the session with a peer. It must not call back.
	Tunnel func(peer wire.Addr, event *wire.Tunnel)
	// OpenStalled, if set, returns for how long calls of Host.Open have waited for the disk, with no progress in any.
	OpenStalled func() time.Duration
	// PlanEnded, if set, is told when this node coordinates, and leaves a planned release to the mesh. It must not call back.
	PlanEnded func(plan.Ending)
	// ReadStalled is as in swarm.Config.
	ReadStalled func(source.Key) time.Duration
	// MaxOpenFiles is how many files may be open before those that other nodes ask for have to wait. Zero means no
	// limit.
	MaxOpenFiles int
	// InventoryPage is how many stored files the member lists at a time. Zero means the default. A simulation makes it
	// small, so that a few files take as long to list as a year's.
	InventoryPage int
}

// busyTick is the time between ticks while the node coordinates, looks for a coordinator or a seed, or trades pieces.
const busyTick = 100 * time.Millisecond

// Node is the state machine of one node. It must be used by one goroutine.
type Node struct {
	cfg  Config
	host Host

	clock         clock
	now, nextTick time.Time // by the clock
	hostNow       time.Time

	election    *membership.Election
	coordinator *coordinator.Coordinator // nil unless this node coordinates
	replica     budget.Copy
	swarm       *swarm.Swarm
	forwards    forwards

	holdings  map[source.Key]*holding
	open      []*holding
	queued    []*holding // to be opened for other nodes
	wanted    int        // how many holdings are wanted
	leases    []*lease
	questions []*question
	probes    unanswered
	reporter  reporter
	sessions  int // the election's count, when the reporter began
	receipts  receipts
	paused    *wire.ReplicateBudget // or nil; see keepPaused
	giveUp    giveUp
	// needsReviewed is when the open files were last searched for some that need peers.
	needsReviewed time.Time
	// inTouch is when the node last had a coordinator with a quorum, or no leases.
	inTouch time.Time
	// lentRecords has the pieces that the node has fetched for other sites.
	lentRecords map[source.Key]*lentRecord
	lentUnsaved bool
	lentSaved   time.Time

	keeps   uint64 // as in wire.Report
	drained bool   // likewise
	status  wire.MemberStatus
}

// New returns a node that has begun to look for its site's coordinator. Call Stored for each file on the disk before
// the first Flush.
func New(now time.Time, cfg Config, host Host) *Node {
	if cfg.Carry == nil {
		cfg.Carry = wire.Link.Send
	}
	cfg.Site.Carry = cfg.Carry
	n := &Node{cfg: cfg, host: host, now: now, hostNow: now, nextTick: now, holdings: map[source.Key]*holding{}}
	n.receipts = newReceipts(cfg.Receipts)
	n.paused = cfg.Paused
	n.lentRecords = map[source.Key]*lentRecord{}
	n.restoreLent(cfg.Loans)
	n.swarm = swarm.New(swarm.Config{
		Self: cfg.Site.Self, Site: cfg.Site.Name, Rack: cfg.Site.Rack, DeadAfter: cfg.Site.DeadAfter, Host: host, Rand: cfg.Rand,
		EnsureOpen: n.EnsureOpen, Returned: n.Returned, Tell: n.Send, ReadStalled: cfg.ReadStalled,
	})
	n.swarm.Wake(now)
	n.forwards = forwards{otherHalf: map[wire.Link]wire.Link{}, callers: map[wire.Link]*forwarded{}}
	n.election = membership.NewElection(now, cfg.Site, host, cfg.Roster)
	n.reconcile()
	return n
}

// Wake sets the time for the inputs that follow.
func (n *Node) Wake(now time.Time) {
	var pause time.Duration
	n.hostNow = now
	n.now, pause = n.clock.read(now, n.nextTick)
	n.swarm.Wake(n.now)
	if pause == 0 {
		return
	}
	n.election.Woke(n.now, pause)
	n.reconcile()
	if n.coordinator != nil {
		n.coordinator.Woke(pause)
	}
}

// Flush acts on the inputs since Wake, and returns when to wake again at the latest.
func (n *Node) Flush() time.Time {
	if !n.now.Before(n.nextTick) {
		n.tick()
	}
	n.saveRoster()
	n.openQueued()
	due := n.swarm.Flush()
	n.report()
	n.election.SayGoodbye()
	n.saveReceipts()
	n.saveLent()
	if n.coordinator != nil {
		n.coordinator.Flush(n.now)
	}
	n.election.Flush()
	if soon := n.now.Add(busyTick); n.nextTick.After(soon) && n.busy() {
		n.nextTick = soon
	}
	if next := n.now.Add(n.election.Pace()); n.nextTick.After(next) { // The node may just have become a steward.
		n.nextTick = next
	}
	if due.IsZero() || due.After(n.nextTick) {
		due = n.nextTick
	}
	return n.clock.host(due)
}

// saveRoster may take several rounds, since a goodbye that is saved changes the roster again.
func (n *Node) saveRoster() {
	for roster, changed := n.election.Unsaved(); changed && n.host.Remember(roster); roster, changed = n.election.Unsaved() {
		n.Remembered(roster.Serial)
	}
}

// Remembered says that the roster of some serial number is on the disk.
func (n *Node) Remembered(serial uint64) {
	n.reporter.urgent = n.reporter.urgent || n.election.Abridged() // Its next report may be many seconds away.
	n.election.Saved(n.now, serial)
	n.reconcile()
}

func (n *Node) tick() {
	n.nextTick = n.now.Add(n.election.Pace())
	n.election.Tick(n.now)
	n.reconcile()
	if n.coordinator != nil {
		n.coordinator.Tick(n.now)
	}
	n.swarm.SetSlowBelow(n.election.SlowBelow())
	n.swarm.Tick()
	n.repeatQuestions()
	n.reviewWithheld()
	n.reviewIsolation()
	n.expireAgreements()
	n.closeIdle()
}

func (n *Node) busy() bool {
	return n.coordinator != nil || n.election.Seeking() || n.election.Probing() || n.swarm.Busy() || len(n.withheld()) > 0
}

// Receive takes a message from any link.
func (n *Node) Receive(link wire.Link, msg wire.Message) {
	bundle, bundled := msg.(*wire.Bundle)
	switch purpose := link.Purpose(); {
	case purpose == wire.ForPieces:
		n.swarm.Receive(link, msg)
	case purpose == wire.ForRemote:
		n.receiveRemote(link, msg)
	case purpose != wire.ForSite || link.Site() != n.cfg.Site.Name:
		link.Close()
	case bundled:
		for session, msg := range n.election.Unbundle(n.now, link, bundle) {
			n.receiveOnSession(session, msg)
		}
	case n.election.Receive(n.now, link, msg):
		n.reconcile()
	default:
		n.receiveOnSession(link, msg)
	}
}

// receiveOnSession takes a message that is not for the election, at either end of a session.
func (n *Node) receiveOnSession(link wire.Link, msg wire.Message) {
	if link == n.reporter.session {
		n.noteOrder(msg)
	}
	switch event, tunnelled := msg.(*wire.Tunnel); {
	case tunnelled && n.cfg.Tunnel != nil:
		n.cfg.Tunnel(n.election.Peer(link), event)
	case n.cfg.Collect != nil && n.cfg.Collect(link, msg):
	case link == n.reporter.session:
		n.receiveFromCoordinator(msg)
	case n.coordinator != nil:
		n.coordinator.Receive(n.now, link, msg)
	}
}

// Closed takes the end of any link.
func (n *Node) Closed(link wire.Link, cause wire.Cause) {
	if cause == wire.Garbled && link.Peer() != n.cfg.Site.Self {
		n.swarm.Ban(link.Peer())
	}
	switch link.Purpose() {
	case wire.ForPieces:
		n.swarm.Closed(link)
	case wire.ForRemote:
		n.closedRemote(link, cause)
	case wire.ForSite:
		n.election.Closed(n.now, link, cause)
		n.reconcile()
	}
}

// reconcile acts on what the election has just decided. It starts or stops this node's coordinator, and when a session
// with a coordinator begins, it starts the reports afresh and hands over any copy of the budget.
func (n *Node) reconcile() {
	roster := n.election.Roster()
	if n.coordinator != nil && n.coordinator.Roster() != roster {
		n.replica = n.coordinator.Resign()
		n.coordinator = nil
	}
	if n.coordinator == nil && roster != nil {
		n.coordinator = coordinator.New(n.now, coordinator.Config{
			Self: n.cfg.Site.Self, Site: n.cfg.Site.Name, Remotes: n.cfg.Remotes, WANRate: n.cfg.WANRate,
			Dialer: n.host, Rand: n.cfg.Rand, OriginRate: n.cfg.OriginRate, NoLending: n.cfg.NoLending,
			DeadAfter: n.cfg.Site.DeadAfter, GiveUpAfter: n.cfg.Site.GiveUpAfter, Carry: n.cfg.Carry,
			WallTime: func(t time.Time) time.Time { return n.clock.host(t) }, Replicated: n.keepReceipts, Founded: n.cfg.Founded,
			PlanEnded: n.cfg.PlanEnded,
		}, roster, n.replica)
	}
	if session := n.election.Session(); session != n.reporter.session || n.sessions != n.election.Sessions() {
		n.sessions = n.election.Sessions()
		n.reporter = reporter{session: session, first: true, status: n.status}
		if session != nil {
			if handover := n.replica.Handover(); handover != nil && n.coordinator == nil {
				session.Send(handover)
			}
			if n.paused != nil {
				session.Send(n.paused)
			}
			n.replica = budget.Copy{}
		}
	}
}

// receiveFromCoordinator handles a message that came on this node's session with the coordinator.
func (n *Node) receiveFromCoordinator(msg wire.Message) {
	switch msg := msg.(type) {
	case *wire.Lease:
		n.accept(*msg)
	case *wire.GiveUp:
		n.hearGiveUp(msg)
	case *wire.Revoke:
		n.revoke(msg.ID)
	case *wire.Receipt:
		n.hearReceipt(msg)
	case *wire.Introduce, *wire.Plan, *wire.Pause, *wire.Allot, *wire.Export:
		n.directSwarm(msg)
	case *wire.Prove:
		n.EnsureOpen(msg.Key)
	case *wire.Help:
		n.help(msg)
	case *wire.Locate:
		n.host.Locate(msg.Key)
	case *wire.InventoryRequest:
		n.requestInventory(msg)
	case *wire.Notice:
		n.notice(msg)
	case *wire.Reply:
		tell(n.cfg.Replied, msg)
	case *wire.CompareReply, *wire.Compare:
		if n.cfg.Compared != nil {
			n.cfg.Compared(msg)
		}
	case *wire.ReplicateBudget:
		if msg.Saved {
			n.keepPaused(msg)
			break
		}
		n.replicate(msg)
		if msg.Round != 0 {
			n.reporter.session.Send(&wire.ReplicateAck{Round: msg.Round})
		}
	case *wire.Lookup:
		if msg.Download {
			n.setBegun(msg.Question, true)
		}
		n.host.Lookup(msg)
	case *wire.Recall:
		n.host.Recall(msg.Question)
	case *wire.Refusal:
		n.host.Refused(*msg)
	case *wire.Correction:
		tell(n.cfg.Correct, msg)
	case *wire.Probe:
		n.probeHub()
	case *wire.Answer:
		n.answered(msg)
	case *wire.JobPoll:
		if n.cfg.JobWorker != nil {
			n.Send(n.cfg.JobWorker.Status(msg))
		}
	case *wire.JobStatus, *wire.Summary:
		if n.cfg.JobWorker != nil {
			n.cfg.JobWorker.Heard(msg)
		}
	case *wire.Command, *wire.CommandResult, *wire.MachineList, *wire.Holdups:
		tell(n.cfg.Operations, msg)
	}
}

// directSwarm handles what the coordinator says about trading with peers.
func (n *Node) directSwarm(msg wire.Message) {
	switch msg := msg.(type) {
	case *wire.Introduce:
		n.swarm.Meet(msg)
	case *wire.Plan:
		n.swarm.Follow(msg)
		n.reporter.urgent = n.reporter.urgent || msg.Confirm
	case *wire.Pause:
		n.swarm.Pause(msg)
	case *wire.Export:
		n.swarm.Export(msg)
	case *wire.Allot:
		n.swarm.Allot(msg)
	}
}

// tell calls a function of the Config, if that is set.
func tell[T any](listener func(T), news T) {
	if listener != nil {
		listener(news)
	}
}

// Leave tells the site that this node is shutting down. Go on driving the node until it has Left, or for LeaveWait.
func (n *Node) Leave() {
	n.lentSaved = time.Time{}
	n.saveLent()
	n.election.Leave(n.now)
	n.reconcile()
	n.reporter.urgent = true
}

// LeaveWait is how long a node that is shutting down looks for somebody to hear its goodbye. It is what a daemon
// can spare of the ten seconds in which it stops.
const LeaveWait = 7 * time.Second

// SavingGoodbye is [membership.Election.SavingGoodbye]. That time does not count toward LeaveWait.
func (n *Node) SavingGoodbye() bool { return n.election.SavingGoodbye() }

// Left reports whether a survivor has heard the node's goodbye, or there is none.
func (n *Node) Left() bool { return n.election.Left() }

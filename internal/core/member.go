// Package core is all of one node's decisions in one state machine: its place
// in the site, its reports and leases, its swarm, and the coordinator's office
// when that falls to it. A daemon and a simulation drive it in the same way:
//
//	m.Wake(now)   // then any number of inputs
//	next := m.Flush()
//
// The package does no I/O and reads no clock.
package core

import (
	"math/rand/v2"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config is a member's settings, and what it finds on its disk.
type Config struct {
	Site    membership.Config
	Remotes map[string][]wire.Addr
	WANRate int64
	// OriginRate applies to the whole site while this node coordinates.
	OriginRate int64
	Rand       *rand.Rand
	// Roster is what Host.Remember last saved.
	Roster membership.Record
	// Receipts are what Host.KeepReceipts last saved.
	Receipts map[source.Key]int64
	// Kept, if set, is given the answer to each Surplus that was sent.
	Kept func(*wire.Keep)
	// ProofReplied, if set, is given the answer to each ProofQuery that was sent.
	ProofReplied func(*wire.ProofReply)
	// Hub is the address of the hub that this node asks.
	Hub string
	// Correct, if set, is told what that hub has just said of a revision to another member.
	Correct func(*wire.Correction)
	// HelperCache is how many bytes the node will hold for others. If it is zero, the node is never a helper.
	HelperCache int64
	// NoLending keeps the node from fetching for other sites, and its whole site while it coordinates.
	NoLending bool
	// Clerk is nil for a member that takes no part in orders and surveys.
	Clerk Clerk
	// MaxOpenFiles is how many files may be open before those that other nodes ask for have to wait. Zero means no limit.
	MaxOpenFiles int
	// InventoryPage is how many stored files the member lists at a time. Zero means the default. A simulation makes it
	// small, so that a few files take as long to list as a year's.
	InventoryPage int
}

const busyTick = 100 * time.Millisecond

// Member is one node. It must be used by one goroutine.
type Member struct {
	cfg  Config
	host Host

	clock         clock
	now, nextTick time.Time // by the clock

	election *membership.Election
	office   *coordinator.Coordinator // nil unless this node coordinates
	replica  budget.Copy
	swarm    *swarm.Swarm

	holdings  map[source.Key]*holding
	open      []*holding
	queued    []*holding // to be opened for other nodes
	wanted    int        // how many holdings are wanted
	leases    []*lease
	questions []wire.Question
	reporter  reporter
	receipts  receipts
	// lentRecords has the pieces that the node has fetched for other sites.
	lentRecords map[source.Key]*lentRecord
}

// New returns a member that has begun to look for its site. Tell it what is on
// disk, with Stored, before the first Flush.
func New(now time.Time, cfg Config, host Host) *Member {
	m := &Member{cfg: cfg, host: host, now: now, nextTick: now, holdings: map[source.Key]*holding{}}
	m.receipts = newReceipts(cfg.Receipts)
	m.lentRecords = map[source.Key]*lentRecord{}
	m.swarm = swarm.New(swarm.Config{
		Site: cfg.Site.Name, DeadAfter: cfg.Site.DeadAfter, Host: host, Rand: cfg.Rand, EnsureOpen: m.EnsureOpen, Returned: m.Returned,
	})
	m.swarm.Wake(now)
	m.election = membership.NewElection(now, cfg.Site, host, cfg.Roster)
	m.reconcile()
	return m
}

// Wake sets the time for the inputs that follow.
func (m *Member) Wake(now time.Time) {
	var pause time.Duration
	m.now, pause = m.clock.read(now, m.nextTick)
	m.swarm.Wake(m.now)
	if pause == 0 {
		return
	}
	m.election.Woke(m.now, pause)
	m.reconcile()
	if m.office != nil {
		m.office.Woke(pause)
	}
}

// Flush acts on the inputs since Wake, and returns when to wake again at the latest.
func (m *Member) Flush() time.Time {
	if !m.now.Before(m.nextTick) {
		m.tick()
	}
	if roster, changed := m.election.Unsaved(); changed {
		m.host.Remember(roster)
	}
	m.openQueued()
	due := m.swarm.Flush()
	m.report()
	m.saveReceipts()
	if m.office != nil {
		m.office.Flush(m.now)
	}
	if soon := m.now.Add(busyTick); m.nextTick.After(soon) && m.busy() {
		m.nextTick = soon
	}
	if due.IsZero() || due.After(m.nextTick) {
		due = m.nextTick
	}
	return m.clock.host(due)
}

func (m *Member) tick() {
	m.nextTick = m.now.Add(m.election.Interval())
	m.election.Tick(m.now)
	m.reconcile()
	if m.office != nil {
		m.office.Tick(m.now)
	}
	m.swarm.Tick()
	m.vouchForOverdue()
	m.closeIdle()
}

func (m *Member) busy() bool {
	return m.office != nil || m.election.Seeking() || m.swarm.Busy()
}

// Receive takes a message from any link.
func (m *Member) Receive(link wire.Link, msg wire.Message) {
	switch purpose := link.Purpose(); {
	case purpose == wire.ForPieces:
		m.swarm.Receive(link, msg)
	case purpose == wire.ForRemote && m.office != nil:
		m.office.ReceiveRemote(m.now, link, msg)
	case purpose == wire.ForRemote:
		link.Send(m.election.Info())
		link.Close()
	case purpose != wire.ForSite || link.Site() != m.cfg.Site.Name:
		link.Close()
	case m.election.Receive(m.now, link, msg):
		m.reconcile()
	case link == m.reporter.session:
		m.obey(msg)
	case m.office != nil:
		m.office.Receive(m.now, link, msg)
	}
}

// Closed takes the end of any link.
func (m *Member) Closed(link wire.Link, cause wire.Cause) {
	if cause == wire.Garbled && link.Peer() != m.cfg.Site.Self {
		m.swarm.Ban(link.Peer())
	}
	switch link.Purpose() {
	case wire.ForPieces:
		m.swarm.Closed(link)
	case wire.ForRemote:
		if m.office != nil {
			m.office.ClosedRemote(link, cause)
		}
	case wire.ForSite:
		m.election.Closed(m.now, link, cause)
		m.reconcile()
	}
}

// reconcile follows up whatever the election has just decided.
func (m *Member) reconcile() {
	roster := m.election.Roster()
	if m.office != nil && m.office.Roster() != roster {
		m.replica = m.office.Resign()
		m.office = nil
	}
	if m.office == nil && roster != nil {
		m.office = coordinator.New(m.now, coordinator.Config{
			Self: m.cfg.Site.Self, Site: m.cfg.Site.Name, Remotes: m.cfg.Remotes, WANRate: m.cfg.WANRate,
			Dialer: m.host, Rand: m.cfg.Rand, OriginRate: m.cfg.OriginRate, NoLending: m.cfg.NoLending,
			DeadAfter: m.cfg.Site.DeadAfter,
			WallTime:  func(t time.Time) time.Time { return m.clock.host(t) },
		}, roster, m.replica)
	}
	if session := m.election.Session(); session != m.reporter.session {
		m.reporter = reporter{session: session, first: true}
		if session != nil {
			if handover := m.replica.Handover(); handover != nil && m.office == nil {
				if !m.election.CoordinatorIndexes() {
					handover = m.replica.ForEarlierRelease(handover)
				}
				session.Send(handover)
			}
			m.replica = budget.Copy{}
		}
	}
}

// obey takes a message from the coordinator.
func (m *Member) obey(msg wire.Message) {
	switch msg := msg.(type) {
	case *wire.Lease:
		m.accept(*msg)
	case *wire.Revoke:
		m.revoke(msg.ID)
	case *wire.Introduce:
		m.swarm.Meet(msg)
	case *wire.Prove:
		m.EnsureOpen(msg.Key)
	case *wire.Help:
		m.help(msg)
	case *wire.Locate:
		m.host.Locate(msg.Key)
	case *wire.InventoryRequest:
		m.requestInventory(msg)
	case *wire.Notice:
		m.notice(msg)
	case *wire.Keep:
		if m.cfg.Kept != nil {
			m.cfg.Kept(msg)
		}
	case *wire.ProofReply:
		if m.cfg.ProofReplied != nil {
			m.cfg.ProofReplied(msg)
		}
	case *wire.ReplicateBudget:
		if m.replica.Update(msg); msg.Round != 0 {
			m.reporter.session.Send(&wire.ReplicateAck{Round: msg.Round})
		}
	case *wire.Lookup:
		m.host.Lookup(msg)
	case *wire.Recall:
		m.host.Recall(msg.Question)
	case *wire.Correction:
		if m.cfg.Correct != nil {
			m.cfg.Correct(msg)
		}
	case *wire.Probe:
		m.host.Probe()
	case *wire.Answer:
		m.answered(msg)
	case *wire.JobPoll:
		if m.cfg.Clerk != nil {
			m.Send(m.cfg.Clerk.Card(msg))
		}
	case *wire.JobStatus, *wire.Summary:
		if m.cfg.Clerk != nil {
			m.cfg.Clerk.Heard(msg)
		}
	}
}

// Leave hands back the node's leases and its place in the site. It is the last input.
func (m *Member) Leave() { m.election.Leave(m.now) }

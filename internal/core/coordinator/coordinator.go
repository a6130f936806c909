// Package coordinator is the role that one elected node plays in each site. It learns from the members' reports who has
// and wants which files (report.go), and from that it decides who fetches which pieces from the origin. It carries no
// pieces itself.
//
// [Coordinator] passes each input to the part that it concerns (coordinator.go). The larger parts are packages:
//
//   - availability tracks who has and wants what;
//   - lease chooses the fetchers, within what budget allows a file to cost and what uplink says a link can carry;
//   - plan arranges the askers of a warm release in trees, and share decides which release goes first on the site's links;
//   - lookup asks the origin once for the whole site which files a name stands for;
//   - compare shares the checks that a repository really has a private file;
//   - federation polls the other sites, whose polls are answered in remote.go;
//   - jobs runs prefetch orders, and collects the status of the site.
//
// This package introduces peers to each other (mesh.go), has stored files hashed again (prover.go), says who must keep
// a file (keeper.go), compares the copies of files that have no digest (identifier.go), tells the site what
// paused members hold (paused.go), keeps each member's status (status.go), probes the hub (hub.go),
// and answers the members' calls (calls.go).
//
// A new coordinator rebuilds most of this from reports. The budget cannot be rebuilt, so it is copied to the next
// members in the line of succession before any lease is sent (replicate.go). Package membership elects the coordinator,
// and replaces one that has died or frozen.
//
// The package does no I/O and reads no clock.
package coordinator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/budget"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/compare"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/lookup"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/plan"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/share"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/core/rows"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// warnBlockedAfter is how long a new coordinator may be unable to grant leases before it warns of that.
const warnBlockedAfter = 3 * time.Second

// Config is what a coordinator needs beyond its roster.
type Config struct {
	Self    wire.Addr
	Site    string
	Remotes map[string][]wire.Addr
	// OriginRate and WANRate are as in lease.Config.
	OriginRate, WANRate int64
	// NoLending, DeadAfter and GiveUpAfter are as in lease.Config.
	NoLending              bool
	DeadAfter, GiveUpAfter time.Duration

	// Founded and Carry are as in core.Config.
	Founded func() bool
	Carry   func(session wire.Link, m wire.Message)

	// Replicated, if set, is given each update of the budget once the replicas have been sent it.
	Replicated func(*wire.ReplicateBudget)

	// PlanEnded is as in core.Config.
	PlanEnded func(plan.Ending)

	Dialer wire.Dialer
	Rand   *rand.Rand
	// WallTime, if set, converts the coordinator's time to the time of day.
	WallTime func(time.Time) time.Time
}

// Coordinator exists from when its node is elected until it steps down. It passes each input to the part that it
// concerns, and itself decides only when to plan leases and when to send them.
type Coordinator struct {
	cfg     Config
	began   time.Time
	slept   time.Duration // in all the pauses since then
	roster  *membership.Roster
	tracker *availability.Tracker
	sites   federation.Sites
	hub     uplink.Contact

	table       *lease.Table
	coverage    *membership.Coverage
	replicas    replicas
	paused      pauseRecord
	mesh        mesh
	planner     *plan.Planner
	sharer      *share.Sharer
	prover      prover
	finder      holderFinder
	seating     rows.Seating
	distant     distantFiles
	searches    []*distantFile // those that have askers
	lookups     *lookup.Broker
	comparisons compare.Table
	downloads   []download
	board       *jobs.Board
	statuses    statuses
	alarms      []string // warnings about files whose copies have different identifiers
	// checkpoints are waiting for the replicas, oldest first.
	checkpoints []checkpoint
	// slowBelow is the last coordinator's threshold for a slow uplink, or zero.
	slowBelow int64

	now     time.Time // of the input being handled
	planned time.Time // of the last round of planning
	urgent  bool      // something has happened that should not wait for a tick
}

// New starts a coordinator. Inherited is this node's copy of the last coordinator's budget, and may be empty.
func New(now time.Time, cfg Config, roster *membership.Roster, inherited budget.Copy) *Coordinator {
	c := &Coordinator{
		cfg: cfg, began: now, now: now, roster: roster, tracker: availability.New(),
		sites: federation.New(cfg.Dialer, cfg.Remotes), coverage: roster.Coverage(), slowBelow: roster.SlowBelow,
	}
	roster.HoldsAlone = c.tracker.HoldsAlone
	c.replicas = replicas{self: cfg.Self, roster: roster, tracker: c.tracker}
	c.table = lease.New(lease.Config{
		Site: cfg.Site, Tracker: c.tracker, Sites: c.sites, OriginRate: cfg.OriginRate, WANRate: cfg.WANRate,
		NoLending: cfg.NoLending, DeadAfter: cfg.DeadAfter, GiveUpAfter: cfg.GiveUpAfter,
		Hub: &c.hub, Rand: cfg.Rand, Send: c.send,
	})
	if handover := inherited.Handover(); handover != nil {
		c.inherit(handover)
	}
	c.paused.kept = map[wire.Link]*wire.ReplicateBudget{}
	c.statuses.byMember = map[wire.Addr]wire.MemberStatus{}
	c.mesh = mesh{rand: cfg.Rand, send: c.send, began: now}
	c.planner = plan.New(c.send, cfg.PlanEnded)
	c.sharer = share.New(c.send, c.planner.Running)
	c.planner.MayUse = c.sharer.MayPlan
	c.prover = prover{send: c.send, asked: map[proveRequest]time.Time{}}
	c.lookups = lookup.New(lookupSite{c}, &c.hub)
	c.lookups.SetRegrouping(c.regrouping(now))
	c.board = newBoard(c)
	return c
}

// inherit takes a copy of the budget that some member kept as a replica.
func (c *Coordinator) inherit(replica *wire.ReplicateBudget) {
	if !c.coverage.Inherit(c.now, replica, c.table.Book()) {
		return
	}
	c.tracker.Inherit(replica, func(addr wire.Addr) bool { return c.roster.Member(addr) != nil })
	c.tracker.Credit(replica, c.members())
	c.table.Shun(c.now, replica.Shunned...)
	for m := range c.roster.All() {
		c.settleInheritedLeases(m)
	}
}

// settleInheritedLeases lets a member's own word replace an earlier coordinator's leases to it, if that can be relied on.
func (c *Coordinator) settleInheritedLeases(m *membership.Entry) {
	if c.coverage.Accounts(m) {
		c.table.Book().Accounted(wire.Tag(c.tracker.Member(m.Addr).Rank))
	}
}

func (c *Coordinator) members() (addrs []wire.Addr) {
	for m := range c.roster.All() {
		addrs = append(addrs, m.Addr)
	}
	return addrs
}

// Reconfigure gives the other sites new seeds, and the links new rates.
func (c *Coordinator) Reconfigure(remotes map[string][]wire.Addr, originRate, wanRate int64) {
	c.sites.SetSeeds(remotes)
	c.table.SetRates(originRate, wanRate)
}

// Roster returns the roster that this coordinator leads.
func (c *Coordinator) Roster() *membership.Roster { return c.roster }

// Resign closes the links to other sites. It returns the budget, to be handed to the next coordinator.
func (c *Coordinator) Resign() budget.Copy {
	c.sites.Close()
	return c.replicas.sent
}

// send sends a message to a member, if it has a session.
func (c *Coordinator) send(to wire.Addr, m wire.Message) {
	if member := c.roster.Member(to); member != nil && member.Link != nil {
		member.Link.Send(m)
	}
}

// Receive takes a message from a member's session.
func (c *Coordinator) Receive(now time.Time, link wire.Link, m wire.Message) {
	c.now = now
	if call, ok := m.(*wire.Call); ok {
		c.serve(link, call)
		return
	}
	from := c.roster.Sender(link)
	if from == nil {
		return
	}
	if from.Leaving() {
		c.receiveFromLeaver(from, m)
		return
	}
	switch m := m.(type) {
	case *wire.Report:
		c.report(from, m)
	case *wire.ReplicateBudget:
		if !m.Saved {
			c.inherit(m)
		} else {
			c.creditSaved(link, m, from.Edition())
		}
	case *wire.ReplicateAck:
		c.replicas.confirm(now, link, m.Round)
	case *wire.PlanFailing:
		c.planner.Failing(now, c.tracker.Member(from.Addr), m)
	case *wire.Goodbye:
		c.goodbye(from)
	case *wire.GiveUp:
		c.giveUp(link, m)
	case *wire.UsesHub:
		c.usesHub(from.Addr, m)
	case *wire.Source:
		c.table.Located(now, c.tracker.Member(from.Addr), m)
		c.urgent = true
	case *wire.LookupProgress:
		if m.Download {
			c.askToDownload(now, download{from.Addr, m.Question, m.Waited})
		} else {
			c.lookups.Progressed(now, from.Addr, m.Question)
		}
	case *wire.Lookup:
		c.lookups.Ask(now, from.Addr, m)
	case *wire.Compare:
		if reply := c.comparisons.Receive(now, m, c.routeOf(now, from.Addr, m)); reply != nil {
			link.Send(reply)
		}
		c.answerDownloads(now)
	case *wire.Withdraw:
		c.lookups.Withdraw(from.Addr, m.Question)
	case *wire.Answer:
		c.lookups.Answered(now, from.Addr, m)
	case *wire.Memory:
		c.lookups.Remembered(now, from.Addr, m)
	case *wire.Probe:
		c.hub.Reached(now, from.Addr)
	case *wire.JobReport:
		c.board.ReceiveStatus(from.Addr, m)
	case *wire.CommandResult:
		c.board.Result(from.Addr, m)
	case *wire.Order, *wire.Survey, *wire.MachineQuery, *wire.Command:
		c.board.Receive(now, link, m)
	}
}

// Tick does the periodic work, and makes the next Flush plan leases.
func (c *Coordinator) Tick(now time.Time) {
	c.now = now
	c.urgent = true
	c.reviewPaused(now)
	c.probe(now)
	for _, m := range c.table.Watched() {
		c.roster.Watch(now, m.Addr)
	}
	c.lookups.SetRegrouping(c.regrouping(now))
	c.answerDownloads(now)
	c.reviewSearches()
	c.lookups.Tick(now)
	c.board.Tick(now)
	c.tracker.RequestPages(c.send)
	c.mesh.reviewExports(now, c.roster.Interval(), c.tracker.Wanted(), c.planner.Running)
	c.sharer.Review(now, c.tracker.Wanted())
	if c.mesh.sample(now, c.tracker.Wanted()) {
		c.prover.expire(now)
		c.table.Book().ReviewStored()
	}
	c.replicas.skipUnresponsive(now, c.awaitedRound() != 0)
	c.roster.Warnings = slices.Concat(c.sites.Warnings(), c.table.Warnings(now), c.lookups.Warnings(now), c.alarms)
	if blocked := c.roster.Blocked(now); blocked != "" && now.Sub(c.began) > warnBlockedAfter {
		c.roster.Warnings = append(c.roster.Warnings, blocked)
	}
}

// Woke says that the process was paused, and its clock with it.
func (c *Coordinator) Woke(pause time.Duration) {
	c.slept += pause
	c.lookups.Woke(pause)
}

// Flush acts on the inputs since the last call.
func (c *Coordinator) Flush(now time.Time) {
	c.now = now
	c.applyRosterChanges()
	if c.urgent {
		c.urgent, c.planned = false, now
		c.plan(now)
		c.planner.Review(now)
	}
	c.planner.Flush(now)
	c.tracker.SendRequests(c.send)
	c.dispatch(now)
	c.answerCheckpoints()
}

// dispatch sends the leases that the next coordinator is sure to allow for, even if this one has been cut off and does
// not know it yet: a quorum has acknowledged their term, and every replica has recorded them.
func (c *Coordinator) dispatch(now time.Time) {
	first, _ := c.table.Drafts()
	if first == 0 || !c.coverage.TermAcknowledged() {
		return
	}
	c.table.UnheardFetchers(now, func(m *availability.Member) { c.roster.Prompt(now, m.Addr) })
	if round := c.replicas.confirmed(); first <= round && c.roster.Blocked(now) == "" {
		c.table.Dispatch(now, round)
	}
}

// plan drafts a round of leases, and sends the replicas the budget that includes them. The leases themselves are sent
// later, by dispatch.
func (c *Coordinator) plan(now time.Time) {
	successors := c.replicas.candidates()
	if c.replicas.dismiss(successors, c.table.NewRound) {
		c.coverage.ReplicaLost()
	}
	c.coverage.Review(now, c.table.Book())
	c.table.Book().SetReturning(c.roster.Returning(now))
	situation := lease.Situation{Blocked: c.roster.Blocked(now), Succession: []wire.Addr{c.cfg.Self}, ListingShared: c.lookups.Shared()}
	situation.ReportInterval = c.roster.Interval()
	for _, m := range successors {
		situation.Succession = append(situation.Succession, m.Addr)
	}
	situation.Stranded = situation.Blocked != "" && !c.roster.Majority() && now.Sub(c.began) > warnBlockedAfter
	situation.BudgetUnknown = situation.Blocked == "" && !c.coverage.Current()
	situation.Awaiting = c.coverage.Awaited() > 0
	if situation.Awaiting {
		situation.Unheard = c.roster.Unheard()
	}
	present, all := c.roster.Size()
	situation.AllPresent = present == all
	c.tracker.Review(now, availability.Situation{ForeignTerm: c.coverage.ForeignTerm(), Awaiting: situation.Awaiting})
	for _, f := range c.tracker.Wanted() {
		c.prover.ask(now, f)
	}
	c.sites.Poll(now, c.table.Plan(now, situation))
	c.roster.Intake = c.table.Intake(now)
	c.roster.SlowBelow = c.table.SlowBelow(c.roster.MedianUplink())
	if c.table.Throughput() == 0 { // Weak uploaders would pass for good ones until the origin had been measured again.
		c.roster.SlowBelow = max(c.roster.SlowBelow, c.slowBelow)
	}

	update := &wire.ReplicateBudget{
		Term: c.coverage.Covered(), Accounts: c.table.Changed(), Stored: c.tracker.StoredChanges(), Round: c.awaitedRound(),
		Lent: c.table.Book().NewLoans(), Shunned: c.table.Shunned(now),
	}
	c.sendReceipts(update)
	c.replicas.update(now, successors, update)
	if c.cfg.Replicated != nil {
		c.cfg.Replicated(update)
	}
}

// Spent returns how much of a file's slack the replicas have been told is spent.
func (c *Coordinator) Spent(key source.Key) int64 { return c.replicas.sent.Spent(key) }

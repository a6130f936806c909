// Package names keeps one table, of published names, agreed among the machines of a site.
//
// Every machine has a copy, in memory and on disk. Up to five are also voters, and order the changes with etcd's Raft.
// Every member follows the site's coordinator, which follows the voters' leader, so a change reaches all in two hops.
//
// Raft trusts its disks, and a machine here may start with an old, copied or empty one. So Raft runs in memory only, and
// each start of a daemon is a new ID in it, which the leader adds once it has caught up. Disks get committed entries, and
// an entry is durable once most voters have saved it. Only then does it enter any table, or is its sender answered.
//
// When most voters' daemons have ended, as in a power cut, their group is over. The coordinator then hears from every
// voter, joins their tables, and starts a new group, the next epoch. A durable entry is on most of their disks, so a
// minority of bad ones loses nothing. Since those voters may be of an earlier time, it also hears the site's other lasting
// disks. The first epoch starts in the same way, and keeps names only if the operator has founded the site.
//
//	copy.go      this machine's table, and saving it
//	full.go      saving only what is needed, on a full disk
//	feed.go      following, and being followed
//	requests.go  commands and reads, on their way to the leader and back
//	group.go     driving Raft
//	leader.go    deciding commands, and answering once they are durable
//	voters.go    choosing and changing the voters
//	register.go  the site's lasting disks
//	strays.go    those of them that seem to have gone for good
//	convene.go   starting an epoch
//	doubt.go     whom that waits for
//	links.go     the machines that this one talks to
//
// The package does no I/O and reads no clock.
package names

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Config is a machine's settings.
type Config struct {
	Self       wire.Addr
	Site, Rack string
	Spot       bool
	// BootstrapExpect is the fewest machines with which the site may start.
	BootstrapExpect int
}

// Site is what the membership knows. All after Size matter only on the coordinator.
type Site struct {
	// Coordinator is unset while there is none.
	Coordinator wire.Addr
	Seeds       []wire.Addr
	// Size is about how many machines the site has.
	Size int
	// Members are the machines that the coordinator hears, itself included.
	Members []wire.Addr
	// Majority is set if they are most of the site, without counting out any machine that was merely silent.
	Majority bool
	// Missing are the other members, and the machines that have left with kept files. Outdated answer with an earlier protocol.
	Missing, Outdated []wire.Addr
	// Retired are the members, heard or not, that are drained and keep nothing.
	Retired []wire.Addr
	// Departed is how many more lasting machines the site has had than it has now, apart from those that were drained or given up.
	Departed int
	// Divided is set if so many have vanished without a goodbye that they may be going on as a site of their own.
	Divided bool
}

// Host does a replica's I/O. No method may block, or call the replica.
type Host interface {
	wire.Dialer
	// Save starts a write, which ends in a call of [Replica.Saved]. There is one at a time.
	Save(Write)
	// Answered ends a request.
	Answered(id uint64, answer []byte)
}

// Status describes the site's voters, as far as this machine knows.
type Status struct {
	Leader wire.Addr
	Voters []wire.Addr
	// Trouble says why there is no leader, and what to do. It is empty while that is only an election.
	Trouble string
	// Founded is that of this machine's epoch.
	Founded bool
	// Lasting is set if the site has a machine that is not marked as spot, even if none is running.
	Lasting bool
	// Divided is as in Site.
	Divided bool
	// LostSeeds, on a coordinator, are enough to be keeping orders as a new site.
	LostSeeds []wire.Addr
	// Full is set on a coordinator whose voters have room only for a few more changes.
	Full bool
	// Failing are the voters that cannot save, on a coordinator.
	Failing []wire.Addr
	// Strays, on a coordinator, names the disks that seem to have gone for good, and that a restart of the site would wait for.
	Strays []string
}

// Replica is one machine's part in keeping the table. Its owner calls Flush after any other calls, and lets none overlap.
type Replica struct {
	cfg    Config
	host   Host
	random *rand.Rand
	self   wire.Incarnation
	site   Site
	now    ticks
	// absentSeeds are those that a coordinator does not hear. If they are most, absentDisks are those of the register.
	absentSeeds, absentDisks []wire.Addr
	// awaitedTables then counts the members whose tables it has yet to get.
	awaitedTables int
	// lastCoordinator is the last that was set.
	lastCoordinator wire.Addr
	// active is set once names are known to be in use. Until then the replica sends nothing.
	active   bool
	retiring bool
	// knewLeader is [wire.Standing.Led].
	knewLeader bool
	// resumed is set if the disk knew of voters at the start.
	resumed bool
	// retiredAt is when retiring was set, and courtedAt when a leader last asked for this machine's standing.
	retiredAt, courtedAt ticks
	// candidates are the machines that a coordinator put forward as voters, at nominatedAt.
	candidates  []wire.Addr
	nominatedAt ticks
	// promised is the epoch before which this run takes part in none.
	promised   wire.Epoch
	promisedAt ticks

	links
	tableCopy
	feed
	requests map[uint64]*request
	group    *group    // nil unless this run has been a voter in the epoch of its table
	convener *convener // nil unless this machine coordinates
	sites    otherSites
}

// New returns a replica whose table, which must be empty, has what the disk had. Random must differ at each start.
func New(cfg Config, table Table, stored Stored, host Host, random *rand.Rand) *Replica {
	r := &Replica{cfg: cfg, host: host, random: random, links: newLinks(), requests: map[uint64]*request{}, courtedAt: -freshTime}
	r.load(table, stored)
	r.self = wire.Incarnation{Addr: cfg.Self, Run: r.draw(), Disk: r.disk}
	r.serial = r.draw()
	r.resumed = r.position.Index > 0
	r.active = r.resumed || len(r.journal) > 0
	return r
}

// draw returns a number that is no other's, and is a valid ID in Raft.
func (r *Replica) draw() uint64 { return r.random.Uint64()>>3 | 1 }

// Use says that names are in use.
func (r *Replica) Use() {
	if !r.active {
		r.active = true
		r.noteAbsent()
	}
}

// Active reports whether names are known to be in use.
func (r *Replica) Active() bool { return r.active }

// Rejoining reports whether this daemon has only just restarted, and has yet to hear a leader. If another restarted now, the site might
// have to wait for its whole register. It ends in any case, since a site that waits for its voters must still be able to restart.
func (r *Replica) Rejoining() bool { return r.resumed && !r.knewLeader && r.now < rejoinTime }

// SetRetiring says whether the machine is stopping or drained, so that another should have its vote.
func (r *Replica) SetRetiring(retiring bool) {
	if retiring && !r.retiring {
		r.retiredAt = r.now
	}
	r.retiring = retiring
}

// Paused says that the process has not run for some time, while the replica was not idle. After a long pause the operator may
// have given the machine up, and voters that wake together must not answer for the site. So it goes on as a new run.
func (r *Replica) Paused(d time.Duration) {
	if ticks(d/TickTime) >= longPause {
		r.runAnew()
	}
}

// runAnew does to this machine's vote what a restart would.
func (r *Replica) runAnew() {
	r.leaveGroup()
	r.self.Run, r.promised = r.draw(), wire.Epoch{}
	for _, q := range r.requests {
		again := *q.message
		again.From, q.message = r.self, &again
	}
}

// Observe takes the membership's view. The replica keeps its lists.
func (r *Replica) Observe(site Site) {
	if site.Coordinator != r.site.Coordinator {
		r.loseUpstream() // If it is the same one again, its link must show that it still works.
		r.convener = nil
		if site.Coordinator == r.cfg.Self {
			r.convener = &convener{ledAt: r.now, savedAt: r.now}
		}
	}
	if site.Coordinator.IsValid() && site.Coordinator != r.lastCoordinator {
		r.hangUp(r.lastCoordinator)
		r.lastCoordinator = site.Coordinator
	}
	r.site = site
	r.noteAbsent()
}

// Tick lets TickTime pass.
func (r *Replica) Tick() {
	if !r.active {
		return
	}
	r.now++
	r.tendLinks()
	r.repeatRequests(retryTime)
	if leader, _ := r.outlook(); leader.IsValid() && r.promised.Compare(r.position.Epoch) > 0 && r.now-r.promisedAt > lostTime {
		r.runAnew() // The promised epoch has not come, and this run can never vote in the one that goes on.
	}
	if r.group != nil {
		r.tickGroup()
	}
	if r.convener != nil {
		r.tickConvener()
	}
}

// Idle reports whether Tick may be left out until something else happens.
func (r *Replica) Idle() bool {
	following := r.convener == nil && r.upstream.answered && len(r.used) == 1
	bystander := !r.votes() && !r.leader().IsValid() && !r.courted() && r.promised.Compare(r.position.Epoch) <= 0
	return !r.active || !r.Rejoining() && following && bystander && r.failure == nil && !r.full && len(r.requests) == 0
}

// Receive takes a message from a ForTable link.
func (r *Replica) Receive(link wire.Link, m wire.Message) {
	if link.Site() != r.cfg.Site || !link.Peer().IsValid() {
		link.Close()
		return
	}
	r.Use()
	from := r.heardOn(link)
	switch m := m.(type) {
	case *wire.TablePing:
		r.pinged(from, m)
	case *wire.TableFollow:
		r.followed(from, m)
	case *wire.TableRows:
		r.takeRows(m)
	case *wire.TableRaft:
		r.step(from, m)
	case *wire.TableRequest:
		r.route(from.addr, m)
	case *wire.TableAnswer:
		r.answered(m)
	}
}

// Flush does what the calls since the last one have made due.
func (r *Replica) Flush() {
	if !r.active {
		return
	}
	if r.votes() {
		r.join()
	}
	if r.group != nil {
		r.advanceGroup()
	}
	r.refreshNews()
	r.save()
	r.follow()
	r.serveFollowers()
	r.finishRequests()
}

// Status describes the site's voters.
func (r *Replica) Status() Status {
	leader, trouble := r.outlook()
	status := Status{
		Leader: leader, Trouble: trouble, Voters: addrs(r.position.Voters),
		Founded: r.position.Epoch.Founded(), Lasting: r.register.hasLasting(), Divided: r.site.Divided, Full: r.mostVotersAreFull(),
		Failing: r.votersThat(func(s wire.Standing) bool { return s.Failing }), LostSeeds: r.lostSeeds(),
	}
	if r.convener != nil {
		status.Strays = r.convener.strays
	}
	slices.SortFunc(status.Voters, wire.Addr.Compare)
	return status
}

// outlook returns the leader, or else why there is none.
func (r *Replica) outlook() (leader wire.Addr, trouble string) {
	switch {
	case r.convener != nil && r.led() && !r.convener.overruled:
		return r.upstreamLeader(), ""
	case r.convener != nil && r.now-r.convener.ledAt > troubleTime:
		return wire.Addr{}, r.convener.trouble
	case r.convener != nil:
		return wire.Addr{}, ""
	case r.upstream.answered:
		return r.upstream.leader, r.upstream.trouble
	case r.now-r.upstream.lostAt > troubleTime:
		return wire.Addr{}, "this machine is not in touch with its site's coordinator; run `kettle doctor` on it"
	}
	return wire.Addr{}, ""
}

// standing returns what this machine says of itself.
func (r *Replica) standing() wire.Standing {
	s := wire.Standing{
		Self: r.self, Rack: r.cfg.Rack, Spot: r.cfg.Spot, Retiring: r.retiring, Failing: r.failing(),
		Position: r.committed(), Promised: r.promised, Floor: r.onDisk.Floor, Leader: r.leader(),
		Provenance: r.provenance, Led: r.knewLeader, Stayed: r.stayed, Inherited: r.inherited, Full: r.full, Restored: r.restored,
	}
	s.Withheld = s.Position.After(r.position)
	if r.owner != r.cfg.Self {
		s.Was = r.owner
	}
	if r.onDisk.Position.Epoch == s.Position.Epoch {
		s.Saved = r.onDisk.Position.Index
	}
	if s.Leader.IsValid() {
		s.Term = r.group.node.BasicStatus().GetTerm()
	}
	return s
}

// ping sends this machine's standing, with whatever else the message has.
func (r *Replica) ping(to wire.Addr, m wire.TablePing) {
	if to == r.cfg.Self {
		return
	}
	r.pingPeer(r.peer(to), m)
}

func (r *Replica) pingPeer(to *peer, m wire.TablePing) {
	m.Standing, m.Unfollowed = r.standing(), to.follow == nil
	if r.send(to, &m) && m.Ask {
		to.expect(r.now)
	}
}

func (r *Replica) pinged(from *peer, m *wire.TablePing) {
	r.noteStanding(from, m.Standing)
	if from.addr == r.site.Coordinator {
		r.promise(m.Promise)
	}
	if m.Unfollowed && from.addr == r.upstream.addr {
		r.upstream.serial = 0
	}
	if m.Nominates {
		r.candidates, r.nominatedAt = m.Candidates, r.now
	}
	if m.Standing.Leader == from.addr {
		r.courtedAt = r.now
	}
	if m.Ask {
		r.pingPeer(from, wire.TablePing{})
	}
}

func (r *Replica) noteStanding(from *peer, s wire.Standing) {
	from.standing, from.heardAt = s, r.now
	if r.leads() && r.group.lead.roll != nil {
		r.group.lead.roll[from.addr] = true
	}
	if r.convener != nil {
		r.convener.noteLeader(s, r.now)
		r.convener.heirs = r.convener.heirs || s.Inherited
	}
}

// fresh returns what the machine at an address has just said of itself. Anyone on the path can forward a connection, so
// an answer from another address does not count.
func (r *Replica) fresh(addr wire.Addr) (wire.Standing, bool) {
	if addr == r.cfg.Self {
		return r.standing(), true
	}
	p := r.peers[addr]
	if p == nil || p.standing.Self.Addr != addr || r.now-p.heardAt > freshTime {
		return wire.Standing{}, false
	}
	return p.standing, true
}

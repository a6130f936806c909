// Package names keeps one table, of published names and standing orders, agreed among the machines of a site.
//
// Every machine has a copy, in memory and on disk, and follows the site's coordinator. The coordinator is also the leader: it decides
// each command, and confirms the outcome once enough voters have saved it. The voters are the machines on the register.
// No disk is trusted by itself, since it may be old, copied or empty. docs/reference/voters.md has the rule, and package quorum its numbers.
//
//	copy.go      this machine's table and promises, and saving them
//	feed.go      following, and being followed
//	requests.go  this machine's commands and reads
//	links.go     the machines that this one talks to
//	gather.go    the coordinator's calls to its members, and fetching what they have
//	leader.go    taking office, rounds and proposals
//	queue.go     the requests that wait at the leader
//	tally.go     counting voters, and saying who is missing
//	register.go  choosing the voters
//	ready.go     when a machine that has started is ready for the next to stop
//	founding.go  `kettle init`, `kettle recover`, and the first start after a conversion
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
	Self wire.Voter
	Site string
	// GiveUpAfter is how long a voter may be absent before it leaves the register with no successor. Zero means for ever.
	GiveUpAfter time.Duration
}

// Site is what the membership knows. All after Size matter only on the coordinator.
type Site struct {
	// Coordinator is unset while there is none.
	Coordinator wire.Addr
	// Size is about how many machines the site has.
	Size int
	// Members are the machines that the coordinator hears, itself included.
	Members []wire.Addr
	// Majority is set if they are most of the site, without counting out any machine that was merely silent.
	Majority bool
	// Seeds are the addresses at which the operator expects machines of the site.
	Seeds []wire.Addr
	// Outdated are the machines that answer with an earlier protocol.
	Outdated []wire.Addr
	// Barred are the machines that count as lost at once. Their answers count for nothing, and they leave the register.
	Barred []wire.MachineID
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
	// Leader is the coordinator, while enough voters answer for a read.
	Leader wire.Addr
	Voters []wire.Addr
	// Trouble says why there is no leader, or why it can confirm no change, and what to do. It is empty during an ordinary takeover.
	Trouble string
	// Founded is set if the site descends from `kettle init`, or an earlier release kept names or orders in it.
	Founded bool
	// Founding changes with each `kettle init` and `kettle recover` that takes effect.
	Founding uint64
	// Lasting is set if the site has a voter that is not marked as spot, even if none is running.
	Lasting bool
	// Full is set on a coordinator whose voters have room only for a few more changes.
	Full bool
	// Failing are the voters that cannot save, on a coordinator.
	Failing []wire.Addr
}

// Replica is one machine's part in keeping the table. Its owner calls Flush after any other calls, and lets none overlap.
type Replica struct {
	cfg    Config
	host   Host
	random *rand.Rand
	run    uint64
	site   Site
	now    ticks
	// lastCoordinator is the last that was set.
	lastCoordinator wire.Addr
	// active is set once names are known to be in use. Until then the replica sends nothing.
	active  bool
	drained bool

	readiness
	links
	tableCopy
	feed
	requests map[uint64]*request
	// Both are nil unless this machine coordinates. The coordinator lasts as long as that role, and the leader for one term at most.
	coordinator *coordinator
	leader      *leader
}

// New returns a replica whose table, which must be empty, has what the disk had. Random must differ at each start.
func New(cfg Config, table Table, stored Stored, host Host, random *rand.Rand) *Replica {
	r := &Replica{cfg: cfg, host: host, random: random, links: newLinks(), requests: map[uint64]*request{}}
	r.run, r.serial = r.draw(), r.draw()
	r.load(table, stored)
	r.readiness = readiness{rejoining: true, beganEmpty: !r.enrolled}
	r.active = r.founded() || len(r.journal) > 0
	return r
}

// draw returns a number that is not zero, and that no other machine draws.
func (r *Replica) draw() uint64 { return r.random.Uint64()>>3 | 1 }

// Use says that names are in use.
func (r *Replica) Use() { r.active = true }

// SetDrained says whether the machine is being retired, so that it should leave the register.
func (r *Replica) SetDrained(drained bool) { r.drained = drained }

// Observe takes the membership's view. The replica keeps its lists.
func (r *Replica) Observe(site Site) {
	if site.Coordinator != r.site.Coordinator {
		r.loseUpstream() // If it is the same one again, its link must show that it still works.
		r.coordinator, r.leader = nil, nil
		if site.Coordinator.IsValid() && site.Coordinator == r.cfg.Self.Addr {
			r.coordinator, r.leader = newCoordinator(r), newLeader()
		}
	}
	if site.Coordinator.IsValid() && site.Coordinator != r.lastCoordinator {
		r.hangUp(r.lastCoordinator)
		r.lastCoordinator = site.Coordinator
	}
	r.site = site
}

// Tick lets TickTime pass.
func (r *Replica) Tick() {
	if r.age++; !r.active {
		return
	}
	r.now++
	r.tendLinks()
	r.repeatRequests(retryTime)
	if r.coordinator != nil {
		r.tickCoordinator()
	}
}

// Idle reports whether Tick may be left out until something else happens.
func (r *Replica) Idle() bool {
	following := r.coordinator == nil && r.upstream.answered && len(r.used) == 1
	saved := r.writing == nil && r.failure == nil && !r.full
	return !r.Rejoining() && (!r.active || following && saved && len(r.requests) == 0)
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
	case *wire.TableCall:
		r.called(from)
	case *wire.TableFollow:
		r.followed(from, m)
	case *wire.TableRows:
		r.takeRows(m)
	case *wire.TableRequest:
		r.requested(from.addr, m)
	case *wire.TableAnswer:
		r.answered(m)
	}
}

// Flush does what the calls since the last one have made due.
func (r *Replica) Flush() {
	if !r.active {
		return
	}
	if r.coordinator != nil {
		r.lead()
	}
	r.save()
	r.follow()
	r.serveFollowers()
	r.finishRequests()
}

// Status describes the site's voters.
func (r *Replica) Status() Status {
	leads, trouble := r.outlook()
	status := Status{Trouble: trouble, Founded: r.founded(), Founding: r.latest.Position.Founding}
	if leads {
		status.Leader = r.site.Coordinator
	}
	for _, v := range r.latest.Register.Voters {
		status.Voters, status.Lasting = append(status.Voters, v.Addr), status.Lasting || !v.Spot
	}
	if c := r.coordinator; c != nil {
		status.Full, status.Failing = c.full, c.failing
	}
	return status
}

// outlook reports whether the site has a leader, and what is wrong.
func (r *Replica) outlook() (leads bool, trouble string) {
	switch {
	case r.coordinator != nil:
		return r.coordinator.leads, r.coordinator.trouble
	case r.upstream.answered:
		return r.upstream.leads, r.upstream.trouble
	case r.now-r.upstream.lostAt > troubleTime:
		return false, "this machine is not in touch with its site's coordinator; run `kettle doctor` on it"
	}
	return false, ""
}

// standing returns what this machine says of itself.
func (r *Replica) standing() wire.Standing {
	position := r.latest.Position
	return wire.Standing{
		Self: r.cfg.Self, Run: r.run, Drained: r.drained, Failing: r.failing(), Full: r.full,
		Position: position, Register: r.latest.Register.ID, Accepted: position.Pending && r.onDisk.Latest.Position == position,
		Promised: r.promised, Round: r.round, PromiseSaved: r.onDisk.Promised == r.promised,
		CaughtUp: r.caughtUp, Enrolled: r.onDisk.Enrolled, Inherited: r.inherited, Provenance: r.provenance,
	}
}

// Votes reports whether this machine is on the register, or on the one that is being replaced.
func (r *Replica) Votes() bool {
	own := func(v wire.Voter) bool { return samePlace(v, r.cfg.Self) }
	return slices.ContainsFunc(r.latest.Register.Voters, own) || slices.ContainsFunc(r.latest.Former, own)
}

// Alone reports whether the site has no other machine and no other voter.
func (r *Replica) Alone() bool {
	return r.coordinator != nil && len(r.site.Members) == 1 && r.site.Majority && len(r.latest.Register.Voters) == 1
}

// Racks returns the rack of each voter. The membership knows only those of the members that its coordinator has heard.
func (r *Replica) Racks() map[wire.Addr]string {
	racks := map[wire.Addr]string{}
	for _, v := range r.latest.Register.Voters {
		racks[v.Addr] = v.Rack
	}
	return racks
}

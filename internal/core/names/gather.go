package names

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// coordinator is what a machine knows while it coordinates its site.
type coordinator struct {
	began ticks
	// self stands for this machine among its followers.
	self *peer
	// called counts the turns that members have had in callMembers.
	called int
	// pull fetches the table and the proposal of a member that has more than this machine.
	pull struct {
		addr           wire.Addr
		serial, digest uint64
		sentAt         ticks
	}
	// members is Site.Members as a set, and unheard are those whose tables this machine lacks, both as of reviewedAt.
	members    map[wire.Addr]bool
	unheard    []wire.Addr
	reviewedAt ticks
	// absentSince has the voters that were absent or failing then. Those that have been so since givenUpAt leave the register.
	absentSince map[wire.Voter]ticks
	givenUpAt   ticks
	// askedAt is when the operator's `kettle init` or `kettle recover` was last repeated.
	askedAt ticks
	// These are for [Status]. Nothing was wrong at healthyAt, and assessDue is set if they may be out of date.
	assessDue   bool
	leads, full bool
	reseating   bool
	failing     []wire.Addr
	trouble     string
	healthyAt   ticks
}

func newCoordinator(r *Replica) *coordinator {
	self := &peer{addr: r.cfg.Self.Addr, follower: follower{queued: true}}
	return &coordinator{began: r.now, healthyAt: r.now, self: self, givenUpAt: -1, askedAt: -requestLife}
}

func (r *Replica) tickCoordinator() {
	c := r.coordinator
	if c.pull.serial != 0 && r.now-c.pull.sentAt > answerTime {
		r.hangUp(c.pull.addr) // It is compared again when it follows again.
		c.pull.serial = 0
	}
	r.callMembers()
	// A review takes time in proportion to the site.
	r.leader.reviewDue = r.leader.reviewDue || r.now-c.reviewedAt >= ticks(len(r.site.Members)/maxCalls)
	r.leader.due, c.assessDue = true, true
}

// callMembers tells the next few members to follow, or looks at them if they do.
func (r *Replica) callMembers() {
	c := r.coordinator
	for range min(len(r.site.Members), maxCalls) {
		addr := r.site.Members[c.called%len(r.site.Members)]
		c.called++
		if addr == c.self.addr {
			continue
		}
		if p := r.peer(addr); p.follow != nil {
			r.compare(p)
		} else if p.overdue == 0 && r.send(p, &wire.TableCall{}) {
			p.expect(r.now)
		}
	}
}

// heardFollower takes note of a follower's request. The first on a link is from a machine that may be wanted as a voter.
func (r *Replica) heardFollower(p *peer, first bool) {
	r.compare(p)
	l := r.leader
	if l.askedIDs[p.follow.Standing.Self.Machine] {
		if l.due = true; !slices.Contains(l.asked, p) {
			l.asked = append(l.asked, p)
		}
	}
	l.reviewDue = l.reviewDue || first && len(r.followers) < maxCalls
}

// hasAllOf reports whether this machine has every record and proposal that a follower had when it made its last request.
func (r *Replica) hasAllOf(p *peer) bool {
	if p.follow == nil || p.follow.Standing.Position.After(r.latest.Position) {
		return false
	}
	_, had := r.marks[p.follow.Digest]
	return had || p.follow.Digest == 0 || p.follow.Digest == p.pulled
}

// compare fetches what a follower has and this machine lacks, as after a takeover or a split. From here that reaches all others.
// The follower is first given all of this machine's table, so that most tables turn out equal.
func (r *Replica) compare(p *peer) {
	if pull := &r.coordinator.pull; pull.serial == 0 && !r.hasAllOf(p) && r.isCurrent(p.follow.Cursor) {
		pull.addr, pull.digest = p.addr, p.follow.Digest
		r.pullFrom(wire.Cursor{})
	}
}

func (r *Replica) pullFrom(cursor wire.Cursor) {
	pull := &r.coordinator.pull
	r.serial++
	pull.serial, pull.sentAt = r.serial, r.now
	r.send(r.peer(pull.addr), &wire.TableFollow{
		Serial: r.serial, Standing: r.standing(), Digest: r.table.Digest(), Cursor: cursor, Once: true,
	})
}

func (r *Replica) takePulled(m *wire.TableRows) {
	c := r.coordinator
	if r.Learn(m.Records...); m.Cursor.Version == 0 {
		r.pullFrom(m.Cursor)
		return
	}
	c.pull.serial, r.peer(c.pull.addr).pulled = 0, c.pull.digest
	// Another leader has got further. Promises from before this moment do not count: their machines may not have been voters then.
	if m.Proposal != nil && r.take(*m.Proposal) {
		r.leader = newLeader()
	}
	r.leader.due = true
}

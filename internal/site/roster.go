package site

import (
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Presence is what the coordinator believes about a member.
type Presence uint8

// A member goes between Present and Silent any number of times, then is Dead.
const (
	// Silent members may be alive, and may still hold what they held.
	Silent Presence = iota
	Present
	Dead
)

// Change is a member's new presence.
type Change struct {
	Addr     wire.Addr
	Presence Presence
}

// Member is one entry of the roster.
type Member struct {
	Addr wire.Addr
	Rack string
	// Link is the member's session, or nil.
	Link wire.Link

	guest    bool
	presumed bool // it is only a seed's address, where there may never have been a node
	presence Presence
	heard    time.Time
	listed   time.Time // when it became a novice
	exited   time.Time // since when its machine has refused every connection, or zero
	refused  time.Time // when it last did
	enrolled bool      // it has reported since anyone else can have coordinated it
	witness  bool      // it has run throughout the gap, and would know of a term in it
	reported bool      // its present session has had a report

	backlog time.Time // until when its reports may be old ones
	beaten  time.Time
	cursor  int // how much of the roster's log it has; negative if it needs all of the roster
}

// Present reports whether the member can be reached.
func (m *Member) Present() bool { return m.presence == Present }

// stayedDown reports whether the member has been seen not to restart within the grace.
// It may have come back behind a cut, so an early refusal is not enough.
func (m *Member) stayedDown(now time.Time, grace time.Duration) bool {
	return !m.exited.IsZero() && now.Sub(m.exited) > grace && m.refused.Sub(m.exited) >= grace-visitPause
}

// Roster is the coordinator's record of its site.
type Roster struct {
	cfg      Config
	line     line
	members  map[wire.Addr]*Member
	guests   []*Member // in members, and not in line
	novices  []*Member // in line, though perhaps not in everyone's copy; oldest first
	sessions map[wire.Link]*Member
	present  int
	changes  []Change

	// log lists the addresses that joined or went, from position logStart on.
	log      []wire.Addr
	logStart int

	term, foreignTerm uint64
	gap               *gap // nil while no term can have been missed

	began, holdUntil time.Time
	outnumbered      time.Time // when it last lacked a majority
	predecessor      wire.Addr
	founding         bool // it has no running site to take over
	firstBoot        bool // it has seen no earlier roster
	stranger         bool // it began with no roster beyond the seeds
	incumbent        bool // it had a majority when it last looked
	settled          bool // it has gathered its site once
	scout            scout

	// Warnings and Intake are passed on to every member.
	Warnings []string
	Intake   wire.Intake
}

const (
	// foundingWait lets a running site find a node that booted believing itself first.
	foundingWait = 600 * time.Millisecond
	maxLog       = 4096
	maxMembers   = 1 << 16
)

// newRoster takes an office that has been vacant, for all this node knows, since a time.
func newRoster(now, vacant time.Time, cfg Config, dialer wire.Dialer, known []wire.Addr, predecessor wire.Addr) *Roster {
	r := &Roster{
		cfg: cfg, members: map[wire.Addr]*Member{}, sessions: map[wire.Link]*Member{},
		began: now, predecessor: predecessor, scout: scout{visits: newVisits(cfg, dialer)},
	}
	for _, addr := range known {
		r.admit(now, addr)
	}
	r.lapse(vacant)
	if (!predecessor.IsValid() || len(known) == 0) && cfg.Self.IsValid() {
		r.founding, r.firstBoot, r.stranger = true, len(known) == 0, len(known) <= len(cfg.Seeds)
		// The real site may be wherever the other seeds are.
		for _, addr := range cfg.Seeds {
			if r.members[addr] == nil {
				r.admit(now, addr).presumed = addr != cfg.Self && addr != predecessor
			}
		}
	}
	r.receive(now, cfg.Self)
	r.enfranchise(now)
	r.explore(now)
	return r
}

// Member returns the member with the given address, or nil.
func (r *Roster) Member(addr wire.Addr) *Member { return r.members[addr] }

// Present returns up to limit present members in order of succession.
func (r *Roster) Present(limit int) []*Member {
	var found []*Member
	for m := range r.all {
		if len(found) == limit {
			break
		}
		if m.Present() {
			found = append(found, m)
		}
	}
	return found
}

// All yields the members that are not dead, and whether each is present.
func (r *Roster) All() iter.Seq2[*Member, bool] {
	return func(yield func(*Member, bool) bool) {
		for _, entry := range r.line.order {
			if m := r.members[entry.addr]; !yield(m, m.presence == Present) {
				return
			}
		}
	}
}

// Size returns how many members are present, and how many are not dead.
func (r *Roster) Size() (present, all int) { return r.present, len(r.members) }

// Changes returns the changes of presence since the last call.
func (r *Roster) Changes() []Change {
	changes := r.changes
	r.changes = nil
	return changes
}

// Awaited counts the members that have yet to tell this coordinator what they
// hold. One whose process has exited counts, since it may be restarting. At a first
// boot, so does a silent seed: it may have founded the site already.
func (r *Roster) Awaited() int {
	n := 0
	for _, m := range r.members {
		if !m.enrolled && (!m.presumed || r.firstBoot) {
			n++
		}
	}
	return n
}

// Blocked says why this coordinator may not use the origin, or nothing if it may.
func (r *Roster) Blocked(now time.Time) string {
	switch {
	case !r.majority():
		return fmt.Sprintf("only %d of the site's %d nodes can be reached, and the rest may be fetching; "+
			"this side waits for them, or for --split-wait to pass", r.votes(), r.electorate())
	case !r.settled || now.Before(r.holdUntil) || !r.heardLately(now):
		return "the coordinator is gathering the site"
	default:
		return ""
	}
}

// gathering reports whether the roster may still lack members that others know of.
// A founder's may until it has heard from every seed.
func (r *Roster) gathering() bool { return !r.settled || (r.firstBoot && r.gap != nil) }

func (r *Roster) standing() *wire.Standing {
	return &wire.Standing{
		Coordinator: r.cfg.Self, Members: max(r.present, 1), Eligible: true,
		Gathering: r.gathering(), Roster: r.line.digest,
	}
}

// receive returns a member, or else makes the node a guest.
func (r *Roster) receive(now time.Time, addr wire.Addr) *Member {
	m := r.members[addr]
	if m == nil {
		m = &Member{Addr: addr, heard: now, guest: true}
		r.members[addr], r.guests = m, append(r.guests, m)
	}
	return m
}

// admit takes in a member of some earlier roster.
func (r *Roster) admit(now time.Time, addr wire.Addr) *Member {
	m := r.receive(now, addr)
	if m.presumed = false; m.guest {
		r.list(m)
	}
	if r.gap != nil {
		r.gap.members = max(r.gap.members, len(r.line.order))
	}
	return m
}

func (r *Roster) bury(now time.Time, addr wire.Addr) {
	m := r.members[addr]
	if m == nil {
		return
	}
	r.hangUp(m)
	r.set(m, Dead)
	delete(r.members, addr)
	r.dropGuest(m)
	r.novices = slices.DeleteFunc(r.novices, func(other *Member) bool { return other == m })
	r.line.remove(addr)
	r.record(addr)
	delete(r.scout.tried, r.scout.buried.add(addr))
	r.settle(now)
}

func (r *Roster) record(addr wire.Addr) {
	if len(r.log) == maxLog {
		r.logStart += maxLog / 2
		r.log = slices.Delete(r.log, 0, maxLog/2)
	}
	r.log = append(r.log, addr)
}

func (r *Roster) set(m *Member, presence Presence) {
	if m.presence == presence {
		return
	}
	if m.presence == Present {
		r.present--
	} else if presence == Present {
		r.present++
	}
	m.presence = presence
	r.changes = append(r.changes, Change{m.Addr, presence})
}

func (r *Roster) tick(now time.Time) {
	r.review(now)
	// When a split heals, the first to return make a majority, and the rest must
	// not be given up while they are on their way.
	wait := r.cfg.DeadAfter
	if now.Sub(r.outnumbered) < min(wait, 10*patience(len(r.members))) {
		wait = r.cfg.SplitWait
	}
	limit := silence(interval(r.present))
	var dead []wire.Addr
	for m := range r.all {
		quiet := now.Sub(m.heard)
		switch {
		case quiet <= limit && m.exited.IsZero():
		case m.Addr != r.cfg.Self && (quiet > wait || m.stayedDown(now, r.cfg.RestartGrace)):
			dead = append(dead, m.Addr)
		default:
			r.set(m, Silent)
		}
	}
	for _, addr := range dead {
		r.bury(now, addr)
	}
	r.settle(now)
	r.explore(now)
}

// settle ends the gathering once everyone who can be expected has reported, or
// has had time to.
func (r *Roster) settle(now time.Time) {
	r.review(now)
	r.enfranchise(now)
	if r.settled || now.Before(r.holdUntil) || !r.majority() || r.mayBeSought(now) {
		return
	}
	expected := r.electorate()
	if m := r.members[r.predecessor]; m != nil && m.presence != Present && m.exited.IsZero() {
		expected--
	}
	// A majority that came late may mean a split that is healing, with a rival behind it.
	waited := min(now.Sub(r.began), now.Sub(r.outnumbered))
	r.settled = r.votes() >= expected || waited > patience(len(r.members))
}

// mayBeSought reports whether a running site may yet come looking for this
// founder. It comes soon if all the seeds are here and answer at once, but a founder
// who remembers nobody else cannot rule it out.
func (r *Roster) mayBeSought(now time.Time) bool {
	if !r.founding || now.Sub(r.began) >= foundingWait {
		return false
	}
	if r.stranger && now.Sub(r.began) < foundingWait/2 {
		return true
	}
	others := slices.DeleteFunc(slices.Clone(r.cfg.Seeds), func(a wire.Addr) bool { return a == r.cfg.Self })
	return len(others) == 0 || slices.ContainsFunc(others, func(a wire.Addr) bool {
		return r.members[a] == nil || r.members[a].presence != Present
	})
}

func (r *Roster) stalled(now time.Time, d time.Duration) {
	for _, m := range r.members {
		m.heard = m.heard.Add(d)
	}
	for _, m := range r.novices {
		m.listed = m.listed.Add(d)
	}
	r.scout.stalled(d)
	// The site may have moved on. If so, its sessions are about to close.
	if limit := silence(interval(r.present)); d > limit/2 {
		r.holdUntil = now.Add(retryPause)
		r.lapse(now.Add(-d))
	}
}

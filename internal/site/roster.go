package site

import (
	"fmt"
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

	presence Presence
	heard    time.Time
	exited   time.Time // when its machine first refused a connection; zero if it has not
	enrolled bool      // it has had a session with this coordinator
	reported bool      // its present session has had a report

	beaten time.Time
	cursor int // how much of the roster's log it has; negative if it needs all of the roster
}

// Roster is the coordinator's record of its site.
type Roster struct {
	cfg      Config
	line     line
	members  map[wire.Addr]*Member
	sessions map[wire.Link]*Member
	present  int
	changes  []Change

	// log lists the addresses that joined or went, from position logStart on.
	log      []wire.Addr
	logStart int

	// unmet are the seeds that a founder has not heard from. They count against
	// its majority, since the real site may be wherever they are.
	unmet []wire.Addr

	began, holdUntil time.Time
	outnumbered      time.Time // when it last lacked a majority
	predecessor      wire.Addr
	founding         bool // it follows no predecessor
	settled          bool // it has gathered its site once
	scout            scout

	// Warnings are passed on to every member.
	Warnings []string
}

const (
	// foundingWait lets a running site find a node that booted believing itself first.
	foundingWait = 600 * time.Millisecond
	maxLog       = 4096
	maxMembers   = 1 << 16
)

func newRoster(now time.Time, cfg Config, dialer wire.Dialer, known []wire.Addr, predecessor wire.Addr) *Roster {
	r := &Roster{
		cfg: cfg, members: map[wire.Addr]*Member{}, sessions: map[wire.Link]*Member{},
		began: now, predecessor: predecessor, scout: scout{dialer: dialer, tried: map[wire.Addr]time.Time{}},
	}
	for _, addr := range append(known, cfg.Self) {
		r.admit(now, addr)
	}
	if !predecessor.IsValid() && cfg.Self.IsValid() {
		r.founding = true
		r.unmet = slices.DeleteFunc(slices.Clone(cfg.Seeds), func(a wire.Addr) bool { return r.members[a] != nil })
	}
	r.explore(now)
	return r
}

// Member returns the member with the given address, or nil.
func (r *Roster) Member(addr wire.Addr) *Member { return r.members[addr] }

// Present returns up to limit present members in order of succession.
func (r *Roster) Present(limit int) []*Member {
	var found []*Member
	for _, entry := range r.line.order {
		if len(found) == limit {
			break
		}
		if m := r.members[entry.addr]; m.presence == Present {
			found = append(found, m)
		}
	}
	return found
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
// hold, and those among them whose process may be running.
func (r *Roster) Awaited() (all, running int) {
	for _, m := range r.members {
		if !m.enrolled {
			all++
			if m.exited.IsZero() {
				running++
			}
		}
	}
	return all, running
}

// Blocked says why this coordinator may not use the origin, or nothing if it may.
func (r *Roster) Blocked(now time.Time) string {
	switch {
	case !r.majority():
		return fmt.Sprintf("only %d of the site's %d nodes can be reached, and the rest may be fetching; "+
			"this side waits for them, or for --split-wait to pass", r.present, r.electorate())
	case !r.settled || now.Before(r.holdUntil) || !r.heardLately(now):
		return "the coordinator is gathering the site"
	default:
		return ""
	}
}

// electorate leaves out exited members, which are on no other side of a split.
func (r *Roster) electorate() int {
	n := len(r.unmet)
	for _, m := range r.members {
		if m.exited.IsZero() {
			n++
		}
	}
	return n
}

// majority gives a tie to the coordinator that the site had before it split.
func (r *Roster) majority() bool { return r.enough(r.present) }

func (r *Roster) enough(count int) bool {
	if 2*count > len(r.members)+len(r.unmet) {
		return true
	}
	n := r.electorate()
	return 2*count > n || (2*count == n && r.settled)
}

// heardLately holds the majority to a shorter silence than its members. Those cut
// off together fall silent up to an interval apart, and by the time a successor is
// replaced for its silence, the rest must have stopped counting.
func (r *Roster) heardLately(now time.Time) bool {
	every := interval(r.present)
	since, count := now.Add(every+100*time.Millisecond-silence(every)), 0
	for _, m := range r.members {
		if m.presence == Present && m.heard.After(since) {
			count++
		}
	}
	return r.enough(count)
}

func (r *Roster) standing() *wire.Standing {
	return &wire.Standing{
		Coordinator: r.cfg.Self, Members: max(r.present, 1), Eligible: true,
		Gathering: !r.settled, Roster: r.line.digest,
	}
}

func (r *Roster) admit(now time.Time, addr wire.Addr) *Member {
	m := r.members[addr]
	if m == nil {
		m = &Member{Addr: addr, heard: now}
		r.members[addr] = m
		r.line.add(addr)
		r.record(addr)
		r.forgetSeed(addr)
	}
	return m
}

func (r *Roster) forgetSeed(addr wire.Addr) {
	r.unmet = slices.DeleteFunc(r.unmet, func(a wire.Addr) bool { return a == addr })
}

func (r *Roster) bury(now time.Time, addr wire.Addr) {
	m := r.members[addr]
	if m == nil {
		return
	}
	r.hangUp(m)
	r.set(m, Dead)
	delete(r.members, addr)
	r.line.remove(addr)
	r.record(addr)
	r.scout.remember(addr)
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
	if !r.majority() {
		r.outnumbered = now
	}
	// When a split heals, the first to return make a majority, and the rest must
	// not be given up while they are on their way.
	wait := r.cfg.DeadAfter
	if now.Sub(r.outnumbered) < min(wait, 10*patience(len(r.members))) {
		wait = r.cfg.SplitWait
	}
	limit := silence(interval(r.present))
	var dead []wire.Addr
	for _, entry := range r.line.order {
		m := r.members[entry.addr]
		quiet := now.Sub(m.heard)
		switch {
		case quiet <= limit && m.exited.IsZero():
		case m.Addr != r.cfg.Self && (quiet > wait || (!m.exited.IsZero() && now.Sub(m.exited) > r.cfg.RestartGrace)):
			dead = append(dead, m.Addr)
		default:
			r.set(m, Silent)
		}
	}
	for _, addr := range dead {
		r.bury(now, addr)
	}
	if now.Sub(r.began) > wait {
		r.unmet = nil
	}
	r.settle(now)
	r.explore(now)
}

// settle ends the gathering once everyone who can be expected has reported, or
// has had time to.
func (r *Roster) settle(now time.Time) {
	if r.settled || now.Before(r.holdUntil) || !r.majority() || r.mayBeSought(now) {
		return
	}
	expected := r.electorate()
	if m := r.members[r.predecessor]; m != nil && m.presence != Present && m.exited.IsZero() {
		expected--
	}
	r.settled = r.present >= expected || now.Sub(r.began) > patience(len(r.members))
}

// mayBeSought reports whether a running site may yet come looking for this
// founder. None can if it has no seed left to look through but those here.
func (r *Roster) mayBeSought(now time.Time) bool {
	if !r.founding || now.Sub(r.began) >= foundingWait {
		return false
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
	r.scout.stalled(d)
	// The site may have moved on. If so, its sessions are about to close.
	if limit := silence(interval(r.present)); d > limit/2 {
		r.holdUntil = now.Add(retryPause)
	}
}

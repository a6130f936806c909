package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Once a member is dead, the site may fetch everything that it held again. So a member is declared dead only if it stays
// silent for a long time, or does not restart after it has said goodbye or its machine has begun to refuse connections.
// And only a majority declares it: to a minority, a firewall looks like the death of everybody else. See minority.go.

// refusals is an unbroken run of connections that a member's machine has refused.
type refusals struct{ first, last time.Time }

// exited reports whether the member's process is known to be gone, for now.
func (m *Entry) exited() bool { return !m.refusals.first.IsZero() }

// mayBeRunning takes any sign that the member's machine has stopped refusing connections.
func (r *Roster) mayBeRunning(m *Entry) {
	m.refusals = refusals{}
	r.retally(m)
}

// stayedDown reports whether the member's machine has refused connections for the whole grace period. One early
// refusal is not enough, because the member may have restarted behind a network cut.
func (m *Entry) stayedDown(now time.Time, grace time.Duration) bool {
	run := m.refusals
	return m.exited() && now.Sub(run.first) > grace && run.last.Sub(run.first) >= grace-probePause
}

// refused records that a machine has refused a probe. A seed that is only presumed usually gets no grace period, or a
// first boot would have to wait for every seed that has not been started yet.
func (r *Roster) refused(now time.Time, addr wire.Addr) {
	switch m := r.members[addr]; {
	case m == nil || m.Link != nil:
	case m.role == presumedVoter && !r.aloneAtFirstBoot():
		r.markDead(now, m)
	default:
		if !m.exited() {
			m.refusals.first = now
		}
		m.refusals.last, m.answered = now, now
		r.retally(m)
		r.coverage.restarted(addr)
	}
	r.changed(now)
}

// rejected records that a member answered with another fleet key or site name. A majority gives that member up as if
// it were silent. A minority with another key must not waive it: that side most likely has the wrong settings, and the
// rest of the site is plainly alive. The same goes for a seed of another site. But a known member under another name has
// been moved, since a node does not start with the roster of another site.
func (r *Roster) rejected(now time.Time, addr wire.Addr, cause wire.Cause) {
	m := r.members[addr]
	if m == nil || m.Link != nil || r.quorumPresent() {
		return
	}
	r.rejection = rejection{at: now, by: addr, cause: cause}
	if cause == wire.Stranger || m.role == presumedVoter {
		m.heard, m.unmet = now, false
	}
}

// rejection is the last time that a member would not talk to a coordinator without a majority.
type rejection struct {
	at    time.Time
	by    wire.Addr
	cause wire.Cause
}

func (r rejection) advice() string {
	if r.cause == wire.Stranger {
		return wire.StrangerAdvice
	}
	return giveUpAdvice
}

// noteHandshakes counts a probe's completed handshake as a sign of life. On a congested link the answer to the probe
// may take seconds more, and if a cut began in that time, the member would be declared dead that much too early. Only
// the first handshake of a silence counts, so that a process that accepts links but never answers is given up.
func (r *Roster) noteHandshakes(now time.Time) {
	for _, p := range r.prober.open {
		m, delivery := r.members[p.link.Peer()], p.link.Delivery()
		if m != nil && !m.greeted.After(m.heard) && delivery.Established {
			m.greeted, m.unmet = now, false
		}
		if delivery.Accepted {
			r.prober.noteAccepted(now, p.link.Peer())
		}
		if m != nil && delivery.Accepted {
			m.answered = now
		}
		switch {
		case m == nil || now.Sub(p.began) <= probeTimeout:
		case delivery.Accepted:
			m.accepting = now
		default:
			m.ignored = p.began
		}
	}
}

// expireProbes ends the probes that have timed out. A machine that has let one do so is no longer refusing connections.
func (r *Roster) expireProbes(now time.Time) {
	var ignoredBySpot int
	for _, p := range r.prober.expire(now) {
		m := r.members[p.link.Peer()]
		if m != nil && m.refusals.last.Before(p.began) {
			r.mayBeRunning(m)
		}
		if m != nil && m.ignored.Equal(p.began) && !m.vanished && r.hasMajority && r.isSpot(m) {
			ignoredBySpot++
		}
	}
	r.widenProbes(ignoredBySpot)
}

// judgeSilences marks the members that have not been heard as silent, and later as dead.
func (r *Roster) judgeSilences(now time.Time) {
	r.unnamedWaived = r.abridged && r.unnamedQuietFor(now.Add(-r.minority.searched), r.cfg.SplitWait)
	// Judging one may reorder the roster. Those that are present, and have been heard in time, need no judging.
	var suspects, dead []*Entry
	for m := range r.all {
		if !m.Present() || m.exited() || r.overdue(now, m) {
			suspects = append(suspects, m)
		}
	}
	for _, m := range suspects {
		silentAfter := silenceTimeout(r.intervalOf(m))
		m.departing = m.departing && now.Sub(m.heard) <= silentAfter
		switch dormant := r.isDormant(now, m); {
		case dormant && now.Sub(m.reported) > r.cfg.GiveUpAfter:
			dead = append(dead, m)
		case dormant:
			if m.presence != Dormant { // Or else it has just joined again, and its first report may be a long one.
				r.hangUp(m)
			}
			r.setPresence(m, Dormant)
			if m.role != voteless {
				r.takeVote(now, m, wire.Addr{})
				r.recount(now)
			}
		case !r.overdue(now, m) && !m.exited() && !r.hasVanished(now, m):
		case m.Addr == r.cfg.Self:
			r.setPresence(m, Silent)
		case r.isDead(now, m):
			r.prober.noteVanished(m)
			dead = append(dead, m)
		case r.hasVanished(now, m):
			r.writeOffVanished(m)
		case !r.hasMajority && !m.waived && m.quietFor(now, r.cfg.SplitWait):
			r.hangUp(m)
			r.setPresence(m, Dead)
			m.waived = true
			r.retally(m)
		default:
			r.setPresence(m, Silent)
		}
	}
	r.markDead(now, dead...)
}

func (m *Entry) quietFor(now time.Time, d time.Duration) bool {
	return now.Sub(m.heard) > d && now.Sub(m.greeted) > d
}

// isDormant reports whether a member that has long been absent is alive even so. Either its machine holds connections
// open, as for a paused process, or it answers probes and yet never joins, as when it cannot dial.
func (r *Roster) isDormant(now time.Time, m *Entry) bool {
	deadAfter := r.cfg.DeadAfter
	if m.Present() || m.exited() || m.left || m.waived || m.Addr == r.cfg.Self || m.role == presumedVoter {
		return false
	}
	paused := m.quietFor(now, deadAfter) && now.Sub(m.accepting) < max(deadAfter, 3*probeTimeout)
	stray := !m.quietFor(now, deadAfter) && now.Sub(m.reported) > strayPatience*deadAfter
	return (paused || stray) && (m.presence == Dormant || r.hadMajorityFor(now, deadAfter))
}

// hadMajorityFor reports whether the majority has lasted so long, or long enough for the rest to have joined it.
func (r *Roster) hadMajorityFor(now time.Time, d time.Duration) bool {
	return r.hasMajority && now.Sub(r.lackedMajority) >= min(d, 10*replyTimeout(len(r.members)))
}

// isDead reports whether to take an absent member off the roster. Nobody is taken off for a while after a split heals
// or a site restarts, when the first members to return have made a majority and the rest are still on their way.
func (r *Roster) isDead(now time.Time, m *Entry) bool {
	grace := r.cfg.RestartGrace
	gone := m.stayedDown(now, grace) || (m.left && m.quietFor(now, grace))
	// A daemon that was paused until it was killed has the usual time to restart.
	silent := m.quietFor(now, r.cfg.DeadAfter) && (!m.exited() || now.Sub(m.accepting) > r.cfg.DeadAfter)
	switch {
	case m.role == presumedVoter && r.phase.firstBoot() && gone:
		return true
	case m.role == presumedVoter && !r.phase.firstBoot(): // It is not in the agreed roster, so that does not change.
		return m.quietFor(now, r.cfg.DeadAfter)
	case !m.hasVote() && m.role != presumedVoter && r.authority != minority && !r.hasMajority:
		return gone || silent
	case r.hasMajority && r.lostWithTheRest(m):
		return true
	default:
		return (gone && r.hadMajorityFor(now, grace)) || (silent && r.hadMajorityFor(now, r.cfg.DeadAfter))
	}
}

func (r *Roster) markDead(now time.Time, dead ...*Entry) {
	if len(dead) > 0 {
		r.drop(now, dead)
		r.changed(now)
	}
}

// drop takes some members off the roster.
func (r *Roster) drop(now time.Time, dead []*Entry) {
	for _, m := range dead {
		r.registrar.listDeparture(now, m)
		r.hangUp(m)
		if m.role == voter {
			r.takeVote(now, m, wire.Addr{})
		}
		r.remove(m)
		r.coverage.forget(m.Addr)
		r.prober.bury(m.Addr)
	}
}

// tombstones are the members that died most recently. The coordinator goes on probing them, because they may come back
// with a roster that lists nobody who is still alive. Every member keeps the list, so that a successor can do the same.
type tombstones []wire.Addr

func (ts tombstones) fresh() []wire.Addr { return ts[max(0, len(ts)-freshTombstones):] }

// add returns the address that is dropped to make room, if any.
func (ts *tombstones) add(addr wire.Addr) (dropped wire.Addr) {
	if slices.Contains(ts.fresh(), addr) {
		return dropped
	}
	*ts = without(*ts, addr)
	if len(*ts) == maxTombstones {
		dropped = (*ts)[0]
		*ts = (*ts)[1:]
	}
	*ts = append(*ts, addr)
	return dropped
}

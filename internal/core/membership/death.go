package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Once a member is dead, the site may fetch everything that it held again. So a member is declared dead only if it says
// goodbye, stays silent for a long time, or its machine keeps refusing connections.

// refusals is an unbroken run of connections that a member's machine has refused.
type refusals struct{ first, last time.Time }

// exited reports whether the member's process is known to be gone, for now.
func (m *Entry) exited() bool { return !m.refusals.first.IsZero() }

// mayBeRunning takes any sign that the member's machine has stopped refusing connections.
func (m *Entry) mayBeRunning() { m.refusals = refusals{} }

// stayedDown reports whether the member's machine has refused connections for the whole grace period. One early
// refusal is not enough, because the member may have restarted behind a network cut.
func (m *Entry) stayedDown(now time.Time, grace time.Duration) bool {
	run := m.refusals
	return m.exited() && now.Sub(run.first) > grace && run.last.Sub(run.first) >= grace-probePause
}

// Left records that a member said goodbye.
func (r *Roster) Left(now time.Time, m *Entry) { r.markDead(now, m.Addr) }

// refused records that a machine has refused a probe. A seed that is only presumed usually gets no grace period, or a
// first boot would have to wait for every seed that has not been started yet.
func (r *Roster) refused(now time.Time, addr wire.Addr) {
	switch m := r.members[addr]; {
	case m == nil || m.Link != nil:
	case m.role == presumedVoter && !r.aloneAtFirstBoot():
		r.markDead(now, addr)
	default:
		if !m.exited() {
			m.refusals.first = now
		}
		m.refusals.last = now
		r.coverage.restarted(addr)
	}
	r.review(now)
}

// rejected records that a member answered with another fleet key or site name. A majority gives that member up as if
// it were silent. A minority must not: it is most likely the one with the wrong settings, and the rest of the site is
// plainly alive. If it gave them up, it would become a site of its own and fetch its own copy of every release.
func (r *Roster) rejected(now time.Time, addr wire.Addr, cause wire.Cause) {
	if m := r.members[addr]; m != nil && m.Link == nil && !r.quorumPresent() {
		m.heard = now
		r.rejection = rejection{at: now, by: addr, cause: cause}
	}
}

// rejection is the last time that a member would not talk to a coordinator without a majority.
type rejection struct {
	at    time.Time
	by    wire.Addr
	cause wire.Cause
}

// noteHandshakes counts a probe's completed handshake as a sign of life. On a congested link the answer to the probe
// may take seconds more, and if a cut began in that time, the member would be declared dead that much too early. Only
// the first handshake of a silence counts, so that a process that accepts links but never answers still dies.
func (r *Roster) noteHandshakes(now time.Time) {
	for _, p := range r.probes.open {
		if m := r.members[p.link.Peer()]; m != nil && !m.greeted.After(m.heard) && p.link.Delivery().Established {
			m.greeted = now
		}
	}
}

// judgeSilences marks the members that have not been heard as silent, and later as dead.
func (r *Roster) judgeSilences(now time.Time) {
	deadAfter := r.deadAfter(now)
	silentAfter := silenceTimeout(r.interval())
	var dead []wire.Addr
	for m := range r.all {
		quiet := now.Sub(m.heard)
		overdue := quiet > deadAfter && now.Sub(m.greeted) > deadAfter
		switch {
		case quiet <= silentAfter && !m.exited():
		case m.Addr != r.cfg.Self && (overdue || m.stayedDown(now, r.cfg.RestartGrace)):
			dead = append(dead, m.Addr)
		default:
			r.setPresence(m, Silent)
		}
	}
	for _, addr := range dead {
		r.markDead(now, addr)
	}
}

// deadAfter returns how long a member may be silent. Without a quorum that is the longer SplitWait. It stays so for a
// while after a split heals, when the first members to return have made a quorum and the rest are still on their way.
func (r *Roster) deadAfter(now time.Time) time.Duration {
	if now.Sub(r.lackedQuorum) < min(r.cfg.DeadAfter, 10*replyTimeout(len(r.members))) {
		return r.cfg.SplitWait
	}
	return r.cfg.DeadAfter
}

func (r *Roster) markDead(now time.Time, addr wire.Addr) {
	m := r.members[addr]
	if m == nil {
		return
	}
	r.hangUp(m)
	r.remove(m)
	r.coverage.forget(addr)
	r.probes.forget(r.tombstones.add(addr))
	r.review(now)
}

// tombstones are the members that died most recently. The coordinator goes on probing them, because they may come back
// with a roster that lists nobody who is still alive. Every member keeps the list, so that a successor can do the same.
type tombstones []wire.Addr

// add returns the address that is dropped to make room, if any.
func (ts *tombstones) add(addr wire.Addr) (dropped wire.Addr) {
	if slices.Contains(*ts, addr) {
		return dropped
	}
	if len(*ts) == maxTombstones {
		dropped = (*ts)[0]
		*ts = (*ts)[1:]
	}
	*ts = append(*ts, addr)
	return dropped
}

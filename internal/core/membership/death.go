package membership

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Giving a member up lets the site pay again for all that it held, so it takes one of
// three things: its goodbye, a long silence, or a machine that keeps refusing connections.

// refusals is an unbroken run of connections that a member's machine has refused.
type refusals struct{ first, last time.Time }

// exited reports whether the member's process is known to be gone, for now.
func (m *Member) exited() bool { return !m.refusals.first.IsZero() }

// mayBeRunning takes any sign that the member's machine has stopped refusing.
func (m *Member) mayBeRunning() { m.refusals = refusals{} }

// stayedDown reports whether the member has been seen not to restart within the grace.
// It may have come back behind a cut, so an early refusal is not enough.
func (m *Member) stayedDown(now time.Time, grace time.Duration) bool {
	run := m.refusals
	return m.exited() && now.Sub(run.first) > grace && run.last.Sub(run.first) >= grace-probePause
}

// Left records that a member said goodbye.
func (r *Roster) Left(now time.Time, m *Member) { r.markDead(now, m.Addr) }

// refused records that a machine has refused a visit. A presumed seed gets no grace,
// or a first boot would have to wait for every seed that is not started yet.
func (r *Roster) refused(now time.Time, addr wire.Addr) {
	if m := r.members[addr]; m != nil && m.presumed {
		r.markDead(now, addr)
	} else if m != nil && m.Link == nil {
		m.refusals, m.witness = refusals{cmp.Or(m.refusals.first, now), now}, false
	}
	r.review(now)
}

// rejected records that a member answered with another fleet key or site name. A majority gives that member up as if
// it were silent. A minority must not: it is most likely the one with the wrong settings, and the rest of the site is
// plainly alive. If it gave them up, it would become a site of its own and fetch its own copy of every release.
func (r *Roster) rejected(now time.Time, addr wire.Addr, cause wire.Cause) {
	if m := r.members[addr]; m != nil && m.Link == nil && !r.majority() {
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

// judgeSilences makes members silent, and then dead.
func (r *Roster) judgeSilences(now time.Time) {
	deadAfter, silentAfter := r.deadAfter(now), silence(r.interval())
	var dead []wire.Addr
	for m := range r.all {
		quiet := now.Sub(m.heard)
		switch {
		case quiet <= silentAfter && !m.exited():
		case m.Addr != r.cfg.Self && (quiet > deadAfter || m.stayedDown(now, r.cfg.RestartGrace)):
			dead = append(dead, m.Addr)
		default:
			r.set(m, Silent)
		}
	}
	for _, addr := range dead {
		r.markDead(now, addr)
	}
}

// deadAfter returns the silence that kills: a minority's is the longer. It lasts for a
// while after a split heals, when the first to return make a majority and the rest are
// on their way.
func (r *Roster) deadAfter(now time.Time) time.Duration {
	if now.Sub(r.quorum.lacked) < min(r.cfg.DeadAfter, 10*patience(len(r.members))) {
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
	r.probes.forget(r.tombstones.add(addr))
	r.review(now)
}

// maxTombstones is how many of the dead are still visited. Any one of them is
// enough to join two sides that have given each other up.
const maxTombstones = 16

// tombstones are the latest of the dead. Every member keeps them, so that a successor
// goes on visiting: they may come back with a roster that names nobody still alive.
type tombstones []wire.Addr

// add returns the address that it displaces, if any.
func (g *tombstones) add(addr wire.Addr) (forgotten wire.Addr) {
	if slices.Contains(*g, addr) {
		return forgotten
	}
	if len(*g) == maxTombstones {
		forgotten, *g = (*g)[0], (*g)[1:]
	}
	*g = append(*g, addr)
	return forgotten
}

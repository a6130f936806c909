package membership

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A spot machine is expected to vanish, so pulls wait only spotSilence for one that is wholly silent: it sends nothing, and its
// machine accepts no connection. Its pieces may then be fetched again. It keeps its place in the roster, and any vote, until
// Config.DeadAfter, so no quorum and no answer about an identifier depends on that short wait.
//
// Most members of a large site report only every few seconds, and thousands take minutes to probe. So the few that pulls depend on
// are watched closely.

// spotSilence is how long a spot machine may be wholly silent.
const spotSilence = 3 * time.Second

// watch is what the coordinator knows of a member's silence beyond its reports.
type watch struct {
	// asked is when it was first asked for a report that has yet to come, or zero.
	asked time.Time
	// answered is when its machine was last seen to have accepted or refused a probe, or sent part of a message.
	answered time.Time
	// vanished is set from when a spot machine is written off until it joins again. Its presence is then Dead.
	vanished bool
}

// Watch says that some pull depends on a member. If that has fallen silent, it is missed as soon as a steward would be.
// Call it in every tick for as long as the pull does.
func (r *Roster) Watch(now time.Time, addr wire.Addr) {
	switch m := r.members[addr]; {
	case m == nil || m.Addr == r.cfg.Self:
	case !m.Present():
		r.prober.probeSoon(now, addr)
	case r.intervalOf(m) > r.watch() && now.Sub(m.heard) > r.watch():
		r.Prompt(now, addr)
	}
}

// Prompt asks a present member to report at once, unless it has been asked already.
func (r *Roster) Prompt(now time.Time, addr wire.Addr) {
	if m := r.members[addr]; m != nil && m.Present() && m.asked.IsZero() {
		m.asked, m.prompted = now, true
		r.beat(now, m)
	}
}

// overdue reports whether a member has been quiet for long enough to count as silent.
func (r *Roster) overdue(now time.Time, m *Entry) bool {
	quiet, patience := now.Sub(m.heard), silenceTimeout(r.watch())
	ignoresPrompt := !m.asked.IsZero() && quiet > patience && now.Sub(m.asked) > patience-r.watch()
	return ignoresPrompt || quiet > silenceTimeout(r.intervalOf(m))
}

// hasVanished reports whether a member is a spot machine that has just been wholly silent for spotSilence. The coordinator must
// have run and had its majority throughout, or the silence may be its own. A tie that it has won does not do: a coordinator
// that hears nobody wins one vote of two.
func (r *Roster) hasVanished(now time.Time, m *Entry) bool {
	if m.Present() || m.vanished || m.exited() || m.left || m.waived || !m.ignored.After(m.heard) || !m.ignored.After(m.answered) {
		return false
	}
	since := now.Add(-spotSilence)
	listened := r.agreed() && r.lackedMajority.Before(since) && r.awake.Before(since) && r.quorumHeardLately(now)
	return listened && r.tied.Before(since) && m.quietFor(now, spotSilence) && m.answered.Before(since) && r.isSpot(m)
}

// widenProbes has many more members probed at once while spot machines ignore their probes. An ignored probe costs one packet, and
// no spot machine can be written off without one. The width falls again once all have had their turns.
func (r *Roster) widenProbes(ignored int) {
	const growth, widest = 16, 2048 // The limit on members follows that on open files.
	p := &r.prober
	if p.extra = min(p.extra+growth*ignored, widest, r.cfg.maxMembers()/4); len(p.queue) == 0 && ignored == 0 {
		p.extra /= 2
	}
}

// isSpot also knows the members that have not joined this coordinator.
func (r *Roster) isSpot(m *Entry) bool {
	record, found := r.registrar.At(m.Addr)
	return m.Spot || (found && m.stated.Addr != m.Addr && record.Spot)
}

// writeOffVanished ends the member's session, so that it reports all that it holds if it returns.
func (r *Roster) writeOffVanished(m *Entry) {
	r.prober.noteVanished(m)
	r.hangUp(m)
	r.setPresence(m, Dead)
	m.vanished = true
}

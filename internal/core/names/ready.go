package names

import (
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A rollout stops the next machine once this one is ready. This file says when the voters could bear that.

// readiness is what a run knows of its own start.
type readiness struct {
	// rejoining is set until this run has found its place, or has heard that there is none to find.
	rejoining bool
	// beganEmpty is set if the disk had never been caught up. The machine may then have been a voter that was wiped.
	beganEmpty bool
	// age counts the ticks of this run, also while names are not known to be in use.
	age ticks
}

// Rejoining reports whether the site cannot count on this machine's vote yet, so that it might have to wait if another stopped now.
//
// After a restart that ends in any case, since a site that waits for its voters must still be able to restart. A voter that has been
// wiped waits for as long as it takes, since the next wipe would lose more than time.
func (r *Replica) Rejoining() bool { return r.rejoining && r.age < rejoinTime || r.awaitsSeat() }

// awaitsSeat reports whether this machine's address is on the register for a disk that it has lost.
func (r *Replica) awaitsSeat() bool {
	lost := func(v wire.Voter) bool {
		return v.Addr == r.cfg.Self.Addr && (v.Machine != r.cfg.Self.Machine || !r.onDisk.Enrolled)
	}
	return r.beganEmpty && (slices.ContainsFunc(r.latest.Register.Voters, lost) || slices.ContainsFunc(r.latest.Former, lost))
}

// Greeted says that the site has told this machine whether names are in use, by way of Use.
func (r *Replica) Greeted() { r.rejoining = r.rejoining && r.active }

// noteRejoined takes a coordinator's word, once this machine has all its table. Rejoining ends if the site has no voters, or has a leader
// that has either made this run a voter or has no use for it. An empty disk at a new address cannot tell whose place it is to take, so it
// also waits while any voter is being replaced.
func (r *Replica) noteRejoined(leads, wanted, reseating bool) {
	placed := !wanted || r.caughtUp && r.Votes()
	if !r.founded() || leads && placed && !(reseating && r.beganEmpty && !r.cfg.Self.Spot) {
		r.rejoining = false
	}
}

// isReseating reports whether the register is changing, or may be about to.
func (r *Replica) isReseating() bool {
	c := r.coordinator
	justGone := func(since ticks) bool { return c.reviewedAt-since < replaceTime }
	return !r.leader.hasChosen || len(r.latest.Former) > 0 || !slices.Equal(r.leader.wanted, r.latest.Register.Voters) ||
		slices.ContainsFunc(slices.Collect(maps.Values(c.absentSince)), justGone)
}

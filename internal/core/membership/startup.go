package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A new coordinator grants no lease until its members have had time to join it, or a quorum of them has shown that its
// copy of the budget is the latest.
//
// Unless it is taking over from a coordinator that it heard recently, it cannot know whether the site is running
// without it, among nodes that its roster does not list. It then counts every seed as a voter, and waits for a moment
// in case such a site comes looking for it; see remind.go.
//
// A seed that has lost its disk, and that no other node can reach, receives exactly what it would receive at the first
// boot of a site of one. Only the operator can tell the two apart, by saying how large the site is with
// Config.BootstrapExpect.

// phase is how far a coordinator has come in starting. It changes only as follows:
//
//	bootstrapping → recovering     when another node sends it a roster
//	bootstrapping → provisional    when the wait is over
//	recovering    → leading        when the wait is over
//	takingOver    → leading        when the wait is over
//	provisional   → leading        when another node sends it a roster, or it is the incumbent and awaits no seed
//	leading       → recovering     when it has been paused for so long that the site may have declared it dead
//	takingOver    → recovering     likewise
//	provisional   → bootstrapping  likewise
type phase uint8

const (
	// bootstrapping is a coordinator with no roster at all. This is the site's first boot, or it has lost its disk.
	bootstrapping phase = iota
	// recovering is a coordinator whose roster may be old: it has restarted, or was paused for a long time.
	recovering
	// takingOver is a coordinator that was following another one until a moment ago.
	takingOver
	// provisional is a first boot until a quorum has acknowledged a term and every seed has answered. A seed that
	// is silent may have started the site already.
	provisional
	leading
)

// firstPhase returns the phase in which a node starts to coordinate.
func firstPhase(now time.Time, cfg Config, known *memory, last *session) phase {
	switch {
	case !cfg.Self.IsValid(): // An embedded node has no site to be found by.
		return takingOver
	case known.line.size() == 0:
		return bootstrapping
	case known.trust < caughtUp || !last.coordinator.IsValid() || now.Sub(last.leaderlessSince(now)) > cfg.DeadAfter:
		return recovering
	default:
		return takingOver
	}
}

// starting reports whether the coordinator is still waiting before its first lease.
func (p phase) starting() bool { return p < provisional }

// firstBoot reports whether the coordinator's roster began as a guess, made from the seeds.
func (p phase) firstBoot() bool { return p == bootstrapping || p == provisional }

// syncing reports whether the roster may still lack members that other nodes know of.
func (p phase) syncing() bool { return p != leading }

// afterWait returns the phase that follows the wait before the first lease.
func (p phase) afterWait() phase {
	if p.firstBoot() {
		return provisional
	}
	return leading
}

// afterFirstBoot returns the phase that follows once the roster is no longer a guess.
func (p phase) afterFirstBoot() phase {
	switch p {
	case bootstrapping:
		return recovering
	case provisional:
		return leading
	default:
		return p
	}
}

// addVoter adds a member of some earlier roster. Unlike a node that joins, it counts at once, because it may be on the
// other side of a split.
func (r *Roster) addVoter(now time.Time, addr wire.Addr) *Entry {
	m := r.findOrAdd(now, addr)
	switch m.role {
	case nonVoter, voteless:
		r.addToLine(m, voter)
	case presumedVoter:
		r.setRole(m, voter)
	default:
	}
	r.coverage.rosterGrew()
	return m
}

// presumeSeeds counts each seed that the roster lacks against the coordinator, because the site may be running wherever
// it is. A seed that a site of several has seen go is left out, or retiring the seeds would stall every restart.
func (r *Roster) presumeSeeds(now time.Time, dead tombstones) {
	several := r.line.size() > 1
	for _, addr := range r.cfg.Seeds {
		known := addr == r.cfg.Self || addr == r.predecessor
		switch {
		case r.members[addr] != nil:
		case known && r.edition.Number != 0: // Only a majority can add to an agreed roster.
			r.addToLine(r.findOrAdd(now, addr), voteless)
		case known:
			r.addVoter(now, addr)
		case !several || !slices.Contains(dead, addr):
			r.setRole(r.addVoter(now, addr), presumedVoter)
		}
	}
}

// presumed returns the seeds that have a vote, but whose reports are not waited for. A first boot waits for them all.
func (r *Roster) presumed() (seeds []wire.Addr) {
	for _, seed := range r.cfg.Seeds {
		if m := r.members[seed]; m != nil && m.role == presumedVoter && !r.phase.firstBoot() {
			seeds = append(seeds, seed)
		}
	}
	return seeds
}

// aloneAtFirstBoot reports whether this node's empty disk is the only sign that the site is new. The disk may have been
// replaced instead, and the seeds that refuse connections may be restarting. A second node without a roster settles it.
func (r *Roster) aloneAtFirstBoot() bool {
	return r.phase.firstBoot() && r.known() == 1
}

// tooSmall reports whether the coordinator is starting a site with fewer nodes than the operator expects. A site
// that once had that many has been started, however far it has shrunk since.
func (r *Roster) tooSmall() bool {
	return (r.phase == bootstrapping || r.phase == recovering) && max(r.known(), r.edition.Peak) < r.cfg.BootstrapExpect
}

// known counts the members that have joined, or that some roster lists.
func (r *Roster) known() int { return r.count(func(m *Entry) bool { return m.role != presumedVoter }) }

// startAgain has a coordinator go on as if it had restarted. The site may have declared it dead, and may be running
// among nodes that it has never heard of.
func (r *Roster) startAgain(now time.Time) {
	r.began = now
	r.authority = min(r.authority, majority)
	if r.phase.firstBoot() {
		r.phase = bootstrapping
	} else {
		r.phase = recovering
	}
	r.presumeSeeds(now, r.prober.dead)
}

// waitIsOver reports whether a starting coordinator has a quorum, and need not wait for anyone else.
func (r *Roster) waitIsOver(now time.Time) bool {
	if !r.quorumPresent() || r.tooSmall() {
		return false
	}
	if r.phase != takingOver && now.Sub(r.began) < discoveryWait {
		return false
	}
	// The copy lists what the absent members may hold, so the other pieces can be leased without hearing from them.
	if r.phase == takingOver && r.coverage.hasLatestCopy() && r.coverage.closeGap(now) {
		return true
	}
	expected := r.count(func(m *Entry) bool {
		return m.mayVote() && !m.exited() && (m.Present() || m.Addr != r.predecessor)
	})
	// A quorum that came late may mean that a split is healing, with another coordinator behind it.
	waited := min(now.Sub(r.began), now.Sub(r.lackedQuorum))
	return r.tally.presentVoters >= expected || waited > replyTimeout(len(r.members))
}

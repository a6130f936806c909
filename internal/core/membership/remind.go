package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A seed with an empty disk cannot tell by itself whether this is the site's first boot. So the nodes that remember the
// site keep probing the seeds that are missing. Whoever finds a node that is starting with a different roster sends it
// their own in a Remind, and from then on that node needs a quorum of the combined roster.

func (r *Roster) missingSeeds() (missing []wire.Addr) {
	for _, seed := range r.cfg.Seeds {
		if !r.isPresent(seed) {
			missing = append(missing, seed)
		}
	}
	return missing
}

// Probing reports whether this node is one of the members that look for a missing seed. It must then be ticked often,
// because a seed that returns with an empty disk may be in reach only for a moment before it starts a second site.
func (e *Election) Probing() bool { return len(e.session.heartbeat.Missing) > 0 && e.probesSeeds() }

func (e *Election) probesSeeds() bool {
	ahead, listed := e.memory.line.place(e.cfg.Self)
	return listed && ahead < seedProbers && e.roster == nil
}

// probeSeeds has a member probe the seeds that its coordinator is missing, or all seeds while heartbeats are late.
func (e *Election) probeSeeds(now time.Time) {
	e.probes.expire(now)
	if !e.probesSeeds() {
		return
	}
	// Waiting until the coordinator counts as silent would take longer than a seed's discoveryWait.
	late := e.search != nil || e.session.late(now)
	for _, seed := range e.cfg.Seeds {
		if !late && !slices.Contains(e.session.heartbeat.Missing, seed) {
			e.probes.forget(seed)
		} else if seed != e.cfg.Self && !e.probes.full(now) {
			e.probes.start(now, seed, probePause, *e.Info())
		}
	}
}

// remind sends the roster to a node that is syncing with a different one. A guessed roster is not passed on, or a seed
// that was never started would be waited for as if it were a member.
func (e *Election) remind(link wire.Link, theirs *wire.CoordinatorInfo) {
	if ours := e.knownLine(); e.memory.trust != guessed && theirs.Syncing && theirs.Roster != ours.digest {
		link.Send(&wire.Remind{Roster: ours.addrs()})
	}
}

// mayBootstrap reports whether this node has no roster, and will start a site unless its search finds one.
func (e *Election) mayBootstrap() bool {
	return e.search != nil && e.memory.line.size() == 0 && e.eligible()
}

// hearRemind adds another node's roster to this node's, but only while its own may be old or empty. After that, a node
// with an old disk would only bring dead members back.
func (e *Election) hearRemind(now time.Time, roster []wire.Addr) {
	switch {
	case len(roster) == 0 || e.knownLine().size()+len(roster) > maxMembers:
		return
	case e.mayBootstrap():
		e.memory.line.add(roster...)
	case e.roster != nil && e.roster.phase.syncing():
		e.roster.merge(now, roster)
	default:
		return
	}
	e.memory.trust = max(e.memory.trust, remembered)
}

func (r *Roster) merge(now time.Time, earlier []wire.Addr) {
	for _, addr := range earlier {
		r.addVoter(now, addr)
	}
	r.phase = r.phase.afterFirstBoot()
	r.recount(now)
}

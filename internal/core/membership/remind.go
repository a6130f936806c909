package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// No node can tell a site's first boot from its own loss of memory. So those who
// remember the site see to it that nobody is left to guess: they keep visiting the
// seeds that are missing, and whoever finds a node that is gathering with another
// roster reminds it of theirs. From then on it needs that roster's majority.

// seedProbers is how many members, from the head of the line, visit missing seeds. The
// coordinator alone is not enough: it may be the one that is frozen or cut off.
const seedProbers = 16

func (r *Roster) missingSeeds() (missing []wire.Addr) {
	for _, seed := range r.cfg.Seeds {
		if !r.isPresent(seed) {
			missing = append(missing, seed)
		}
	}
	return missing
}

// probeSeeds visits the seeds that the coordinator misses, or all of them while it says nothing.
func (e *Election) probeSeeds(now time.Time) {
	e.probes.expire(now)
	if ahead, listed := e.memory.line.place(e.cfg.Self); !listed || ahead >= seedProbers || e.roster != nil {
		return
	}
	// Waiting for Unanswered would take longer than a founder waits.
	late := e.search != nil || now.Sub(e.session.beaten) > 2*e.Interval()
	for _, seed := range e.cfg.Seeds {
		if seed != e.cfg.Self && !e.probes.full() && (late || slices.Contains(e.session.beat.Missing, seed)) {
			e.probes.start(now, seed, probePause, *e.Standing())
		}
	}
}

// remind sends the roster to a node that is gathering with another. A founder's guess is
// not passed on, or a seed that was never started would be awaited as a member.
func (e *Election) remind(link wire.Link, theirs *wire.CoordinatorInfo) {
	if ours := e.latestLine(); e.memory.sure && theirs.Syncing && theirs.Roster != ours.digest {
		link.Send(&wire.Remind{Roster: ours.addrs()})
	}
}

// awaitedDigest is the digest of the line, less the seeds that are only presumed and
// not waited for. Whoever knows one of them for a member then sees a difference.
func (r *Roster) awaitedDigest() uint64 {
	var guessed line
	for _, seed := range r.cfg.Seeds {
		if m := r.members[seed]; m != nil && m.presumed && !r.start.firstBoot {
			guessed.add(seed)
		}
	}
	return r.line.digest ^ guessed.digest
}

// blank reports whether this node may be about to found a site, for want of any memory of one.
func (e *Election) blank() bool { return e.search != nil && e.memory.line.size() == 0 && e.eligible() }

// catchUp takes in another node's roster, while this node's own may be old or empty.
// Later, a node with an old disk would only bring back the dead.
func (e *Election) catchUp(now time.Time, roster []wire.Addr) {
	switch {
	case len(roster) == 0 || e.latestLine().size()+len(roster) > maxMembers:
	case e.blank():
		e.memory.line.add(roster...)
		e.memory.sure = true
	case e.roster != nil && e.roster.syncing():
		e.roster.catchUp(now, roster)
		e.memory.sure = true
	}
}

func (r *Roster) catchUp(now time.Time, earlier []wire.Addr) {
	for _, addr := range earlier {
		r.admit(now, addr)
	}
	r.start.firstBoot = false
	r.recount(now)
}

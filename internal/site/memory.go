package site

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// No node can tell a site's first boot from its own loss of memory. So those who
// remember the site see to it that nobody is left to guess: each saves the roster
// before it matters, they keep calling on the seeds that are missing, and whoever
// finds a node that is gathering with another roster reminds it of theirs.

// callers is how many members, from the head of the line, call on missing seeds. The
// coordinator alone is not enough: it may be the one that is frozen or cut off.
const callers = 16

// Unsaved returns the roster if it has changed since the last call. It is to be saved
// at once, for NewElection after a restart: a node does not wait for a member that its
// disk does not name. A follower's changes once a beat at most.
func (e *Election) Unsaved() (roster []wire.Addr, changed bool) {
	known := e.remembered()
	if known.digest == e.saved {
		return nil, false
	}
	e.saved = known.digest
	return known.addrs(), true
}

// remembered returns the latest roster that this node knows.
func (e *Election) remembered() *line {
	if e.roster != nil {
		return &e.roster.line
	}
	return &e.known
}

// blank reports whether this node is about to found a site, for want of any memory of one.
func (e *Election) blank() bool { return e.search != nil && len(e.known.order) == 0 && e.eligible() }

// callOnSeeds visits the seeds that are not known to be with the site, often enough
// to find one that has lost its disk within foundingWait.
func (e *Election) callOnSeeds(now time.Time) {
	e.calls.expire(now)
	if _, at, listed := e.known.find(e.cfg.Self); !listed || at >= callers || e.roster != nil {
		return
	}
	for _, seed := range e.cfg.Seeds {
		if seed != e.cfg.Self && !e.calls.full() && (e.Unanswered(now) || slices.Contains(e.beat.Missing, seed)) {
			e.calls.start(now, seed, visitPause, *e.Standing())
		}
	}
}

// remind sends the roster to a node that is gathering with another. A founder
// has nothing to tell: its roster is a guess.
func (e *Election) remind(link wire.Link, theirs *wire.Standing) {
	known, guess := e.remembered(), e.roster != nil && e.roster.firstBoot && e.roster.gathering()
	if theirs.Gathering && theirs.Roster != known.digest && len(known.order) > 0 && !guess {
		link.Send(&wire.Remind{Roster: known.addrs()})
	}
}

// catchUp takes in another node's roster, while this node's own may be old or empty.
// Later, a node with an old disk would only bring back the dead.
func (e *Election) catchUp(now time.Time, roster []wire.Addr) {
	switch {
	case len(roster) == 0 || len(e.remembered().order)+len(roster) > maxMembers:
	case e.blank():
		e.known.add(roster...)
	case e.roster != nil && e.roster.gathering():
		for _, addr := range roster {
			e.roster.admit(now, addr)
		}
		e.roster.firstBoot = false
		e.roster.review(now)
	}
}

package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/machines"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A seed with an empty disk cannot tell by itself whether this is the site's first boot. So the nodes that remember the
// site keep probing the seeds that are missing. Whoever finds a node that is starting with a different roster sends it
// their own in a Remind, and from then on that node needs a majority of the later of the two rosters.

func (r *Roster) missingSeeds() (missing []wire.Addr) {
	for _, seed := range r.cfg.Seeds {
		if len(missing) < maxMissingSeeds && !r.isPresent(seed) {
			missing = append(missing, seed)
		}
	}
	return missing
}

// Probing reports whether this node doubts its coordinator, or is one of the members that look for a missing seed. It must then be
// ticked often. A seed that returns with an empty disk may be in reach only for a moment before it starts a second site.
func (e *Election) Probing() bool {
	return e.session.overdue || len(e.session.heartbeat.Missing) > 0 && e.probesSeeds()
}

func (e *Election) probesSeeds() bool {
	ahead, listed := e.memory.line.place(e.cfg.Self)
	return listed && ahead < seedProbers && e.roster == nil
}

// probeSeeds has a member probe the seeds that its coordinator is missing, or all seeds while heartbeats are late.
func (e *Election) probeSeeds(now time.Time) {
	e.probes.expire(now)
	// Waiting until the coordinator counts as silent would take longer than a seed's discoveryWait.
	late := e.search != nil || e.session.late(now)
	if idle := !late && len(e.session.heartbeat.Missing)+len(e.probes.tried) == 0; idle || !e.probesSeeds() {
		return
	}
	for _, seed := range e.cfg.Seeds {
		if !late && !slices.Contains(e.session.heartbeat.Missing, seed) {
			e.probes.forget(seed)
		} else if seed != e.cfg.Self && !e.probes.full(now) {
			e.probes.start(now, seed, seedPace(), e.Info)
		}
	}
}

// remind sends the roster to a node that is syncing with a different one, or to a coordinator that may lack a majority
// only because its roster is old. A guessed roster is not passed on, or a seed that was never started would be waited
// for as if it were a member. An abridged roster is passed on only to show that the other is older.
func (e *Election) remind(link wire.Link, theirs *wire.CoordinatorInfo) {
	digest, _ := e.knownDigest()
	edition, abridged := e.knownEdition(), e.Abridged()
	stranded := theirs.Minority && theirs.Edition <= edition.Number
	differs := theirs.Edition < edition.Number || !abridged && (theirs.Roster != digest || theirs.Abridged)
	if e.memory.trust != guessed && (theirs.Syncing || stranded) && differs {
		ours := e.knownLine()
		m := &wire.Remind{Edition: edition, Abridged: abridged, Unconfirmed: ours.unconfirmed(), Machines: e.knownMachines().Records()}
		m.Roster, m.Voteless = ours.byVote()
		link.Send(m)
	}
}

// mayBootstrap reports whether this node has no roster, and will start a site unless its search finds one.
func (e *Election) mayBootstrap() bool {
	return e.search != nil && e.memory.line.size() == 0 && e.eligible()
}

// hearRemind takes another node's roster, but only while this node's may be old or empty. After that, a node with an
// old disk would only bring dead members back.
func (e *Election) hearRemind(now time.Time, m *wire.Remind) {
	size := len(m.Roster) + len(m.Voteless)
	switch r := e.roster; {
	case size == 0 || e.SiteSize()+size > maxMembers, m.Abridged && m.Edition.Number <= e.knownEdition().Number:
		return
	case e.mayBootstrap():
		e.memory.line.addAll(m.Roster, m.Voteless)
		e.memory.line.setUnconfirmed(m.Unconfirmed)
		e.memory.machines = machines.New(m.Machines)
		e.memory.edition, e.memory.abridged = m.Edition, m.Abridged
	case r != nil && (r.phase.syncing() || (!r.hasMajority && m.Edition.Number >= r.edition.Number)):
		r.reconcile(now, m)
	default:
		return
	}
	e.memory.trust = max(e.memory.trust, remembered)
}

// reconcile combines another node's roster with this one. The members of both may hold pieces, so all are listed. The
// later edition says who votes. Two rosters of one edition differ only by goodbyes, so a vote needs both. But a whole one
// overrules an abridged one.
func (r *Roster) reconcile(now time.Time, theirs *wire.Remind) {
	later, earlier := theirs.Edition.Number > r.edition.Number, theirs.Edition.Number < r.edition.Number
	later = later || r.abridged && !earlier
	votes := map[wire.Addr]bool{}
	for _, addr := range r.renamed(theirs.Roster) {
		votes[addr] = true
	}
	adopted := map[wire.Addr]bool{} // those that have a vote, or none, only on the other node's word
	for _, addr := range r.renamed(slices.Concat(theirs.Roster, theirs.Voteless)) {
		m := r.findOrAdd(now, addr)
		had := m.role
		switch unlisted := m.role == nonVoter || m.role == presumedVoter; {
		case earlier && !unlisted, m.role == voteless && !votes[addr]:
		case earlier || !votes[addr]:
			r.addToLine(m, voteless)
		case later || m.role != voteless:
			r.addVoter(now, addr)
		}
		adopted[addr] = !earlier && m.role != had
	}
	if later {
		for _, addr := range r.line.addrs() {
			if !votes[addr] && r.members[addr].role == voter {
				r.addToLine(r.members[addr], voteless)
			}
		}
		r.edition = edition{Edition: theirs.Edition, heard: r.edition.heard, foreign: max(r.edition.foreign, theirs.Edition.Number)}
		r.authority = min(r.authority, majority)
		if theirs.Abridged && !r.abridged {
			r.abridgedAt = now
		}
		r.abridged, r.abridgement = theirs.Abridged, nil
		for m := range r.all {
			if m.returnedTo = 0; m.Link != nil && m.role != voter {
				r.noteReunion(m)
			}
		}
	}
	r.registrar.reconcile(now, theirs, later, earlier)
	// The history of each vote comes from the roster that has decided it.
	ours := slices.DeleteFunc(r.line.unconfirmed(), func(addr wire.Addr) bool { return later || adopted[addr] })
	others := slices.DeleteFunc(r.renamed(theirs.Unconfirmed), func(addr wire.Addr) bool { return !later && !adopted[addr] })
	if len(others) > 0 || len(ours) < len(r.line.changes) {
		r.adoptChanges(now, append(ours, others...))
	}
	r.phase = r.phase.afterFirstBoot()
	r.recount(now)
}

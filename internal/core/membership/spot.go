package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A spot machine is in the line of succession, since it holds pieces. But while the site has a lasting machine it has no vote,
// so any number of them can vanish at once. It coordinates only if no voter answers, and makes way when one does.

// Machine is a member on which the site can keep what must not be lost.
type Machine struct {
	Addr wire.Addr
	Rack string
	Seed bool
	Spot bool
}

// Lasting returns the lasting members that are present and not leaving, in order of succession. If every member is marked as
// spot, all count as lasting. Only the coordinator knows them, so any other node gets none.
func (e *Election) Lasting() (machines []Machine) {
	r := e.roster
	if r == nil {
		return nil
	}
	allSpot := r.allSpot()
	for m := range r.all {
		if m.Present() && !r.isLeaving(m) && (allSpot || !m.Spot) {
			machines = append(machines, Machine{Addr: m.Addr, Rack: m.Rack, Seed: r.cfg.isSeed(m.Addr), Spot: m.Spot})
		}
	}
	return machines
}

// Present returns the members that the coordinator hears. Any other node gets none.
func (e *Election) Present() (addrs []wire.Addr) {
	if e.roster == nil {
		return nil
	}
	for m := range e.roster.all {
		if m.Present() {
			addrs = append(addrs, m.Addr)
		}
	}
	return addrs
}

func (r *Roster) isLeaving(m *Entry) bool {
	return m.Leaving() || m.visiting || (m.Addr == r.cfg.Self && !r.leaving.IsZero())
}

// allSpot reports whether the site has no lasting machine that stays. A voter that has not joined yet may be one.
func (r *Roster) allSpot() bool {
	for _, m := range r.members {
		if !m.Spot && !r.isLeaving(m) && (m.Present() || m.role == voter) {
			return false
		}
	}
	return true
}

// candidates returns the members that should have a vote, and have none.
func (r *Roster) candidates() (found []*Entry) {
	allSpot, retiredSeats := r.allSpot(), r.retiredVotes()-r.tally.retiredVoters
	for m := range r.all {
		there := m.Present() && !m.visiting || m.role == nonVoter
		switch lacksVote := m.role == nonVoter || m.role == voteless; {
		case !there || !lacksVote || m.Spot && !allSpot:
		case m.Spot || !m.retired:
			found = append(found, m)
		case retiredSeats > 0 && m.Present():
			found = append(found, m)
			retiredSeats--
		}
	}
	return found
}

// hasLastingVoter reports whether one is present, and stays.
func (r *Roster) hasLastingVoter() bool {
	return r.count(func(m *Entry) bool { return !m.Spot && m.role == voter && m.Present() && !r.isLeaving(m) }) > 0
}

// relieveSpot takes the votes of spot machines once the lasting ones are a majority without them.
func (r *Roster) relieveSpot(now time.Time) {
	if r.tally.presentSpotVoters == 0 || !r.agreed() || !r.hasLastingVoter() {
		return
	}
	relieved := slices.DeleteFunc(slices.Collect(r.all), func(m *Entry) bool { return !m.Spot || m.role != voter })
	// Voters that it has never met may be spot machines too, and keep their votes until they are dead.
	if lasting := r.tally.presentVoters - r.tally.presentSpotVoters; 2*lasting <= r.tally.votes-len(relieved) {
		return
	}
	for _, m := range relieved {
		r.takeVote(now, m, wire.Addr{})
	}
}

// shouldMakeWay reports whether a spot coordinator is to resign for a lasting machine. If it has just done so, and the members
// have turned to it again, they cannot reach that one.
func (e *Election) shouldMakeWay(now time.Time) bool {
	r := e.roster
	inVain := r.began.Sub(e.madeWay) < r.settleTime() && now.Sub(e.madeWay) < stepDownFor
	if !e.cfg.Spot || inVain || r.members[e.cfg.Self].hasVote() {
		return false
	}
	return len(r.line.changes) == 0 && r.hasLastingVoter()
}

// inReserve reports whether this node coordinates only if no voter does.
func (e *Election) inReserve() bool {
	_, listed := e.memory.line.place(e.cfg.Self)
	return (e.cfg.Spot || e.retired) && listed && !e.memory.line.votes(e.cfg.Self)
}

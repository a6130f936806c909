package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member is known by its address. One that moves is a newcomer, and a majority writes off its old address. But if half
// of a site moves at once, there is no majority left to do that. So a node remembers the address under which its roster
// lists it, and says so when it joins. Once the members that are present would be a majority under their old addresses,
// the coordinator gives the old votes to the new addresses, all in one step.
//
// No node counts twice. One whose new address has a vote already casts that vote, and hands over none.

// formerly returns this node's old address, for as long as the roster lists that and gives the new one no vote.
func (e *Election) formerly() wire.Addr {
	known := e.knownLine()
	_, listed := known.place(e.memory.self)
	if _, at, found := known.find(e.cfg.Self); !listed || e.memory.self == e.cfg.Self || (found && !known.order[at].voteless) {
		return wire.Addr{}
	}
	return e.memory.self
}

// followMoves replaces the old addresses of the members that have moved, if that gives the coordinator a majority.
func (r *Roster) followMoves(now time.Time) {
	if r.hasMajority || r.phase.firstBoot() {
		return
	}
	var movers []*Entry
	claimed, votes := map[*Entry]bool{}, 0
	for m := range r.all {
		old := r.members[m.formerly]
		if !m.Present() || m.hasVote() || old == nil || old.Link != nil || claimed[old] {
			continue
		}
		movers, claimed[old] = append(movers, m), true
		if old.hasVote() {
			votes++
		}
	}
	if votes == 0 || 2*(r.presentVoters()-len(r.newVoters)+votes) <= r.count((*Entry).hasVote) {
		return
	}
	for _, m := range movers {
		old := r.members[m.formerly]
		if old.hasVote() {
			r.addToLine(m, voter)
		}
		r.remove(old)
		r.coverage.forget(old.Addr)
		r.probes.forget(old.Addr)
		r.moved[old.Addr] = m.Addr
	}
	r.recount(now)
}

// renamed returns the addresses of another node's roster, with those that followMoves has replaced brought up to date.
func (r *Roster) renamed(addrs []wire.Addr) []wire.Addr {
	addrs = slices.Clone(addrs)
	for i, addr := range addrs {
		if to, moved := r.moved[addr]; moved && r.members[addr] == nil {
			addrs[i] = to
		}
	}
	return addrs
}

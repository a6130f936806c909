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
// No node counts twice. One whose new address has a vote already casts that vote. Its own passes to the node that has left
// that address, if that one is present too.

// formerly returns this node's old address, for as long as the roster lists that and no majority has given it a vote.
func (e *Election) formerly() wire.Addr {
	known := e.knownLine()
	_, listed := known.place(e.memory.self)
	_, at, found := known.find(e.cfg.Self)
	if !listed || e.memory.self == e.cfg.Self || (found && !known.order[at].voteless && e.Majority()) {
		return wire.Addr{}
	}
	return e.memory.self
}

// noteMove stops the wait for a report from the address that a member has left. What was held there is reported from the new one.
func (r *Roster) noteMove(m *Entry) {
	if old := r.members[m.formerly]; old != nil && !old.Present() {
		old.accounted = true
	}
}

// vacated returns the address whose place a member can take: its old one, or that of whoever has moved there. It may be nil.
func (r *Roster) vacated(m *Entry) *Entry {
	for range r.present {
		if m = r.members[m.formerly]; m == nil || (!m.Present() && !m.joining()) {
			return m
		}
		if !m.Present() || !m.hasVote() { // It may yet take that place itself.
			return nil
		}
	}
	return nil
}

// followMoves replaces the old addresses of the members that have moved, if that gives the coordinator a majority.
func (r *Roster) followMoves(now time.Time) {
	if r.hasMajority || r.phase.firstBoot() {
		return
	}
	var moves [][2]*Entry
	claimed, votes := map[*Entry]bool{}, 0
	for m := range r.all {
		if !m.Present() || m.hasVote() {
			continue
		}
		old := r.vacated(m)
		if old == nil || claimed[old] {
			continue
		}
		moves, claimed[old] = append(moves, [2]*Entry{old, m}), true
		if old.hasVote() {
			votes++
		}
	}
	if votes == 0 || 2*(r.tally.presentVoters+votes) <= r.tally.votes {
		return
	}
	for _, move := range moves {
		old, m := move[0], move[1]
		if old.hasVote() {
			r.addToLine(m, voter)
		}
		r.registrar.listDeparture(now, old)
		r.hangUp(old)
		r.remove(old)
		r.coverage.forget(old.Addr)
		r.prober.forget(old.Addr)
		r.moved[old.Addr] = m.Addr
	}
	r.adoptChanges(now, r.renamed(r.line.unconfirmed()))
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

// renameAll returns some addresses with one of them replaced.
func renameAll(addrs []wire.Addr, from, to wire.Addr) []wire.Addr {
	addrs = slices.Clone(addrs)
	for i, addr := range addrs {
		if addr == from {
			addrs[i] = to
		}
	}
	return addrs
}

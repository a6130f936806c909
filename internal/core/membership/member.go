package membership

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Presence is what the coordinator believes about a member.
type Presence uint8

// A member goes between Present and Silent any number of times, then is Dead.
const (
	// Silent members may be alive, and may still hold what they held.
	Silent Presence = iota
	Present
	Dead
)

// Change is a member's new presence.
type Change struct {
	Addr     wire.Addr
	Presence Presence
}

// Member is one entry of the roster.
type Member struct {
	Addr wire.Addr
	Rack string
	// Link is the member's session, or nil.
	Link wire.Link

	presence Presence
	heard    time.Time

	// Its vote; see majority.go.
	nonVoter bool
	listed   time.Time // when it became a novice; zero if it came from an earlier roster

	// What its word is worth; see term.go.
	current bool      // it has reported since anyone else can have coordinated it
	witness bool      // it has run throughout the gap, and would know of a term in it
	backlog time.Time // until when its reports may be old ones

	// Whether its process is gone; see death.go.
	presumed bool // it is only a seed's address, where there may never have been a node
	refusals refusals

	// Its session; see session.go.
	reported bool
	nextBeat time.Time // the earliest time for its next heartbeat; zero before the first
	cursor   int       // its place in the changelog
}

// Present reports whether the member can be reached.
func (m *Member) Present() bool { return m.presence == Present }

// membership is the nodes that are not dead. Each is either in line or a guest.
type membership struct {
	members   map[wire.Addr]*Member
	line      line
	nonVoters []*Member
	novices   []*Member // in line, though perhaps not in everyone's copy; oldest first
	present   int

	log     changelog // of the line, for the members
	changes []Change  // of presence, for the coordinator
}

// all visits the members in order of succession, and then the guests.
func (ms *membership) all(probe func(*Member) bool) {
	for _, entry := range ms.line.order {
		if !probe(ms.members[entry.addr]) {
			return
		}
	}
	for _, m := range ms.nonVoters {
		if !probe(m) {
			return
		}
	}
}

func (ms *membership) isPresent(addr wire.Addr) bool {
	m := ms.members[addr]
	return m != nil && m.Present()
}

// interval is how often the members are asked to report.
func (ms *membership) interval() time.Duration { return interval(ms.present) }

// receive returns a member, or else makes the node a guest.
func (ms *membership) receive(now time.Time, addr wire.Addr) *Member {
	m := ms.members[addr]
	if m == nil {
		m = &Member{Addr: addr, heard: now, nonVoter: true}
		ms.members[addr], ms.nonVoters = m, append(ms.nonVoters, m)
	}
	return m
}

// list puts a guest in line.
func (ms *membership) list(m *Member) {
	m.nonVoter, ms.nonVoters = false, without(ms.nonVoters, m)
	ms.line.add(m.Addr)
	ms.log.add(m.Addr)
}

func (ms *membership) remove(m *Member) {
	ms.set(m, Dead)
	delete(ms.members, m.Addr)
	ms.nonVoters, ms.novices = without(ms.nonVoters, m), without(ms.novices, m)
	ms.line.remove(m.Addr)
	ms.log.add(m.Addr)
}

func (ms *membership) set(m *Member, presence Presence) {
	if m.presence == presence {
		return
	}
	if m.presence == Present {
		ms.present--
	} else if presence == Present {
		ms.present++
	}
	m.presence = presence
	ms.changes = append(ms.changes, Change{m.Addr, presence})
}

func without[T comparable](list []T, item T) []T {
	return slices.DeleteFunc(list, func(other T) bool { return other == item })
}

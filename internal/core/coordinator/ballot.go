package coordinator

import (
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// ballot holds a term's leases back until a majority has heard of the term. Whoever
// leads next has a majority too, so it hears of the term in turn, and knows that a
// copy from an earlier one is out of date.
//
// That a majority is present would not do. Members that can no longer hear the
// coordinator go on reporting for a while, and the first of them to fall silent may
// be the successor that has just been replaced.
type ballot struct {
	roster *membership.Roster

	term               uint64
	knowers            map[wire.Link]bool // the sessions that have reported the term, until it is carried
	announced, carried bool
}

// follow starts a new ballot if the term has changed.
func (b *ballot) follow() {
	if latest, _ := b.roster.Terms(); latest != b.term || b.knowers == nil {
		*b = ballot{roster: b.roster, term: latest, knowers: map[wire.Link]bool{}}
	}
}

// hear takes the term in a session's report.
func (b *ballot) hear(link wire.Link, term uint64) {
	if b.follow(); term == b.term && !b.carried {
		b.knowers[link] = true
	}
}

// passed reports whether a majority knows of the latest term. Call it when leases
// are waiting: it asks the members at once, where otherwise their next beat would.
func (b *ballot) passed() bool {
	b.follow()
	b.carried = b.carried || b.roster.HasQuorum(func(m *membership.Member) bool { return b.knowers[m.Link] })
	if !b.carried && !b.announced {
		b.announced = true
		b.roster.Announce()
	}
	return b.carried
}

package availability

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxAccused bounds one member's accusations.
const maxAccused = 64

// Accuse replaces the list of peers that a member bans. Without it, a liar that
// claimed to hold a piece could keep the site from ever fetching it.
func (t *Tracker) Accuse(m *Member, accused []wire.Addr) {
	if accused = accused[:min(len(accused), maxAccused)]; !slices.Equal(accused, m.accused) {
		m.accused = slices.Clone(accused)
		t.touchAll(m)
	}
}

// discount decides whose holdings of the file count for nothing.
//
// A node with bad memory accuses every peer that it meets, so an accusation is
// weighed only where it must be: for a file that the accuser is waiting for. Where
// accusers accuse each other, the less accused is believed. One of them always is,
// so somebody is left to fetch the file; once it has, the rest get their turn.
func (f *File) discount() {
	var accusers []*Member
	for _, h := range f.Holdings {
		if h.discounted = false; len(h.Member.accused) > 0 && h.Member.present && h.Wants() {
			accusers = append(accusers, h.Member)
		}
	}
	if len(accusers) == 0 {
		return
	}
	charges := map[wire.Addr]int{}
	for _, m := range accusers {
		for _, addr := range m.accused {
			charges[addr]++
		}
	}
	slices.SortStableFunc(accusers, func(a, b *Member) int { return charges[a.Addr] - charges[b.Addr] })
	believed, discounted := map[wire.Addr]bool{}, map[wire.Addr]bool{}
	for _, m := range accusers {
		if discounted[m.Addr] {
			continue
		}
		believed[m.Addr] = true
		for _, addr := range m.accused {
			discounted[addr] = !believed[addr]
		}
	}
	for _, h := range f.Holdings {
		h.discounted = discounted[h.Member.Addr]
	}
}

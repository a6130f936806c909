package availability

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxAccused bounds one member's accusations.
const maxAccused = 64

// Accuse replaces the list of peers that a member has banned or suspects. Their holdings may then be ignored. Otherwise
// a faulty member that claimed to hold a piece could keep the site from ever fetching it.
func (t *Tracker) Accuse(m *Member, accused []wire.Addr) {
	accused = accused[:min(len(accused), maxAccused)]
	if !slices.Equal(accused, m.accused) {
		m.accused = slices.Clone(accused)
		t.touchAll(m)
	}
}

// discount decides whose holdings of the file to ignore, because they are accused.
//
// A node with faulty memory accuses every peer that it meets, so an accusation counts only where it has to: for a file
// that the accuser is waiting for. Where accusers accuse each other, the one with fewer accusations against it is
// believed. At least one is always believed, so somebody is left to fetch the file. Once that member has the file, its
// accusations no longer count for it, and those of the others do.
func (f *File) discount() {
	var accusers []*Member
	for _, h := range f.Holdings {
		h.discounted = false
		if len(h.Member.accused) > 0 && h.Member.present && h.Wants() {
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
	believed := map[wire.Addr]bool{}
	discounted := map[wire.Addr]bool{}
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

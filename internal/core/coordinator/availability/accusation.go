package availability

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxAccused bounds one member's accusations.
const maxAccused = 64

// Accuse replaces the lists of peers that a member has banned, and that it suspects. The holdings of the first may be
// ignored, or a faulty member that claimed to hold a piece could keep the site from ever fetching it. A suspect may
// only be out of reach; see withheld.go.
func (t *Tracker) Accuse(m *Member, accused, suspects []wire.Addr) {
	accused = slices.Clone(accused[:min(len(accused), maxAccused)])
	suspects = suspects[:min(len(suspects), maxAccused)]
	var waitedFor, givenUp []wire.Addr
	for _, addr := range suspects {
		if slices.Contains(m.givenUp, addr) {
			givenUp = append(givenUp, addr)
		} else {
			waitedFor = append(waitedFor, addr)
		}
	}
	m.suspects, m.givenUp = waitedFor, givenUp
	if accused = append(accused, givenUp...); !slices.Equal(accused, m.accused) {
		m.accused = accused
		t.touchAll(m)
	}
}

// discount decides whose holdings of the file to ignore, because they are accused.
func (f *File) discount() {
	discounted := f.believed(func(m *Member) []wire.Addr { return m.accused })
	for _, h := range f.Holdings {
		h.discounted = discounted[h.Member.Addr]
	}
}

// believed returns the members against whom some kind of charge stands for this file.
//
// A node with faulty memory accuses every peer that it meets, so an accusation counts only where it has to: for a file
// that the accuser is waiting for. Where accusers accuse each other, the one with fewer accusations against it is
// believed. At least one is always believed, so somebody is left to fetch the file. Once that member has the file, its
// accusations no longer count for it, and those of the others do.
func (f *File) believed(chargesOf func(*Member) []wire.Addr) map[wire.Addr]bool {
	var accusers []*Member
	for _, h := range f.Holdings {
		if len(chargesOf(h.Member)) > 0 && h.Member.present && h.Wants() {
			accusers = append(accusers, h.Member)
		}
	}
	if len(accusers) == 0 {
		return nil
	}
	charges := map[wire.Addr]int{}
	for _, m := range accusers {
		for _, addr := range chargesOf(m) {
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
		for _, addr := range chargesOf(m) {
			discounted[addr] = !believed[addr]
		}
	}
	return discounted
}

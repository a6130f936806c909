package availability

import (
	"cmp"
	"maps"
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
	var waitedFor []wire.Addr
	var debts map[wire.Addr]*debt
	if len(suspects) > 0 {
		debts = map[wire.Addr]*debt{}
	}
	for _, addr := range suspects {
		if debts[addr] = cmp.Or(m.debts[addr], &debt{}); debts[addr].givenUp {
			accused = append(accused, addr)
		} else {
			waitedFor = append(waitedFor, addr)
		}
	}
	changed := !slices.Equal(accused, m.accused) || len(waitedFor) != len(m.suspects)
	if m.accused, m.suspects, m.debts = accused, waitedFor, debts; changed {
		m.recount()
	}
}

// discount decides whose holdings of the file to ignore, because they are accused.
func (f *File) discount() {
	if f.judged || len(f.sums.lists[asAccuser])+len(f.discounted) == 0 {
		return
	}
	before := f.discounted
	f.discounted = f.believed(func(m *Member) []wire.Addr { return m.accused })
	for _, h := range slices.Concat(before, f.discounted) {
		if discounted := slices.Contains(f.discounted, h); discounted != h.discounted {
			h.discounted = discounted
			h.count()
		}
	}
	f.judged = true
}

// believed returns the file's holdings against whose members some kind of charge stands.
//
// A node with faulty memory accuses every peer that it meets, so an accusation counts only where it has to: for a file
// that the accuser is waiting for. Where accusers accuse each other, the one with fewer accusations against it is
// believed. At least one is always believed, so somebody is left to fetch the file. Once that member has the file, its
// accusations no longer count for it, and those of the others do.
func (f *File) believed(chargesOf func(*Member) []wire.Addr) (charged []*Holding) {
	var accusers []*Member
	for _, h := range f.sums.lists[asAccuser] {
		if len(chargesOf(h.Member)) > 0 {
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
	for _, addr := range slices.SortedFunc(maps.Keys(discounted), wire.Addr.Compare) {
		if m := f.tracker.members[addr]; discounted[addr] && m != nil && m.holdings[f.Key] != nil {
			charged = append(charged, m.holdings[f.Key])
		}
	}
	return charged
}

// Suspected reports whether some member that waits for the file has long had nothing from the given one.
func (f *File) Suspected(m *Member) bool {
	return slices.ContainsFunc(f.sums.lists[asAccuser], func(h *Holding) bool { return h.Member.debts[m.Addr] != nil })
}

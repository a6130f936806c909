package jobs

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// participants is the machines that have a part in one release.
type participants struct {
	wire.Release
	machines []wire.Machine
	places   []int // each machine's index in the site's list of members
}

func (b *Board) summary(recipients []Recipient) *wire.Summary {
	s := &wire.Summary{Site: b.cfg.Name, Coordinator: b.cfg.Self, Others: b.cfg.Others, Holdups: b.holdups.named}
	warnings := b.cfg.Site.Warnings()
	for _, warning := range warnings[:min(len(warnings), wire.MaxWarnings)] {
		s.Warnings = append(s.Warnings, Clip(warning))
	}
	byRelease := map[uint64]*participants{}
	for place, m := range recipients {
		node := cmp.Or(b.statuses[m.Addr], &wire.JobReport{})
		s.Machines = append(s.Machines, Clip(Name(wire.Machine{Addr: m.Addr, Name: b.name(m.Addr)})))
		s.Received = s.Received.Plus(node.Received)
		if m.Link == nil {
			s.Silent = append(s.Silent, place)
		} else {
			s.Rates = s.Rates.Plus(node.Rates)
		}
		for _, job := range node.Releases {
			if b.outlines[job.ID].ID == 0 {
				continue // Without its outline, the release would be shown as private.
			}
			if byRelease[job.ID] == nil {
				byRelease[job.ID] = &participants{Release: wire.Release{ID: job.ID, Rest: math.MaxInt64}}
			}
			byRelease[job.ID].add(place, m.machine(b.name(m.Addr), job), job)
		}
	}
	recent := slices.SortedFunc(maps.Values(byRelease), func(a, b *participants) int {
		return cmp.Or(cmp.Compare(a.Rest, b.Rest), cmp.Compare(b.Wanted, a.Wanted), cmp.Compare(a.ID, b.ID))
	})
	for _, c := range recent[:min(len(recent), wire.MaxReleases)] {
		s.Releases = append(s.Releases, b.release(c, len(recipients)))
	}
	return s
}

func (c *participants) add(place int, m wire.Machine, job wire.Job) {
	c.machines = append(c.machines, m)
	c.places = append(c.places, place)
	c.Held += m.Held
	c.Wanted += m.Size
	c.Rate += m.Rate
	c.Received = c.Received.Plus(job.Received)
	c.Size = max(c.Size, m.Size)
	c.Longest = max(c.Longest, m.Elapsed)
	c.Rest = min(c.Rest, job.Rest)
}

func (b *Board) release(c *participants, members int) wire.Release {
	r := c.Release
	outline := b.outlines[c.ID]
	r.Name = outline.Name
	r.Commit = outline.Commit
	r.Levels = bytes.Repeat([]byte{wire.LevelUninvolved}, members)
	for i, m := range c.machines {
		r.Levels[c.places[i]] = level(m.Progress)
	}
	for _, i := range Stragglers(c.machines) {
		if c.machines[i].Phase == wire.Working {
			r.Levels[c.places[i]] += wire.LevelStraggling
		}
		if len(r.Stragglers) < wire.MaxStragglers {
			r.Stragglers = append(r.Stragglers, c.machines[i])
		}
	}
	if slices.ContainsFunc(c.machines, func(m wire.Machine) bool { return m.Phase == wire.Working }) {
		r.Files = b.mapFiles(outline)
	}
	return r
}

func level(p wire.Progress) byte {
	switch p.Phase {
	case wire.Done:
		return wire.LevelDone
	case wire.Failed:
		return wire.LevelFailed
	case wire.Working:
		return byte(min(100*p.Held/max(p.Size, 1), 99))
	default:
		return wire.LevelSilent
	}
}

// mapFiles returns how many copies there are of the pieces of each file of a release that the site holds or wants.
func (b *Board) mapFiles(outline wire.Outline) (files []wire.FileMap) {
	var total int64
	for _, f := range outline.Files {
		if b.cfg.Tracker.Lookup(b.began, f.Key) != nil {
			total += f.Key.Size
		}
	}
	for _, outlined := range outline.Files {
		if f := b.cfg.Tracker.File(outlined.Key); f != nil && f.Key.Size > 0 {
			cells := min(max(int(wire.MaxCells*f.Key.Size/total), 1), f.Layout.Pieces())
			counts := copies(f, b.cfg.Tracker.StoredCopies(f), b.cfg.Site.Fetching(f), cells)
			files = append(files, wire.FileMap{Path: outlined.Path, Size: f.Key.Size, Cells: counts})
		}
	}
	return files
}

// copies divides a file into cells, and counts the copies of one piece in each. Counting every piece would take members
// × pieces steps. Only the counts of zero and one need to be exact, and the tracker has those already.
func copies(f *availability.File, stored int, fetching *bitset.BitSet, cells int) []int {
	counts := make([]int, cells)
	samples := make([]uint, cells)
	pieces := f.Layout.Pieces()
	for cell := range cells {
		samples[cell] = uint(cell * pieces / cells)
		counts[cell] = stored
	}
	for _, h := range f.Holdings {
		if held := h.Held(); h.Member.Present() {
			for cell, piece := range samples {
				if held.Test(piece) {
					counts[cell]++
				}
			}
		}
	}
	tally := f.Tally()
	for piece := range uint(pieces) {
		count := &counts[(int(piece+1)*cells-1)/pieces]
		switch {
		case tally.Twice.Test(piece):
		case tally.Once.Test(piece):
			*count = min(*count, 1)
		case fetching.Test(piece):
			*count = wire.CellFetching
		default:
			*count = min(*count, 0)
		}
	}
	return counts
}

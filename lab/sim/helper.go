package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A cached piece counts as held for promise 3, like one on a disk, and is written off if its process ends or dies.
// Dropping a piece does not write it off, so fetching it again counts against the site's bound, with two exceptions:
//
//   - An asker had stored it, and every machine that had it has died.
//   - It was lent, and has been out of the site's reach for as long as it takes to give up a member, or the helper
//     that remembers lending it has died.

// OpenCache implements core.Host.
func (p *process) OpenCache(key source.Key) {
	p.world.say(p.name, "helps with %s", fileName(key))
	p.slots[key] = &slot{key: key, file: newFile(key), cached: true, begun: map[int]int64{}}
}

// DropCached implements core.Host.
func (p *process) DropCached(key source.Key, pieces *bitset.BitSet) {
	p.slots[key].file.held.InPlaceDifference(pieces)
	p.site.lose(key, pieces.Intersection(p.site.bill(key).stored))
}

// loan is a piece that a site has fetched for another.
type loan struct {
	helper *process
	at     time.Duration
	// offered is when a live machine of another site last had it within this site's reach.
	offered time.Duration
}

// reviewLoans notes which of the pieces that a site has lent it could take back now.
func (w *world) reviewLoans(s *place) {
	for key, b := range s.bills {
		for piece, l := range b.loans {
			if slices.ContainsFunc(w.machines, func(m *machine) bool {
				return m.site != s && m.offers(s) && m.holds(key, uint(piece))
			}) {
				l.offered = w.now
			}
		}
	}
}

// offers reports whether a machine could send pieces to another site.
func (m *machine) offers(to *place) bool {
	return m.process != nil && m.process.running() && m.life.cuts == 0 &&
		!slices.ContainsFunc(to.machines, func(other *machine) bool { return m.world.network.parts(m, other) })
}

// lapsedLoan reports whether the fetch of a piece that was lent before is excused.
func (f *fetch) lapsedLoan(piece int) bool {
	l := f.site.bill(f.Key).loans[piece]
	if l == nil || slices.ContainsFunc(f.site.machines, func(m *machine) bool { return m.holds(f.Key, uint(piece)) }) {
		return false
	}
	held := slices.ContainsFunc(f.world.machines, func(m *machine) bool { return m.holds(f.Key, uint(piece)) })
	forgotten := l.helper.ended || l.helper.life.died > l.at
	return forgotten || (!f.Lent && (!held || f.began-l.offered > f.world.DeadAfter-silenceMargin))
}

// storeCached moves a cached file to the disk. Running fetches follow it there.
func (p *process) storeCached(key source.Key) {
	p.operate(key, diskDelay, func(sl *slot) {
		p.disk.files = slices.DeleteFunc(p.disk.files, func(f *file) bool { return f.key == key })
		p.disk.files = append(p.disk.files, sl.file)
		for piece := range sl.file.held.EachSet() {
			sl.file.contents[piece].written = p.world.now
		}
		sl.cached = false
		sl.loaded = true
		p.load(sl, false)
	})
}

// Locate implements core.Host. Every simulated release is public.
func (p *process) Locate(key source.Key) {
	listing := p.world.releases[key.Digest[1]].listing
	p.later(0, func() {
		p.core.Send(&wire.Source{Key: key, Repo: listing.Repo, Commit: listing.Commit, Path: fileName(key)})
	})
}

// copyOf returns what a machine has of a file, in its cache or on its disk, or nil.
func (m *machine) copyOf(key source.Key) *file {
	if m.process != nil && m.process.slots[key] != nil && m.process.slots[key].cached {
		return m.process.slots[key].file
	}
	return m.disk.file(key)
}

// loseCaches writes off the pieces that a process has only in memory.
func (p *process) loseCaches() {
	for key, sl := range p.slots {
		if sl.cached {
			p.site.lose(key, sl.file.held)
		}
	}
}

// checkCache fails the run if a process holds more for others than it has offered to.
func (p *process) checkCache() {
	var bytes int64
	for key, sl := range p.slots {
		if !sl.cached || slices.ContainsFunc(p.pulls, func(pull *pull) bool { return slices.Contains(pull.lacks, key) }) {
			continue
		}
		for piece := range sl.file.held.EachSet() {
			bytes += key.Layout().Length(int(piece))
		}
	}
	p.world.result.MostCached = max(p.world.result.MostCached, bytes)
	if bytes > p.site.HelperCache {
		p.world.fail("%s caches %d bytes, and has offered %d", p.name, bytes, p.site.HelperCache)
	}
}

// DrawHelpers returns the scenario of Draw with helpers put to work. Either only some machines of each site reach the
// hub, or some sites ask late or never and lend their links meanwhile. The caches are often smaller than a file.
func DrawHelpers(seed uint64) Scenario {
	s := Draw(seed)
	d := dice{rand.New(rand.NewPCG(seed, 2))}
	for i := range s.Sites {
		s.Sites[i].HelperCache = oneOf[int64](d, 2, 8, 512) * MiB
	}
	deadLink := slices.ContainsFunc(s.Faults, func(f Fault) bool {
		return f.For == Forever && (f.Kind == HubStalls || f.Kind == HubDown)
	})
	switch {
	case deadLink:
	case len(s.Sites) > 1 && !d.oneIn(4):
		s.askApart(d)
	default:
		s.addGateways(d)
	}
	return s
}

// askApart has every site but the first ask later, or not at all.
func (s *Scenario) askApart(d dice) {
	s.WANRate = oneOf[int64](d, 1, 4, 16) * MiB
	for site := 1; site < len(s.Sites); site++ {
		s.Sites[site].NoLending = d.oneIn(8)
		delay := oneOf(d, Forever, d.upTo(3*time.Second), d.upTo(2*time.Minute))
		s.Pulls = slices.DeleteFunc(s.Pulls, func(p Pull) bool { return p.Site == site && delay == Forever })
		for i, p := range s.Pulls {
			if p.Site == site {
				s.Pulls[i].At += delay
			}
		}
	}
}

// addGateways leaves one or two machines of each site with a way to the hub, and they seldom ask. Every machine comes
// back from its faults, since a site without a gateway can get nothing.
func (s *Scenario) addGateways(d dice) {
	for i := range s.Sites {
		site := &s.Sites[i]
		site.Gateways = min(1+d.IntN(2), site.Nodes)
		if !d.oneIn(4) {
			s.Pulls = slices.DeleteFunc(s.Pulls, func(p Pull) bool { return p.Site == i && p.Node >= site.Nodes-site.Gateways })
		}
	}
	for i, f := range s.Faults {
		if f.For == Forever {
			s.Faults[i].For = 2 * s.DeadAfter
		}
	}
}

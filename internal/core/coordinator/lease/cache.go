package lease

import (
	"maps"
	"math"
	"sync"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// The coordinator decides what leaves a helper's cache, because only it knows who else has a piece.
//
// Invariant: while anybody waits for a file, a cached piece is dropped only if a member that is present has it on
// disk, or if only other sites wanted it and all of them have it. A full cache stops leases, and loses nothing.

const (
	// cacheReviewPause is the time between checks of the helpers' caches.
	cacheReviewPause = 50 * time.Millisecond
	// Pieces that an asker has stored are dropped only once a cache is more than 1/keptShare full. Until then they
	// serve members that ask later, and survive the failure of that asker.
	keptShare = 4
	// keepUndelivered is how long helpers keep pieces that nobody else has, once nobody waits for them.
	keepUndelivered = 5 * time.Minute
	// lentCache is how much of its cache a helper fills for other sites, so that lending costs an idle machine little
	// memory. It is three of the largest pieces.
	lentCache = 48 << 20
)

// cacheUse returns how many bytes each helper holds in its cache.
func (p *plan) cacheUse() map[*availability.Member]int64 {
	if p.cached == nil {
		p.cached = map[*availability.Member]int64{}
		for key := range p.helpers.teams {
			f := p.cfg.Tracker.File(key)
			for _, h := range helpersOf(f) {
				if h.Helping == wire.Cached {
					p.cached[h.Member] += f.Bytes(h.Held())
				}
			}
		}
	}
	return p.cached
}

// room returns how many more bytes of a file a helper can be leased.
func (p *plan) room(h *availability.Holding) int64 {
	if h.Helping != wire.Cached {
		return math.MaxInt64
	}
	return p.cacheSize(h) - p.committed(h.Member)
}

// cacheSize returns how full a helper's cache may get for the sake of a file.
func (p *plan) cacheSize(h *availability.Holding) int64 {
	size := p.helpers.offers[h.Member].Cache
	if key := h.File().Key; p.borrowed(key) && !p.cfg.Tracker.IsWanted(key) {
		return min(size, lentCache)
	}
	return size
}

// committed returns the bytes that are in a helper's cache, or on their way there.
func (p *plan) committed(m *availability.Member) int64 {
	bytes := p.cacheUse()[m]
	for _, l := range p.leases {
		if h := m.Holding(l.Key); l.to == m && l.Source != nil && h != nil {
			f := p.cfg.Tracker.File(l.Key)
			bytes += f.Bytes(f.Run(l.First, l.Count).Difference(h.Held()))
		}
	}
	return bytes
}

// tendCaches has helpers drop the pieces that have been delivered, and dismisses those of files that nobody waits for.
func (p *plan) tendCaches() {
	if len(p.helpers.teams) == 0 || p.now.Sub(p.helpers.reviewed) < cacheReviewPause {
		return
	}
	p.helpers.reviewed = p.now
	for _, key := range p.helpers.keys() {
		team := p.helpers.teams[key]
		f := p.cfg.Tracker.File(key)
		maps.DeleteFunc(team.barred, func(_ *availability.Member, until time.Time) bool { return p.now.After(until) })
		// A silent asker still counts, and so may a member that has yet to report.
		if p.Blocked != "" || p.Awaiting || p.borrowed(key) || p.cfg.Tracker.IsWanted(key) {
			team.needed = p.now
		}
		if idle := p.now.Sub(team.needed); idle > helpLinger && (idle > keepUndelivered || !p.worthKeeping(f, team)) {
			p.dismiss(key, f)
		} else if f != nil {
			p.trimCaches(f, team)
		}
	}
}

// worthKeeping reports whether the caches have room to spare for a file that nobody waits for, and hold a piece of it
// that the next asker could otherwise get only from the origin again, or from a weak uploader.
func (p *plan) worthKeeping(f *availability.File, team *team) (worth bool) {
	if f == nil || (p.cfg.Tracker.StoredCopies(f) > 0 && team.weak.since.IsZero()) {
		return false
	}
	delivered := p.delivered(f, team.weak.spreadable(f))
	for _, h := range helpersOf(f) {
		if h.Helping != wire.Cached || delivered.IsSuperSet(h.Held()) {
			continue
		}
		if len(p.needs)+len(p.lent) > 0 && p.room(h) < p.cacheSize(h)/keptShare {
			return false
		}
		worth = true
	}
	return worth
}

// dismiss tells the helpers of a file to stop. If one misses the message, its next report recreates the team, and it is
// told again.
func (p *plan) dismiss(key source.Key, f *availability.File) {
	delete(p.helpers.teams, key)
	if f == nil {
		return
	}
	for _, h := range f.Holdings {
		if h.Helping != wire.NotHelping {
			p.cfg.Send(h.Member.Addr, &wire.Help{Key: key, End: true})
		}
	}
	// Pieces that no asker ever took were fetched in vain.
	p.book.WriteOff(f, f.Tally().Once.Difference(p.delivered(f, stored(f))))
}

// trimCaches makes room in the caches that hold pieces of a file. A piece that only weak uploaders have goes last.
func (p *plan) trimCaches(f *availability.File, team *team) {
	delivered := sync.OnceValue(func() *bitset.BitSet { return p.delivered(f, team.weak.spreadable(f)) })
	taken := sync.OnceValue(func() *bitset.BitSet { return delivered().Union(team.weak.taken(p.now, f)) })
	for _, h := range helpersOf(f) {
		if h.Helping != wire.Cached || !h.Member.Present() {
			continue
		}
		spare := delivered
		switch size, used := p.cacheSize(h), p.committed(h.Member); {
		case used <= size/keptShare:
			continue
		case size-used < max(size/keptShare, f.Layout.PieceLength):
			spare = taken
		}
		if drop := spare().Intersection(h.Held()); drop.Any() {
			p.cfg.Send(h.Member.Addr, &wire.Help{Key: f.Key, Drop: wire.Pack(drop)})
		}
	}
}

// delivered adds to some stored pieces of a file those that were lent, and that no other site still needs.
func (p *plan) delivered(f *availability.File, pieces *bitset.BitSet) *bitset.BitSet {
	if p.cfg.Tracker.IsWanted(f.Key) || p.Blocked != "" || p.Awaiting {
		return pieces
	}
	if lacks := p.lackedRemotely(f); lacks != nil {
		pieces.InPlaceUnion(f.All().Difference(lacks))
	} else if lent := p.book.Lent(f.Key); lent != nil {
		pieces.InPlaceUnion(lent) // Its borrowers have finished.
	}
	return pieces
}

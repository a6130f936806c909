package core

import (
	"maps"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file is the member's part as a helper: it fetches pieces of a file that only others want, and serves them from
// a cache. It drops a piece only when the coordinator says so, since it cannot know who else has the piece.

// helpAbandonedAfter is how long a helper keeps a file that nobody trades in and no lease concerns. The coordinator
// normally ends the help much sooner, but one of an older release does not know how.
const helpAbandonedAfter = 10 * time.Minute

// lentRecord is the pieces of one file that this node has taken from the origin for other sites. A new coordinator is
// told of them, because they still count toward what the file has cost the site.
type lentRecord struct {
	pieces *bitset.BitSet
	last   time.Time
}

// help follows the coordinator's instructions to a helper.
func (m *Member) help(msg *wire.Help) {
	h := m.holdings[msg.Key]
	if msg.End {
		if h != nil {
			m.stopHelping(h)
		}
		return
	}
	if m.cfg.HelperCache == 0 {
		return
	}
	h = m.holding(msg.Key)
	if h.helping == wire.NotHelping {
		m.startHelping(h)
	}
	if msg.Store && h.helping != wire.NotHelping {
		m.copyFromPeers(h)
	}
	if h.helping != wire.Cached {
		return
	}
	pieces := h.key.Layout().Pieces()
	held := m.swarm.Held(h.key)
	if drop := msg.Drop.Unpack(pieces).Intersection(held); drop.Any() {
		m.host.DropCached(h.key, drop)
		m.swarm.Load(h.key, wire.Partial, held.Difference(drop))
		m.touch(h, true) // Leases may be waiting for the room.
	}
}

func (m *Member) startHelping(h *holding) {
	m.touch(h, true)
	h.used = m.now
	switch {
	case h.state == wire.Sealed || h.want.Any():
	case h.open || h.state == wire.Unproven || h.state == wire.Doubted || h.bits != nil:
		h.helping = wire.Stored
		m.openFile(h, false)
	default:
		h.helping = wire.Cached
		h.state = wire.Partial
		h.open = true
		m.open = append(m.open, h)
		m.host.OpenCache(h.key)
		m.swarm.Add(h.key)
		m.swarm.Load(h.key, wire.Partial, bitset.New(uint(h.key.Layout().Pieces())))
	}
}

// cacheHasRoom reports whether the cache can take a lease's pieces. The coordinator keeps the same count, but the
// node's memory must not depend on that.
func (m *Member) cacheHasRoom(granted wire.Lease) bool {
	var bytes int64
	for _, h := range m.open {
		if h.helping != wire.Cached {
			continue
		}
		layout, pieces := h.key.Layout(), m.swarm.Held(h.key).Clone()
		for _, l := range append(slices.Clip(m.leases), &lease{Lease: granted}) {
			for piece := l.First; l.Key == h.key && piece < l.First+l.Count; piece++ {
				pieces.Set(uint(piece))
			}
		}
		for piece := range pieces.EachSet() {
			bytes += layout.Length(int(piece))
		}
	}
	return bytes <= m.cfg.HelperCache
}

func (m *Member) stopHelping(h *holding) {
	if h.helping == wire.Cached {
		h.state = wire.Gone
		h.id = manifest.Hash{}
		m.closeFile(h)
	}
	h.helping = wire.NotHelping
	h.copying = false
	m.tellSwarm(h)
	m.touch(h, false)
}

// copyFromPeers has the swarm bring all of a file into the store, as if a local caller wanted it.
func (m *Member) copyFromPeers(h *holding) {
	if h.helping == wire.Cached {
		m.storeCached(h)
	}
	h.copying = true
	m.tellSwarm(h)
}

// tellSwarm says whether the swarm should get a file's pieces from peers. They cannot be written to a cache.
func (m *Member) tellSwarm(h *holding) {
	if !h.open || h.helping == wire.Cached || h.storing {
		return
	}
	want := h.want
	if h.copying && !want.Any() {
		want.Release = 1 // Any number but zero will do.
	}
	m.swarm.Want(h.key, want)
}

// storeCached moves a cached file into the store, because this machine now needs all of it. The swarm goes on serving
// the cached pieces meanwhile, and leases go on running.
func (m *Member) storeCached(h *holding) {
	h.helping = wire.Stored
	h.storing = true
	m.touch(h, false)
	m.host.Open(h.key, true)
}

// noteLent remembers a piece that came from the origin for another site.
func (m *Member) noteLent(key source.Key, piece int) {
	r := m.lentRecords[key]
	if r == nil {
		m.forgetLent()
		if len(m.lentRecords) == wire.MaxLent {
			return
		}
		r = &lentRecord{pieces: bitset.New(uint(key.Layout().Pieces()))}
		m.lentRecords[key] = r
	}
	r.pieces.Set(uint(piece))
	r.last = m.now
}

func (m *Member) forgetLent() {
	maps.DeleteFunc(m.lentRecords, func(_ source.Key, r *lentRecord) bool { return m.now.Sub(r.last) > wire.LentLife })
}

// listLent returns the lent pieces for a session's first report.
func (m *Member) listLent() []wire.LentPieces {
	m.forgetLent()
	var list []wire.LentPieces
	for _, key := range slices.SortedFunc(maps.Keys(m.lentRecords), source.Key.Compare) {
		list = append(list, wire.LentPieces{Key: key, Pieces: wire.Pack(m.lentRecords[key].pieces)})
	}
	return list
}

// helping returns how many files the member is fetching or holding for others.
func (m *Member) helping() (files int) {
	for _, h := range m.open {
		if h.helping != wire.NotHelping && !h.want.Any() {
			files++
		}
	}
	return files
}

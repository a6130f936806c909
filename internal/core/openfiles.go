package core

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// An open file costs descriptors, goroutines and a place in the swarm's loops, so their number must not follow the
// size of a release. The callers bound the files that they want at once. This file bounds the rest: those that nobody is
// using, and those that are open only for other nodes.

const (
	// closeAfter is how long a file stays open with nobody using it, and maxIdle how many such files do.
	closeAfter = 10 * time.Second
	maxIdle    = 64
	// minServed is how many files may be open for other nodes, however many this node wants itself. Two nodes that
	// each want what the other has would otherwise wait for ever.
	minServed = 64
	// yieldAfter is how long a file that peers want, but do not ask for, may keep another from being opened.
	yieldAfter = 2 * time.Second
)

// EnsureOpen opens a file that the node has, or keeps it open a while longer, for another node or for a verification.
// If too many are open, it waits its turn. The swarm knows of it meanwhile, and offers it once it is loaded.
func (m *Member) EnsureOpen(key source.Key) {
	switch h := m.holdings[key]; {
	case h == nil || h.state == wire.Gone || h.queued:
	case h.open || (len(m.queued) == 0 && m.room() > 0):
		m.openFile(h, false)
	default:
		h.queued = true
		m.queued = append(m.queued, h)
		m.swarm.Add(key)
	}
}

// room returns how many more files may be opened for other nodes.
func (m *Member) room() int {
	return max(cmp.Or(m.cfg.MaxOpenFiles, math.MaxInt), m.wanted+minServed) - len(m.open)
}

// openQueued opens the files whose turn has come.
func (m *Member) openQueued() {
	if len(m.queued) > m.room() {
		m.closeUnused(0)
	}
	for len(m.queued) > 0 && m.room() > 0 {
		h := m.queued[0]
		m.queued = m.queued[1:]
		h.queued = false
		switch current := m.holdings[h.key]; {
		case current != nil && current.state != wire.Gone:
			m.openFile(current, false)
		case current == nil || !current.open:
			m.swarm.Remove(h.key)
		}
	}
}

// busyHere reports whether this node itself is using an open file.
func (m *Member) busyHere(h *holding) bool {
	return h.want.Any() || h.sealing || m.swarm.Held(h.key) == nil ||
		slices.ContainsFunc(m.leases, func(l *lease) bool { return l.Key == h.key })
}

// closeIdle closes the files that have gone unused for long enough, or are too many.
func (m *Member) closeIdle() {
	m.closeUnused(maxIdle)
	for _, h := range slices.Clone(m.open) {
		switch {
		case h.helping != wire.NotHelping:
			if m.now.Sub(h.used) > helpAbandonedAfter {
				m.stopHelping(h)
			}
		case len(m.queued) > m.room() && !m.busyHere(h) && m.now.Sub(m.swarm.LastRequest(h.key)) > yieldAfter:
			m.putAway(h) // A peer that has frozen would go on wanting it for ever.
		}
	}
}

// closeUnused closes the files that nobody is using, except for some of those that were used lately.
func (m *Member) closeUnused(keep int) {
	var idle []*holding
	for _, h := range m.open {
		if m.swarm.Shared(h.key) || m.busyHere(h) {
			h.used = m.now
		} else if h.helping == wire.NotHelping {
			idle = append(idle, h)
		}
	}
	slices.SortStableFunc(idle, func(a, b *holding) int { return b.used.Compare(a.used) })
	for i, h := range idle {
		if i >= keep || m.now.Sub(h.used) >= closeAfter {
			m.putAway(h)
		}
	}
}

// putAway closes a loaded file, and keeps what the coordinator needs to know of it.
func (m *Member) putAway(h *holding) {
	if h.state == wire.Partial {
		h.bits = wire.Pack(m.swarm.Held(h.key))
		if h.bits == nil {
			h.state = wire.Gone
			m.touch(h, false)
		}
	}
	m.closeFile(h)
}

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
// size of a release. The callers bound the files that they want at once. This file bounds the rest: those that nobody
// is using, and those that are open only for other nodes.

const (
	// closeAfter is how long a file stays open with nobody using it. At most maxIdle such files stay open.
	closeAfter = 10 * time.Second
	maxIdle    = 64
	// minServed is how many files may be open for other nodes, however many this node wants itself. Two nodes that
	// each want what the other has would otherwise wait for ever.
	minServed = 64
	// When other files are waiting to be opened, a file that peers want is closed once they have requested nothing from
	// it for yieldAfter.
	yieldAfter = 2 * time.Second
)

// EnsureOpen opens a file that the node has, or keeps it open a while longer, for another node or for a verification.
// If too many are open, it waits its turn. The swarm knows of it meanwhile, and offers it once it is loaded.
func (n *Node) EnsureOpen(key source.Key) {
	switch h := n.holdings[key]; {
	case h == nil || h.state == wire.Gone || h.queued:
	case h.open || (len(n.queued) == 0 && n.room() > 0):
		n.openFile(h, false)
	default:
		h.queued = true
		n.queued = append(n.queued, h)
		n.swarm.Add(key)
	}
}

// room returns how many more files may be opened for other nodes.
func (n *Node) room() int {
	return max(cmp.Or(n.cfg.MaxOpenFiles, math.MaxInt), n.wanted+minServed) - len(n.open)
}

// openQueued opens the files whose turn has come.
func (n *Node) openQueued() {
	if len(n.queued) > n.room() {
		n.closeUnused(0)
	}
	for len(n.queued) > 0 && n.room() > 0 {
		h := n.queued[0]
		n.queued = n.queued[1:]
		h.queued = false
		switch current := n.holdings[h.key]; {
		case current != nil && current.state != wire.Gone:
			n.openFile(current, false)
		case current == nil || !current.open:
			n.swarm.Remove(h.key)
		}
	}
}

// busyHere reports whether this node itself is using an open file.
func (n *Node) busyHere(h *holding) bool {
	return h.want.Any() || h.sealing || n.swarm.Held(h.key) == nil ||
		slices.ContainsFunc(n.leases, func(l *lease) bool { return l.Key == h.key })
}

// closeIdle closes the files that have gone unused for long enough, or are too many.
func (n *Node) closeIdle() {
	n.closeUnused(maxIdle)
	for _, h := range slices.Clone(n.open) {
		switch {
		case h.helping != wire.NotHelping:
			if n.now.Sub(h.used) > helpAbandonedAfter {
				n.stopHelping(h)
			}
		case len(n.queued) > n.room() && !n.busyHere(h) && n.now.Sub(n.swarm.LastRequest(h.key)) > yieldAfter:
			n.closeLoaded(h) // A peer that has frozen would go on wanting it for ever.
		}
	}
}

// closeUnused closes the files that nobody is using, except for some of those that were used lately.
func (n *Node) closeUnused(keep int) {
	var idle []*holding
	for _, h := range n.open {
		if n.swarm.Shared(h.key) || n.busyHere(h) {
			h.used = n.now
		} else if h.helping == wire.NotHelping {
			idle = append(idle, h)
		}
	}
	slices.SortStableFunc(idle, func(a, b *holding) int { return b.used.Compare(a.used) })
	for i, h := range idle {
		if i >= keep || n.now.Sub(h.used) >= closeAfter {
			n.closeLoaded(h)
		}
	}
}

// closeLoaded closes a loaded file, and keeps what the coordinator needs to know of it.
func (n *Node) closeLoaded(h *holding) {
	if h.state == wire.Partial {
		h.bits = wire.Pack(n.swarm.Held(h.key))
		if h.bits == nil {
			h.state = wire.Gone
			n.touch(h, false)
		}
	}
	n.closeFile(h)
}

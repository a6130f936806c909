package core

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A helper is a node that fetches pieces of a file that only other nodes want, and serves them from a cache in memory.
// It drops a piece only when the coordinator says so, since it cannot know who else has the piece.

// helpAbandonedAfter is how long a helper keeps a file for which it has no lease and no peer. The coordinator normally
// ends the help much sooner, but it may have been replaced by one that knows nothing of the help.
const helpAbandonedAfter = 10 * time.Minute

// help follows the coordinator's instructions to a helper.
func (n *Node) help(msg *wire.Help) {
	h := n.holdings[msg.Key]
	if msg.End {
		if h != nil {
			n.stopHelping(h)
		}
		return
	}
	if n.cfg.HelperCache == 0 {
		return
	}
	h = n.holding(msg.Key)
	if h.helping == wire.NotHelping {
		n.startHelping(h)
	}
	if msg.Store && h.helping != wire.NotHelping {
		n.copyFromPeers(h)
	}
	if h.helping != wire.Cached {
		return
	}
	pieces := h.key.Layout().Pieces()
	held := n.swarm.Held(h.key)
	if drop := msg.Drop.Unpack(pieces).Intersection(held); drop.Any() {
		n.host.DropCached(h.key, drop)
		n.swarm.Load(h.key, wire.Partial, held.Difference(drop))
		n.touch(h, true) // Leases may be waiting for the room.
	}
}

func (n *Node) startHelping(h *holding) {
	n.touch(h, true)
	h.used = n.now
	switch {
	case h.state == wire.Sealed || h.want.Any():
	case h.open || h.state == wire.Unproven || h.state == wire.Doubted || h.bits != nil:
		h.helping = wire.Stored
		n.openFile(h, false)
	default:
		h.helping = wire.Cached
		h.state = wire.Partial
		h.open = true
		n.open = append(n.open, h)
		n.host.OpenCache(h.key)
		n.swarm.Add(h.key)
		n.swarm.Load(h.key, wire.Partial, bitset.New(uint(h.key.Layout().Pieces())))
	}
}

// cacheHasRoom reports whether the cache can take a lease's pieces. The coordinator keeps the same count, but the
// node's memory must not depend on that.
func (n *Node) cacheHasRoom(granted wire.Lease) bool {
	var bytes int64
	for _, h := range n.open {
		if h.helping != wire.Cached {
			continue
		}
		layout := h.key.Layout()
		pieces := n.swarm.Held(h.key).Clone()
		for _, l := range append(slices.Clip(n.leases), &lease{Lease: granted}) {
			for piece := l.First; l.Key == h.key && piece < l.First+l.Count; piece++ {
				pieces.Set(uint(piece))
			}
		}
		for piece := range pieces.EachSet() {
			bytes += layout.Length(int(piece))
		}
	}
	return bytes <= n.cfg.HelperCache
}

func (n *Node) stopHelping(h *holding) {
	if h.helping == wire.Cached {
		h.state = wire.Gone
		h.id = manifest.Hash{}
		n.closeFile(h)
	}
	h.helping = wire.NotHelping
	h.copying = false
	n.tellSwarm(h)
	n.touch(h, false)
}

// copyFromPeers has the swarm bring all of a file into the store, as if a local caller wanted it.
func (n *Node) copyFromPeers(h *holding) {
	if h.helping == wire.Cached {
		n.storeCached(h)
	}
	h.copying = true
	n.tellSwarm(h)
}

// tellSwarm tells the swarm whether to download the file from peers. A file in the helper's cache is left alone,
// because pieces from peers can only be written to the store.
func (n *Node) tellSwarm(h *holding) {
	if !h.open || h.helping == wire.Cached || h.storing {
		return
	}
	want := h.want
	if h.copying && !want.Any() {
		want.Release = 1 // Any number but zero will do.
	}
	n.swarm.Want(h.key, want)
}

// storeCached moves a cached file into the store, because this machine now needs all of it. The swarm goes on serving
// the cached pieces meanwhile, and leases go on running.
func (n *Node) storeCached(h *holding) {
	h.helping = wire.Stored
	h.storing = true
	n.touch(h, false)
	n.host.Open(h.key, true)
}

// helping returns how many files the member is fetching or holding for others.
func (n *Node) helping() (files int) {
	for _, h := range n.open {
		if h.helping != wire.NotHelping && !h.want.Any() {
			files++
		}
	}
	return files
}

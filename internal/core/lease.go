package core

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// lease is a lease that the node has accepted.
type lease struct {
	wire.Lease
	started bool
}

func (n *Node) accept(granted wire.Lease) {
	h := n.holdings[granted.Key]
	if h == nil || !h.takes(granted) || len(n.leases) == wire.MaxLeases ||
		(h.helping == wire.Cached && !n.cacheHasRoom(granted)) {
		n.Returned(wire.Return{ID: granted.ID})
		return
	}
	n.receipts.raise(granted.Key, granted.Spent)
	n.leases = append(n.leases, &lease{Lease: granted})
	n.startLeases(h)
}

// takes reports whether the node should accept a lease: it must want the file or be a helper for it, and must know
// where to get the pieces.
func (h *holding) takes(l wire.Lease) bool {
	if l.Source != nil {
		return h.helping != wire.NotHelping && l.Source.Usable() && (!l.Audit || h.state == wire.Doubted)
	}
	if l.HashesOnly {
		return h.state == wire.Doubted && (h.want.Any() || h.helping != wire.NotHelping)
	}
	return h.want.Any() && !h.storing && (l.Site != "" || h.want.Origin)
}

// startLeases starts the leases that were waiting for their file to open.
func (n *Node) startLeases(h *holding) {
	if n.swarm.Held(h.key) == nil {
		return
	}
	n.endNeedless(h, false)
	for _, l := range n.leases {
		if l.Key != h.key || l.started {
			continue
		}
		l.started = true
		if l.Site == "" {
			n.host.Fetch(l.Lease)
		} else {
			n.swarm.Import(l.Lease)
		}
	}
}

// endNeedless ends a file's leases on the origin whose pieces have all come from peers, since the coordinator decided on
// them. Those that have started are left alone unless running is set, because breaking off a response wastes bytes too.
func (n *Node) endNeedless(h *holding, running bool) {
	held := n.swarm.Held(h.key)
	for _, l := range slices.Clone(n.leases) {
		if l.Key != h.key || l.Site != "" || l.Audit || (l.started && !running) {
			continue
		}
		if lacking, lacks := held.NextClear(uint(l.First)); !lacks || int(lacking) >= l.First+l.Count {
			n.revoke(l.ID)
		}
	}
}

// endOverrun ends a lease on all of a file if a piece before the last has completed that. An origin that ignores Range would go on
// to send what the node had already.
func (n *Node) endOverrun(key source.Key, piece int) {
	if held := n.swarm.Held(key); held == nil || !held.All() {
		return
	}
	for _, l := range slices.Clone(n.leases) {
		if l.Key == key && l.Site == "" && !l.Audit && l.Whole() && piece < l.Count-1 {
			n.revoke(l.ID)
		}
	}
}

func (n *Node) revoke(id wire.LeaseID) {
	i := slices.IndexFunc(n.leases, func(l *lease) bool { return l.ID == id })
	switch {
	case i < 0:
	case !n.leases[i].started:
		n.Returned(wire.Return{ID: id})
	case n.leases[i].Site == "":
		n.host.Abort(id)
	default:
		n.swarm.Revoke(id)
	}
}

// isolationWait outlasts the replacement of a coordinator that has fallen silent, once that has been noticed.
const isolationWait = 1500 * time.Millisecond

// reviewIsolation ends the leases that would go on asking the origin although the node is cut off from its site. An audit
// makes a request for each piece, and a pack's lease for each file, and the site may have given them to another node.
// Other leases have made their only request.
func (n *Node) reviewIsolation() {
	if len(n.leases) == 0 || n.election.Isolated() == "" {
		n.inTouch = n.now
	}
	if n.now.Sub(n.inTouch) < isolationWait {
		return
	}
	for _, l := range slices.Clone(n.leases) {
		if l.Site == "" && (l.Audit || l.Key.Kind == source.Pack || !l.started) {
			n.revoke(l.ID)
		}
	}
}

// Returned says how a lease ended.
func (n *Node) Returned(ret wire.Return) {
	if i := slices.IndexFunc(n.leases, func(l *lease) bool { return l.ID == ret.ID }); i >= 0 {
		if n.leases[i].Site == "" {
			n.swarm.TimeOrigin(ret.Bytes, ret.Elapsed)
		}
		n.ReadAhead(n.leases[i].Key, 0)
		n.leases = slices.Delete(n.leases, i, i+1)
	}
	n.reporter.returns = append(n.reporter.returns, ret)
	n.reporter.urgent = true
}

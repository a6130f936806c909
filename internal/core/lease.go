package core

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// lease is a lease that the node has accepted.
type lease struct {
	wire.Lease
	started bool
}

func (m *Member) accept(granted wire.Lease) {
	h := m.holdings[granted.Key]
	if h == nil || !h.takes(granted) || len(m.leases) == wire.MaxLeases ||
		(h.helping == wire.Cached && !m.cacheHasRoom(granted)) {
		m.Returned(wire.Return{ID: granted.ID})
		return
	}
	m.receipts.raise(granted.Key, granted.Spent)
	m.leases = append(m.leases, &lease{Lease: granted})
	m.startLeases(h)
}

// takes reports whether the node has a reason to work a lease on the file, and knows where to get the pieces.
func (h *holding) takes(l wire.Lease) bool {
	if l.Source != nil {
		return h.helping != wire.NotHelping && l.Source.Usable() && (!l.Audit || h.state == wire.Doubted)
	}
	return h.want.Any() && !h.storing && (l.Site != "" || h.want.Origin)
}

// startLeases starts the leases that were waiting for their file to open.
func (m *Member) startLeases(h *holding) {
	if m.swarm.Held(h.key) == nil {
		return
	}
	for _, l := range m.leases {
		if l.Key != h.key || l.started {
			continue
		}
		if l.started = true; l.Site == "" {
			m.host.Fetch(l.Lease)
		} else {
			m.swarm.Import(l.Lease)
		}
	}
}

func (m *Member) revoke(id wire.LeaseID) {
	i := slices.IndexFunc(m.leases, func(l *lease) bool { return l.ID == id })
	switch {
	case i < 0:
	case !m.leases[i].started:
		m.Returned(wire.Return{ID: id})
	case m.leases[i].Site == "":
		m.host.Abort(id)
	default:
		m.swarm.Revoke(id)
	}
}

// Returned says how a lease ended.
func (m *Member) Returned(ret wire.Return) {
	m.leases = slices.DeleteFunc(m.leases, func(l *lease) bool { return l.ID == ret.ID })
	m.reporter.returns, m.reporter.urgent = append(m.reporter.returns, ret), true
}

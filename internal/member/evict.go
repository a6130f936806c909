package member

import (
	"github.com/kettle-swarm/kettle/internal/source"
)

// Use says who is using a file: a caller on this machine, or the swarm.
func (m *Member) Use(key source.Key) (wanted, traded bool) {
	h := m.holdings[key]
	if h == nil {
		return false, false
	}
	return h.want.Any(), h.open && (h.sealing || m.swarm.Held(key) == nil || m.swarm.Shared(key))
}

// Summon opens a file that the node has, or keeps it open a while longer.
func (m *Member) Summon(key source.Key) { m.summon(key) }

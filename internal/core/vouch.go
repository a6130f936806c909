package core

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// vouchWait is how long a sealed file waits for its coordinator's word.
const vouchWait = 2 * time.Second

// Vouch calls done once a wanted file that has just been sealed may be delivered.
// A digest settles that at once. For a URL key the coordinator first compares the
// identifier with the other members', and if they differ Host.Failed comes instead.
// A node that has no coordinator does not wait for one.
func (m *Member) Vouch(key source.Key, done func()) {
	h := m.holdings[key]
	if key.Kind != source.URL || h == nil || !h.want.Any() || m.election.Seeking() {
		done()
		return
	}
	h.vouch, h.vouchBy = done, m.now.Add(vouchWait)
	m.touch(h, true)
}

func (h *holding) vouched() {
	if done := h.vouch; done != nil {
		h.vouch = nil
		done()
	}
}

func (m *Member) vouchForOverdue() {
	for _, h := range m.open {
		if m.now.After(h.vouchBy) {
			h.vouched()
		}
	}
}

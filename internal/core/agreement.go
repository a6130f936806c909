package core

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// agreementWait is how long a sealed file waits for its coordinator's word.
const agreementWait = 2 * time.Second

// AwaitAgreement calls done once a wanted file that has just been sealed may be delivered.
// A digest settles that at once. For a URL key the coordinator first compares the
// identifier with the other members', and if they differ Host.Failed comes instead.
// A node that has no coordinator does not wait for one.
func (n *Node) AwaitAgreement(key source.Key, done func()) {
	h := n.holdings[key]
	if key.Kind != source.URL || h == nil || !h.want.Any() || n.election.Seeking() {
		done()
		return
	}
	h.onAgreed, h.agreeBy = done, n.now.Add(agreementWait)
	n.touch(h, true)
}

func (h *holding) agreed() {
	if done := h.onAgreed; done != nil {
		h.onAgreed = nil
		done()
	}
}

func (n *Node) expireAgreements() {
	for _, h := range n.open {
		if n.now.After(h.agreeBy) {
			h.agreed()
		}
	}
}

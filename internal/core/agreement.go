package core

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

// agreementWait is the longest that a sealed file waits for the coordinator to confirm its identifier.
const agreementWait = 2 * time.Second

// AwaitAgreement calls done once a wanted file that has just been sealed may be delivered. If the origin gave a digest,
// the seal has checked it, and done is called at once. A file with a URL key has no digest, so the coordinator first
// compares its identifier with those of the other members. If they differ, Host.Failed is called instead of done. A
// node that has no coordinator does not wait for one.
func (n *Node) AwaitAgreement(key source.Key, done func()) {
	h := n.holdings[key]
	if key.Kind != source.URL || h == nil || !h.want.Any() || n.election.Seeking() {
		done()
		return
	}
	h.onAgreed = done
	h.agreeBy = n.now.Add(agreementWait)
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

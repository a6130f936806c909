package swarm

import (
	"math"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// slots limits how many neighbours the node sends to at once.
type slots struct {
	*neighbourhood
	up *uplink
	// count is how many a healthy uplink has.
	count float64
}

// updateSlots works out how many neighbours the node sends to at once. With few, links idle while their next piece is
// agreed, and whenever two senders meet at one receiver. With many, every hop takes as long as that many pieces, which
// matters the less the more pieces there are. The sum of the two losses is least at about half the square root of the
// number of pieces. A node that holds only a few starts with fewer, so that a release's first pieces spread quickly.
func (t *slots) updateSlots(files []*file) {
	var pieces, held float64
	cold := false
	for _, f := range files {
		if len(f.views) > 0 && f.held != nil {
			pieces += float64(f.key.Size) / float64(f.layout.PieceLength)
			held += float64(f.held.Count())
			cold = cold || (f.unchained && f.wants() && !f.held.All())
		}
	}
	if cold { // Ports are faster than the origin, so the swarm can catch up, and only the pieces that are left count.
		pieces = max(pieces-held, 0)
	}
	t.count = min(max(math.Sqrt(pieces)/2, minSlots), witnesses+held/piecesPerSlot, maxSlots)
}

// hasUploadRoom reports whether the uplink can take one more upload.
func (t *slots) hasUploadRoom() bool { return t.freeSlots() >= 0.5 }

// easeUplink breaks off the uploads that an uplink has no slots for, now that it has turned out to be slow. Their
// receivers keep what they have, and ask again.
func (t *slots) easeUplink() {
	surplus := -t.freeSlots()
	for _, n := range t.neighbours {
		if v := n.view(n.last.Key); surplus >= 1 && v != nil && n.link.Queued() > 0 && !n.remote {
			surplus -= t.slotsTaken(n)
			t.Host.CancelUpload(n.link, n.last.ID)
			if f := v.file; f.held != nil { // The file may have been closed since, and be opening again.
				f.unsent.SetTo(uint(n.last.Index), f.held.Test(uint(n.last.Index)))
			}
			t.offer(v, false) // A refusal alone would say that this node lacks the piece.
		}
	}
}

// freeSlots returns how many upload slots are free. It is negative if too many are taken.
func (t *slots) freeSlots() float64 {
	slots := t.allSlots()
	for _, n := range t.neighbours {
		slots -= t.slotsTaken(n)
	}
	return slots
}

// allSlots returns how many upload slots the node has now.
func (t *slots) allSlots() float64 {
	// On a very fast link each transfer is limited by its core, so the usual number would not fill it.
	slots := max(t.count, min(t.up.rate/coreRate+1, maxConnections))
	// The slots open as the uplink shows what it can carry, like a window in slow start. Two are enough
	// to show any rate.
	slots = min(slots, max(witnesses, t.up.rate/crawlRate))
	if t.up.slow() {
		slots = min(max(t.up.rate/crawlRate, 1), witnesses)
	}
	return slots
}

// slotsTaken returns how much of a slot the uploads to one neighbour take at this moment.
func (t *slots) slotsTaken(n *neighbour) float64 {
	if n.link.Queued() == 0 && !n.invited && !n.draining {
		return 0
	}
	return t.slotShare(n)
}

// slotShare returns how much of a slot a neighbour takes while it is being sent to. A frozen neighbour takes none, so
// that it cannot keep the others waiting. One on a thin link takes only a part, and so do small files. So does a peer's
// second link, or a peer with many links would hold every slot when its port failed.
func (t *slots) slotShare(n *neighbour) float64 {
	if n.remote || t.up.stalled(n) {
		return 0
	}
	const leastShare = 1.0 / 8
	if n.twin {
		return leastShare
	}
	share := 1.0
	if n.usual > 0 && t.up.rate > 0 {
		share = min(max(2*t.count*n.usual/t.up.rate, leastShare), 1)
	}
	if queued := n.link.Queued(); queued > 0 && n.last.Key.Size < smallTransfer {
		share *= min(max(float64(queued)/smallTransfer, leastShare), 1)
	}
	return share
}

// stalled reports whether a neighbour has stopped taking data, or has not answered its invitation. On a thin uplink it
// has as long as every neighbour would need to get a frame.
func (u *uplink) stalled(n *neighbour) bool {
	round := float64(len(u.neighbours)*manifest.BlockLength) / max(u.rate, 1)
	return u.now.Sub(n.uploadMoved).Seconds() > min(sampleTime.Seconds()+round, restTime.Seconds())
}

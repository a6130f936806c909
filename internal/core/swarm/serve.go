package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A node uploads only a few pieces at once, so that each arrives soon and can be passed on. A request for which there
// is no free slot is answered with Busy, and the neighbour joins the upload queue. When a slot comes free, the node
// invites the next neighbour in the queue with Ready, and only then does that neighbour choose a piece. So no piece is
// ever tied up in one node's queue while another node could send it.

// maxReferrals is how many other sources a Busy names.
const maxReferrals = 3

// uploader is this node's sending side of one link.
type uploader struct {
	// uploads are the paced requests that were accepted, and whose end has not been acknowledged.
	uploads      []upload
	acked        int64     // the bytes in the neighbour's last Ack
	uploadsMoved time.Time // when its uploads last moved, or it was last invited
	// queued is when the neighbour joined the upload queue, or zero if it is not in it.
	queued time.Time
	// invited is set from a Ready until its answer.
	invited bool
	// suppliers is how many others were sending to the neighbour when it last asked.
	suppliers uint8
	// lacks is how many of this node's pieces the neighbour still wanted at the last tick.
	lacks uint
}

type upload struct {
	id    uint32
	bytes int64
	// scarce is set if no good uploader was known to have the piece.
	scarce bool
}

// serve answers a request.
func (s *Swarm) serve(n *neighbour, m *wire.Request) {
	invited := n.invited
	n.invited = false
	f := s.files[m.Key]
	if f == nil || f.held == nil || !f.held.Test(uint(m.Index)) {
		n.link.Send(&wire.Refuse{ID: m.ID})
		return
	}
	f.requested = s.now
	n.traded = s.now
	n.suppliers = m.Suppliers
	if m.Paced && !invited && !s.admits(n, f) {
		if n.queued.IsZero() {
			n.queued = s.now
		}
		others := slices.DeleteFunc(slices.Clone(f.recipients), n.is)
		n.link.Send(&wire.Busy{ID: m.ID, Peers: others})
		return
	}
	piece := wire.Piece{ID: m.ID, Key: m.Key, Index: m.Index, Offset: m.Offset}
	if m.OrAny && m.Offset == 0 {
		piece.Index = f.scarcest(m.Index)
	}
	scarce := f.hasUnsent() && f.unsent.Test(uint(piece.Index))
	if !n.remote && !n.slow {
		f.passedOn(piece.Index, n)
	}
	if m.Paced {
		if len(n.uploads) == 0 {
			n.uploadsMoved = s.now
		}
		n.uploads = append(n.uploads, upload{id: m.ID, bytes: f.layout.Length(piece.Index) - m.Offset, scarce: scarce})
		s.pace(n)
	}
	s.Host.Upload(n.link, piece)
}

// admits reports whether a request that was not invited can be served at once.
func (s *Swarm) admits(n *neighbour, f *file) bool {
	if s.sparesUplink() && (n.slow || !f.hasUnsent()) {
		return false
	}
	// An uplink that carries one piece at a time starts with the tiny files. They are too small to have slack, so the
	// site cannot fetch them from the origin a second time.
	if scarce := n.unsentFile(); s.sendsSingly() && scarce != nil && scarce.key.Tiny() && !f.key.Tiny() {
		return false
	}
	waiting := func(other *neighbour) bool { return other != n && s.mayInvite(other) }
	if len(n.uploads) >= maxRequests || slices.ContainsFunc(s.neighbours, waiting) {
		return false
	}
	s.sumUploads()
	return len(n.uploads) > 0 || s.hasUploadRoom()
}

// hasUploadRoom reports whether the uplink can take one more upload. Each has two frames in flight at least, and the
// node's messages queue behind them, so a very thin uplink takes fewer than it has slots.
//
// The downlink has no such limit. One or two downloads get only a share of their senders' links, so an estimate that was
// too low would confirm itself for ever.
func (s *Swarm) hasUploadRoom() bool {
	up := &s.up
	queued := float64((up.load.peers + 1) * 2 * wire.MinData)
	if up.reached && up.load.peers > 0 && queued > up.rate*maxQueueing.Seconds() {
		return false
	}
	return up.hasRoom(uploadSlots)
}

// sparesUplink reports whether the node should upload only the pieces that nobody else may have. A node with a slow
// uplink does so while good neighbours are sending to it, because it could add little to the swarm, and its uploads
// would delay its own requests by seconds.
func (s *Swarm) sparesUplink() bool {
	return s.isSlow(int64(s.up.rate)) && s.now.Sub(s.supplied) < s.longWait()
}

// mayInvite reports whether a neighbour should be invited when there is room.
func (s *Swarm) mayInvite(n *neighbour) bool {
	return n.inLine() && (!s.sparesUplink() || (!n.slow && n.unsentFile() != nil))
}

// inLine reports whether the neighbour is in the upload queue, and has neither an invitation nor an upload.
func (n *neighbour) inLine() bool { return !n.queued.IsZero() && !n.invited && len(n.uploads) == 0 }

// pace tells the host what rate to expect on a link. Until the node has measured its
// own uplink it assumes the worst, so that little is queued on one that turns out thin.
func (s *Swarm) pace(n *neighbour) {
	var rate float64
	if s.up.rate > 0 {
		rate = slowerOf(s.up.rate, float64(n.rates.Down))
	}
	s.Host.Pace(n.link, int64(rate))
}

// scarcest returns the piece to send for a request that allows a substitute. It prefers pieces that this node has yet
// to pass on, so that the only holder of a file sends every piece once before it repeats any.
func (f *file) scarcest(asked int) int {
	if f.unsent.Test(uint(asked)) || !f.hasUnsent() {
		return asked
	}
	// Pieces from the origin leave in order, which the whole-file hash needs. Holders
	// of the whole file start anywhere, so that several do not all send the same pieces.
	if next, ok := f.unsent.NextSet(uint(asked)); ok && !f.unchained {
		return int(next)
	}
	first, _ := f.unsent.NextSet(0)
	return int(first)
}

// hasUnsent reports whether the file has pieces that no good uploader is known to have.
func (f *file) hasUnsent() bool {
	if f.held == nil || f.unsent.None() {
		return false
	}
	for _, v := range f.views {
		if v.has != nil && !v.neighbour.remote && !v.neighbour.slow {
			f.unsent.InPlaceDifference(v.has)
		}
	}
	return f.unsent.Any()
}

// passedOn notes that a piece is going to a peer who can spread it.
func (f *file) passedOn(piece int, n *neighbour) {
	if v := n.view(f.key); v != nil && f.unsent.Test(uint(piece)) {
		v.sentOnlyHere = append(v.sentOnlyHere, piece)
	}
	f.unsent.Clear(uint(piece))
	if to := n.link.Peer(); !slices.Contains(f.recipients, to) {
		f.recipients = append(f.recipients[max(0, len(f.recipients)-maxReferrals+1):], to)
	}
}

// takeBackScarce marks as unsent again the pieces that were sent only to this neighbour, which has turned out to be
// slow.
func (n *neighbour) takeBackScarce() {
	for _, v := range n.views {
		for _, piece := range v.sentOnlyHere {
			v.file.unsent.SetTo(uint(piece), v.file.held.Test(uint(piece)))
		}
		v.sentOnlyHere = nil
		v.file.recipients = slices.DeleteFunc(v.file.recipients, n.is)
	}
}

// withdrawUploads ends the uploads that began before the node knew that it should spare its uplink.
// Their receivers keep what they have, and get the rest sooner from someone else.
func (s *Swarm) withdrawUploads(n *neighbour) {
	for _, u := range n.uploads {
		if s.sparesUplink() && (!u.scarce || n.slow) {
			s.Host.CancelUpload(n.link, u.id)
		}
	}
}

// hearAck counts what a neighbour has received, and frees the slot of an upload that has ended.
func (s *Swarm) hearAck(n *neighbour, m *wire.Ack) {
	var sent int64
	for _, u := range n.uploads {
		sent += u.bytes
	}
	if m.Bytes > n.acked {
		s.up.count(min(m.Bytes-n.acked, sent))
		n.acked = m.Bytes
		n.uploadsMoved = s.now
	}
	s.up.inflated = s.up.inflated || m.Shrank
	n.uploads = slices.DeleteFunc(n.uploads, func(u upload) bool { return u.id == m.Ended })
	if len(n.uploads) > 0 {
		s.pace(n)
	}
}

// sumUploads works out the load on the uplink from the uploads and invitations. One that has stalled takes no slot, so
// a frozen neighbour cannot keep the others waiting.
func (s *Swarm) sumUploads() {
	var l load
	large := 0
	stalledAfter := 2 * max(timeoutFor(wire.MinData, s.up.rate), ackPause)
	for _, n := range s.neighbours {
		var bytes int64
		for _, u := range n.uploads {
			bytes += u.bytes
		}
		l.open = l.open || bytes >= manifest.MinPieceLength/2
		if (!n.invited && len(n.uploads) == 0) || s.now.Sub(n.uploadsMoved) > stalledAfter {
			continue
		}
		l.peers++
		if bytes >= manifest.MinPieceLength/2 {
			large++
		}
		if n.invited && len(n.views) > 0 {
			bytes += n.views[0].file.layout.PieceLength
		}
		l.slots += s.uploadWeight(n) * slotShare(bytes)
		l.bytes += bytes
	}
	l.crowded = large > 2 || (large == 2 && l.slots > uploadSlots-1)
	s.up.load = l
}

// sendsSingly reports whether the uplink is slow or not yet measured. It then carries one piece at a time, so that some
// piece is complete and can be passed on as early as possible.
func (s *Swarm) sendsSingly() bool { return s.up.rate == 0 || s.isSlow(int64(s.up.rate)) }

// uploadWeight returns how many slots the uploads to one neighbour take.
func (s *Swarm) uploadWeight(n *neighbour) float64 {
	if s.sendsSingly() {
		return uploadSlots
	}
	// A neighbour with few other suppliers can take data faster, so it gets a larger share.
	// That matters most when a file starts to spread.
	share := max(1, uploadSlots/(2+float64(n.suppliers)))
	return min(s.up.slotsFor(n.rates.Down)*share, uploadSlots/2)
}

// invite offers the free upload slots to the neighbours that are waiting for one.
func (s *Swarm) invite() {
	for s.sumUploads(); s.hasUploadRoom(); s.sumUploads() {
		n, ready := s.nextInLine()
		if n == nil {
			return
		}
		n.invited = true
		n.uploadsMoved = s.now
		n.queued = time.Time{}
		ready.Again = slices.ContainsFunc(s.neighbours, (*neighbour).inLine)
		if ready.Again {
			n.queued = s.now
		}
		n.link.Send(ready)
	}
}

// nextInLine returns the neighbour to invite, or nil. A neighbour that wants pieces which only this node has, and that
// can pass them on, comes first. Otherwise the one with the highest priority does.
func (s *Swarm) nextInLine() (*neighbour, *wire.Ready) {
	var best *neighbour
	var scarce *file
	for _, n := range s.neighbours {
		if !s.mayInvite(n) {
			continue
		}
		var f *file
		if !n.slow && (!s.behind || s.sparesUplink()) {
			f = n.unsentFile()
		}
		better := best == nil || (f != nil && scarce == nil)
		if !better && (f == nil) == (scarce == nil) {
			better = s.priority(n) > s.priority(best)
		}
		if better {
			best = n
			scarce = f
		}
	}
	if scarce == nil {
		return best, &wire.Ready{}
	}
	return best, &wire.Ready{Key: scarce.key}
}

// priority is a neighbour's time in the upload queue, weighted by how many pieces it lacks. With equal turns, a node
// that has fallen behind would stay behind to the end, and the aim is to shorten the wait of the last node.
func (s *Swarm) priority(n *neighbour) float64 {
	return (s.now.Sub(n.queued) + time.Millisecond).Seconds() * float64(min(1+n.lacks, maxPriority))
}

// countLacking notes how many of this node's pieces the neighbour still wants.
func (n *neighbour) countLacking() {
	n.lacks = 0
	for _, v := range n.views {
		if held := v.file.held; v.wants && v.has != nil && held != nil && n.lacks < maxPriority {
			n.lacks += held.DifferenceCardinality(v.has)
		}
	}
}

// unsentFile returns a file that the neighbour wants, and of which this node has pieces
// that it has yet to pass on. Of several it returns the smallest, or nil if there is none.
func (n *neighbour) unsentFile() *file {
	var best *file
	for _, v := range n.views {
		if f := v.file; v.wants && (best == nil || f.key.Size < best.key.Size) && f.hasUnsent() {
			best = f
		}
	}
	return best
}

package swarm

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxUseless is how many times a neighbour may send an unneeded piece in place of the one requested, before it is no
// longer allowed to substitute.
const maxUseless = 8

// downloader is this node's receiving side of one link.
type downloader struct {
	requests []*request // unanswered, oldest first
	// started is when the neighbour could start on the oldest request, and startedFrom the progress then.
	started     time.Time
	startedFrom int64
	// progress is how many piece bytes have come over the link, and moved is when that last grew.
	progress int64
	moved    time.Time
	// reported is the progress in the last Ack, which went out at reportedAt.
	reported   int64
	reportedAt time.Time

	// waitingSince is when the neighbour put this node in its upload queue. While it is set, the node waits for a Ready
	// before it sends another request.
	waitingSince time.Time
	// codes is set once the neighbour has been told that it may send coded frames.
	codes bool
	// invitation is a Ready that has yet to be answered.
	invitation *wire.Ready
	// deprioritised is until when the neighbour is asked only for what nobody else has.
	deprioritised time.Time
}

// request is a piece asked of a neighbour.
type request struct {
	id        uint32
	file      *file
	piece     int
	bytes     int64 // how much of the piece was still missing
	cancelled bool
	shrank    bool // its piece came in far fewer bytes
	job       *importJob
}

// Outcome is what became of a piece that arrived.
type Outcome uint8

// The outcomes of a piece.
const (
	// Stored means that the piece matched its hash, and is now held.
	Stored Outcome = iota
	// Unused means that it was not needed, or could not be written.
	Unused
	// Wrong means that it did not match its hash.
	Wrong
)

// requestPieces answers each neighbour's Ready, and then sends requests to the others for as long as the downlink has
// room.
func (s *Swarm) requestPieces() {
	s.sumDownloads()
	for _, n := range s.neighbours {
		if n.invitation != nil {
			s.answerInvitation(n)
		}
	}
	for asked := len(s.neighbours) > 0; asked; {
		asked = false
		start := s.Rand.IntN(len(s.neighbours))
		for i := range s.neighbours {
			n := s.neighbours[(start+i)%len(s.neighbours)]
			if s.mayAsk(n) && s.askOne(n, nil) {
				asked = true
			}
		}
	}
}

func (s *Swarm) answerInvitation(n *neighbour) {
	ready := n.invitation
	n.invitation = nil
	n.waitingSince = time.Time{}
	switch {
	case !s.down.hasRoom(downloadSlots) || !s.askOne(n, n.view(ready.Key)):
		n.link.Send(&wire.Pass{})
	case ready.Again:
		n.waitingSince = s.now
	}
}

// mayAsk reports whether to send a neighbour a request without an invitation.
func (s *Swarm) mayAsk(n *neighbour) bool {
	// A neighbour that has frozen would never send Ready, so it is asked again now and then.
	wait := s.longWait()
	if n.slow {
		wait *= lateFactor // Even its answers are a burden on its uplink.
	}
	if !n.waitingSince.IsZero() && (len(n.requests) > 0 || s.now.Sub(n.waitingSince) < wait) {
		return false
	}
	if len(n.requests) == 0 {
		return s.down.hasRoom(downloadSlots)
	}
	var owed int64
	for _, r := range n.requests {
		owed += r.bytes
	}
	rate := min(s.down.rate, float64(n.rates.Up))
	if n.rates.Up == 0 {
		rate = s.down.rate / uploadSlots
	}
	return len(n.requests) < maxRequests && s.healthy(n) &&
		(float64(owed) < rate*horizon.Seconds() || slotShare(owed) < 1)
}

// sumDownloads works out the load on the downlink. Requests that were cancelled, and those to a neighbour that is
// stuck, take no slots.
func (s *Swarm) sumDownloads() {
	var l load
	large := 0
	for _, n := range s.neighbours {
		var all, live int64
		for _, r := range n.requests {
			all += r.bytes
			if !r.cancelled {
				live += r.bytes
			}
		}
		if n.remote || all == 0 {
			continue
		}
		if all >= manifest.MinPieceLength/2 && !n.slow {
			l.open = true
			l.peers++
			// A request that has yet to leave this node says nothing about its downlink.
			if n.progress > n.startedFrom || s.now.Sub(n.started) > 2*s.sendDelay() {
				large++
			}
		}
		if live > 0 && !s.stuck(n) {
			l.slots += min(s.down.slotsFor(n.rates.Up), downloadSlots/minDownloads) * slotShare(live)
			l.bytes += live
		}
	}
	l.crowded = 2*large > l.peers && (large > 2 || (large == 2 && l.slots > uploadSlots-1))
	s.down.load = l
}

// askOne requests a piece of a neighbour, and reports whether it had one worth asking for.
// The piece is of the suggested file, if that has any and its release is as urgent as the others.
func (s *Swarm) askOne(n *neighbour, suggested *view) bool {
	var best *view
	var piece, copies int
	for _, v := range n.candidates(suggested) {
		if best != nil && (copies == 0 || v.file.releaseLeft > best.file.releaseLeft) {
			break
		}
		if p, c, ok := s.pick(v); !ok {
			v.exhausted = true
		} else if best == nil || c < copies {
			best = v
			piece = p
			copies = c
		}
	}
	if best == nil {
		return false
	}
	if !s.sparesUplink() {
		best.tell()
	}
	orAny := copies == 0 && !best.file.repair.guided && !(best.file.hastened && piece == 0) && best.useless < maxUseless
	n.waitingSince = time.Time{}
	s.ask(n, &request{file: best.file, piece: piece}, orAny)
	s.sumDownloads()
	return true
}

// candidates returns the views that may have something to request. The release with the least left to download comes
// first. Within a release the suggested view comes first, and the others take turns.
func (n *neighbour) candidates(suggested *view) (views []*view) {
	if suggested != nil {
		views = append(views, suggested)
	}
	n.turn++
	for i := range n.views {
		if v := n.views[(n.turn+i)%len(n.views)]; !v.exhausted && v != suggested {
			views = append(views, v)
		}
	}
	slices.SortStableFunc(views, func(a, b *view) int { return cmp.Compare(a.file.releaseLeft, b.file.releaseLeft) })
	return views
}

// updateReleaseLeft works out how much the node lacks of each file's release.
func (s *Swarm) updateReleaseLeft() {
	left := map[uint64]int64{}
	for _, f := range s.order {
		left[f.release] += f.key.Size
		if f.held != nil {
			left[f.release] -= min(f.key.Size, int64(f.held.Count())*f.layout.PieceLength)
		}
	}
	for _, f := range s.order {
		f.releaseLeft = left[f.release]
	}
}

func (s *Swarm) ask(n *neighbour, r *request, orAny bool) {
	if len(n.requests) == 0 {
		s.restartClock(n)
		n.reportedAt = s.now
	}
	s.requests = max(s.requests+1, 1) // An Ack has no way to name request zero.
	offset := s.Host.Begun(r.file.key, r.piece)
	r.id = s.requests
	r.bytes = r.file.layout.Length(r.piece) - offset
	n.traded = s.now
	n.requests = append(n.requests, r)
	r.file.asked.Set(uint(r.piece))
	s.shareRates(n)
	if r.job == nil {
		s.allowCoding(n, r.file)
	}
	// Between sites the leases limit what is in flight, and an invitation would cost a long round trip.
	n.link.Send(&wire.Request{
		ID: r.id, Key: r.file.key, Index: r.piece, OrAny: orAny && offset == 0, Offset: offset, Paced: !n.remote,
		Suppliers: uint8(min(s.down.load.peers, math.MaxUint8)),
	})
}

// restartClock starts to time the neighbour's next request.
func (s *Swarm) restartClock(n *neighbour) {
	s.noteProgress(n)
	n.started = s.now
	n.startedFrom = n.progress
	n.moved = s.now
}

// noteProgress counts the bytes that have come from a neighbour since the last call.
func (s *Swarm) noteProgress(n *neighbour) {
	progress := n.link.Progress()
	if progress == n.progress {
		return
	}
	if !n.remote {
		s.down.count(progress - n.progress)
	}
	if !n.slow {
		s.supplied = s.now
	}
	n.progress = progress
	n.moved = s.now
	n.resetNoProgress()
}

// acknowledge tells a neighbour how many bytes have arrived from it, and which request has ended, if any.
func (s *Swarm) acknowledge(n *neighbour, ended uint32) {
	if !n.remote {
		n.reported = n.link.Progress()
		n.reportedAt = s.now
		r := n.request(ended)
		n.link.Send(&wire.Ack{Bytes: n.reported, Ended: ended, Shrank: r != nil && r.shrank})
	}
}

func (n *neighbour) request(id uint32) *request {
	for _, r := range n.requests {
		if r.id == id {
			return r
		}
	}
	return nil
}

// Arrived is called when all of a piece has come from a neighbour and has been checked.
func (s *Swarm) Arrived(link wire.Link, piece *wire.Piece, outcome Outcome) {
	f := s.files[piece.Key]
	n := s.neighbourOn(link)
	var r *request
	if n != nil {
		r = n.request(piece.ID)
	}
	if r != nil {
		s.acknowledge(n, r.id)
		if v := n.view(piece.Key); v != nil && outcome == Unused && piece.Index != r.piece {
			v.useless++
		}
		s.finish(n, r, outcome != Wrong)
	}
	if outcome == Stored {
		s.clearSuspicion(link.Peer())
	}
	if outcome == Stored && f != nil && f.held != nil && s.gain(f, piece.Index) {
		f.unsent.SetTo(uint(piece.Index), link.Site() != s.Site || (n != nil && n.slow))
		f.unchained = f.unchained || piece.Start == sha256x.State{}
	}
	if n == nil || (r != nil && outcome != Wrong) {
		return
	}
	if v := n.view(piece.Key); outcome == Wrong && v != nil && v.has != nil {
		v.has.Clear(uint(piece.Index))
		v.sealed = false
		link.Send(&wire.Complaint{Key: piece.Key, Index: piece.Index})
	}
	s.deprioritise(n)
	s.strike(link.Peer(), piece.Key)
}

func (s *Swarm) refused(n *neighbour, id uint32) {
	r := n.request(id)
	if r == nil {
		return
	}
	if v := n.view(r.file.key); v != nil && v.has != nil && !r.cancelled {
		v.has.Clear(uint(r.piece))
		v.sealed = false
	}
	s.acknowledge(n, r.id)
	s.finish(n, r, false)
}

// hearBusy handles a neighbour's reply that it has no free upload slot. That shows it to be alive, however long the
// wait. If no other neighbour has anything to give, the node tries the peers that the reply names.
func (s *Swarm) hearBusy(n *neighbour, m *wire.Busy) {
	r := n.request(m.ID)
	if r == nil {
		return
	}
	f := r.file
	s.finish(n, r, false)
	n.waitingSince = s.now
	if !n.slow {
		s.supplied = s.now
	}
	n.resetNoProgress()
	s.clearSuspicion(n.link.Peer())
	if f.wants() && !slices.ContainsFunc(f.views, func(v *view) bool { return v.neighbour != n && s.supplies(v) }) {
		s.Meet(&wire.Introduce{Key: f.key, Peers: m.Peers})
	}
}

// finish closes a request, which frees its piece to be asked for again.
func (s *Swarm) finish(n *neighbour, r *request, delivered bool) {
	n.requests = slices.DeleteFunc(n.requests, func(other *request) bool { return other == r })
	n.used = s.now
	s.restartClock(n)
	if !r.cancelled {
		r.file.asked.Clear(uint(r.piece))
	}
	r.file.invalidatePicks()
	if r.job != nil {
		r.job.answered(r, delivered)
	}
}

// cancel withdraws the requests that match.
func (s *Swarm) cancel(match func(*request) bool) {
	for _, n := range s.neighbours {
		for _, r := range n.requests {
			if !r.cancelled && match(r) {
				n.cancel(r)
			}
		}
	}
}

// cancel withdraws a request, which frees its piece at once. The request still ends with an answer.
func (n *neighbour) cancel(r *request) {
	r.cancelled = true
	r.file.asked.Clear(uint(r.piece))
	r.file.invalidatePicks()
	n.link.Send(&wire.Cancel{ID: r.id})
}

// abandon cancels all requests for a file.
func (s *Swarm) abandon(f *file) {
	s.cancel(func(r *request) bool { return r.file == f })
}

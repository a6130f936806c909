package swarm

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// horizon is how much work is queued on a link beyond the piece under way:
	// enough to cover a round trip, too little to sit on pieces that others could send.
	horizon   = 20 * time.Millisecond
	maxWindow = 16

	// maxUseless is how many useless substitutes cost a neighbour its choice of piece.
	maxUseless = 8
)

// request is a piece asked of a neighbour.
type request struct {
	id        uint32
	file      *file
	piece     int
	sent      time.Time
	overdue   bool // the piece may be asked of another
	cancelled bool
	job       *importJob
}

// Outcome is what became of a piece that arrived.
type Outcome uint8

// The outcomes of a piece.
const (
	// Stored means that it matched its claim, and is now held.
	Stored Outcome = iota
	// Unused means that it was not needed, or could not be written.
	Unused
	// Wrong means that it did not match its claim.
	Wrong
)

// askOne sends a neighbour one more request, and reports whether it did.
func (s *Swarm) askOne(n *neighbour) bool {
	if len(n.requests) >= maxWindow || slices.ContainsFunc(n.requests, func(r *request) bool { return r.overdue }) {
		return false
	}
	var owed int64
	for _, r := range n.requests {
		owed += r.file.layout.Length(r.piece)
	}
	if owed > 0 && (n.pace == 0 || float64(owed)*n.pace > horizon.Seconds()) {
		return false
	}
	for v := n.nextView(); v != nil && !s.sated(); v = n.nextView() {
		piece, sole, ok := s.pick(v)
		if !ok {
			v.dry = true
			continue
		}
		v.tell()
		s.ask(n, &request{file: v.file, piece: piece}, sole && v.useless < maxUseless)
		return true
	}
	return false
}

// nextView returns the view to ask from next, or nil if all are dry. The release
// nearest to done goes first, and its files take turns.
func (n *neighbour) nextView() *view {
	var best *view
	start := n.turn + 1
	for i := range n.views {
		at := (start + i) % len(n.views)
		if v := n.views[at]; !v.dry && (best == nil || v.file.backlog < best.file.backlog) {
			best, n.turn = v, at
		}
	}
	return best
}

// weighReleases works out how much the node lacks of each file's release.
func (s *Swarm) weighReleases() {
	backlog := map[uint64]int64{}
	for _, f := range s.order {
		if backlog[f.release] += f.key.Size; f.held != nil {
			backlog[f.release] -= min(f.key.Size, int64(f.held.Count())*f.layout.PieceLength)
		}
	}
	for _, f := range s.order {
		f.backlog = backlog[f.release]
	}
}

func (s *Swarm) ask(n *neighbour, r *request, orAny bool) {
	if len(n.requests) == 0 {
		s.intake.bytes += n.link.Progress() - n.progress
		n.started, n.moved, n.progress = s.now, s.now, n.link.Progress()
	}
	s.requests++
	r.id, r.sent, n.traded = s.requests, s.now, s.now
	n.requests = append(n.requests, r)
	r.file.asked.Set(uint(r.piece))
	n.link.Send(&wire.Request{ID: r.id, Key: r.file.key, Index: r.piece, OrAny: orAny})
}

func (n *neighbour) request(id uint32) *request {
	for _, r := range n.requests {
		if r.id == id {
			return r
		}
	}
	return nil
}

// Arrived takes the end of a piece's data.
func (s *Swarm) Arrived(link wire.Link, piece *wire.Piece, outcome Outcome) {
	f, n := s.files[piece.Key], s.neighbourOn(link)
	var r *request
	if n != nil {
		r = n.request(piece.ID)
	}
	if r != nil {
		length := float64(piece.Key.Layout().Length(piece.Index))
		if !r.overdue {
			s.lull.shrink()
		}
		// A short piece measures the round trip, not the link.
		if length >= wire.MaxData {
			n.pace = smooth(n.pace, s.now.Sub(n.started).Seconds()/length, 4)
			if !n.foreign && !r.cancelled {
				s.pace = smooth(s.pace, s.now.Sub(r.sent).Seconds()/length, 16)
			}
		}
		if v := n.view(piece.Key); v != nil && outcome == Unused && piece.Index != r.piece {
			v.useless++
		}
		s.finish(n, r, outcome != Wrong)
	}
	if outcome == Stored {
		s.acquit(link.Peer())
	}
	if outcome == Stored && f != nil && f.held != nil && s.gain(f, piece.Index) {
		f.unsent.SetTo(uint(piece.Index), link.Site() != s.Site)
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

func smooth(mean, sample, span float64) float64 {
	const fastest = 1e-12 // keeps a known pace from reading as unknown
	if mean == 0 {
		return max(sample, fastest)
	}
	return max(mean+(sample-mean)/span, fastest)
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
	s.finish(n, r, false)
}

// finish closes a request, which frees its piece to be asked for again.
func (s *Swarm) finish(n *neighbour, r *request, delivered bool) {
	n.requests = slices.DeleteFunc(n.requests, func(other *request) bool { return other == r })
	n.started, n.moved, n.used = s.now, s.now, s.now
	if !r.overdue {
		r.file.asked.Clear(uint(r.piece))
	}
	r.file.moisten()
	if r.job != nil {
		r.job.answered(r, delivered)
	}
}

// cancel withdraws the requests that match. Each still ends with an answer.
func (s *Swarm) cancel(match func(*request) bool) {
	for _, n := range s.neighbours {
		for _, r := range n.requests {
			if !r.cancelled && match(r) {
				r.cancelled = true
				n.link.Send(&wire.Cancel{ID: r.id})
			}
		}
	}
}

// abandon stops asking for a file.
func (s *Swarm) abandon(f *file) {
	s.cancel(func(r *request) bool { return r.file == f })
}

package swarm

import (
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// A stripe may be held up for leastPatience, or for patientPieces of its usual gaps if that is longer.
	leastPatience = 250 * time.Millisecond
	patientPieces = 4
	// gapSamples is over how many gaps the usual one is averaged.
	gapSamples = 16
	// hopTime is how long a stripe's first piece may take over each hop, while nothing shows how fast pieces come.
	hopTime = 500 * time.Millisecond
	// idleFactor is how many times as long as a piece took the next must be awaited, for the port to have time to spare.
	idleFactor = 3
	// mendTime is how long the coordinator has, beyond the node's patience, to replace a member that has stopped.
	mendTime = 1500 * time.Millisecond
)

// symptom is a sign that a plan may be doing worse than the mesh would.
type symptom uint8

const (
	noSymptom symptom = iota
	// stopped: a stripe has brought nothing for a while. The coordinator can mend that, if a machine above has stopped.
	stopped
	// abandoned: a stripe has stopped, and has not been mended.
	abandoned
)

// routeWatch looks for symptoms in one route.
type routeWatch struct {
	stripes [wire.Stripes]stripeWatch
	// since is when a stripe was found to have stopped, or zero. Reported is when review last said so.
	since, reported time.Time
}

type stripeWatch struct {
	// moved is when a piece last came, or else when the stripe got its parent.
	moved time.Time
	// flowing is set once that parent has shown a steady supply. Until then it may itself be waiting for the first piece.
	flowing bool
	depth   int
	// arrivals is the time between the stripe's pieces.
	arrivals meanGap
	// announcements counts the pieces that its parents have announced, and length is that of the last.
	announcements int
	length        int64
	// open counts the requests to parents, and asked is when the first of them was made.
	open  int
	asked time.Time
	// took is how long the last piece was awaited, if it was the only one, until spareRate has reported that.
	took time.Duration
}

// meanGap is the mean of about the last gapSamples times between two events.
type meanGap struct {
	mean    time.Duration
	samples int
}

func (m *meanGap) add(gap time.Duration) {
	m.samples = min(m.samples+1, gapSamples)
	m.mean += (gap - m.mean) / time.Duration(m.samples)
}

// announced is called when a parent announces a piece.
func (w *routeWatch) announced(piece int, bytes int64) {
	s := &w.stripes[wire.StripeOf(piece)]
	s.announcements, s.length = s.announcements+1, bytes
}

// starting reports whether a stripe has just begun, and shows no trouble. Newcomers then change its parent often.
func (w *routeWatch) starting(now time.Time, stripe int) bool {
	s := &w.stripes[stripe]
	return w.since.IsZero() && s.announcements < patientPieces && now.Sub(s.moved) < lagTime
}

// restart is called when a stripe gets a new parent.
func (w *routeWatch) restart(now time.Time, stripe, depth int) {
	s := &w.stripes[stripe]
	*s = stripeWatch{moved: now, depth: depth, arrivals: s.arrivals, announcements: s.announcements, open: s.open}
	w.since = time.Time{}
}

// count takes a change in the number of open requests for the stripe of a piece.
func (w *routeWatch) count(now time.Time, piece, change int) {
	s := &w.stripes[wire.StripeOf(piece)]
	if s.open == 0 {
		s.asked = now
	}
	s.open += change
}

// arrived takes a piece of the route's release. Announced is when a parent announced it, if one did. Steady is set if the piece
// shows a steady supply.
func (w *routeWatch) arrived(now time.Time, piece int, announced time.Time, steady bool) {
	s := &w.stripes[wire.StripeOf(piece)]
	gap := now.Sub(s.moved)
	if s.flowing && w.gap() == 0 {
		s.arrivals.add(gap)
	} else if s.flowing {
		s.arrivals.add(min(gap, patientPieces*w.gap())) // One stop must not pass for a slow link.
	}
	if s.took = 0; !announced.IsZero() && s.open == 0 && s.length >= smallTransfer {
		s.took = now.Sub(s.asked)
	}
	s.moved, s.flowing = now, s.flowing || steady
}

// gap returns the usual time between two pieces of a stripe, or zero while too few have come.
func (w *routeWatch) gap() time.Duration {
	if a, b := w.stripes[0].arrivals, w.stripes[1].arrivals; a.samples+b.samples >= gapSamples/2 {
		return max(a.mean, b.mean)
	}
	return 0
}

func (w *routeWatch) patience() time.Duration { return max(leastPatience, patientPieces*w.gap()) }

// review is called at each tick, with the stripes that the node still needs, and whether a link to a parent has ended.
func (w *routeWatch) review(now time.Time, lacked stripeSet, lost bool) symptom {
	stalled := lost && lacked != 0
	for stripe := range w.stripes {
		if lacked.has(stripe) {
			stalled = stalled || w.stalled(now, &w.stripes[stripe])
		}
	}
	if !stalled {
		w.since = time.Time{}
	} else if w.since.IsZero() {
		w.since = now
	}
	switch {
	case stalled && now.Sub(w.since) > w.patience()+mendTime+w.refill():
		return abandoned
	case stalled && now.Sub(w.reported) > w.patience():
		w.reported = now
		return stopped
	default:
		return noSymptom
	}
}

// refill returns how long the trees above the node may take to fill again once they have been rearranged.
func (w *routeWatch) refill() time.Duration {
	return time.Duration(max(w.stripes[0].depth, w.stripes[1].depth)) * w.gap()
}

func (w *routeWatch) stalled(now time.Time, s *stripeWatch) bool {
	allowed := w.patience()
	if w.gap() == 0 {
		allowed += time.Duration(s.depth) * hopTime
	} else if !s.flowing {
		allowed += time.Duration(s.depth) * w.gap()
	}
	return now.Sub(s.moved) > allowed
}

// spareRate returns how fast the last piece of one of some stripes came, if the next is long in being announced, and otherwise zero.
func (w *routeWatch) spareRate(now time.Time, stripes stripeSet) float64 {
	for stripe := range w.stripes {
		s := &w.stripes[stripe]
		if took := s.took; stripes.has(stripe) && took > 0 && s.open == 0 && now.Sub(s.moved) > (idleFactor-1)*took {
			s.took = 0
			return float64(s.length) / took.Seconds()
		}
	}
	return 0
}

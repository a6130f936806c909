package swarm

import (
	"cmp"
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
	// lagRate is the share of its time that a link may steadily lose. The mesh would lose as much.
	lagRate = 0.05
	// mendTime is how long the coordinator has, beyond the node's patience, to replace a member that has stopped.
	mendTime = 1500 * time.Millisecond
)

// symptom is a sign that a plan may be doing worse than the mesh would.
type symptom uint8

const (
	noSymptom symptom = iota
	// stopped: a stripe has brought nothing for a while. The coordinator can mend that, if a machine above has stopped.
	stopped
	// idle: a stripe seldom has a request open, so something above the node is much slower than its own link.
	idle
	// lagging: a stripe's pieces keep coming longer after their announcements, or far more slowly than the other stripe's.
	lagging
	// abandoned: a stripe has stopped, and has not been mended.
	abandoned
)

// routeWatch looks for symptoms in one route.
type routeWatch struct {
	stripes [wire.Stripes]stripeWatch
	// since is when a stripe was found to have stopped, or zero. Reported is when review last said so.
	since, reported time.Time
	// disturbed is when a parent last went on after a stop, or a stripe that had begun got a new parent.
	disturbed time.Time
}

type stripeWatch struct {
	// moved is when a piece last came, or else when the stripe got its parent.
	moved time.Time
	// flowing is set once that parent has shown a steady supply. Until then it may itself be waiting for the first piece.
	flowing bool
	depth   int
	// arrivals is the time between the stripe's pieces, and supply what its parents have announced.
	arrivals meanGap
	supply   tally
	// lag is how long the last piece took from its announcement, and usualLag how long it might have. Slipped is when a
	// longer lag was last accepted as usual.
	lag, usualLag time.Duration
	slipped       time.Time
	// open counts the requests to parents. Idle is for how long there has been none, from sampled until counted.
	open             int
	idle             time.Duration
	sampled, counted time.Time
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

// tally counts events since the first.
type tally struct {
	first, last time.Time
	count       int
}

// gap returns the mean time between the events. A stop, and the burst that follows it, cancel out.
func (t tally) gap() time.Duration { return t.last.Sub(t.first) / time.Duration(max(t.count-1, 1)) }

// announced is called when a parent announces a piece.
func (w *routeWatch) announced(now time.Time, piece int) {
	t := &w.stripes[wire.StripeOf(piece)].supply
	if t.count > 0 && w.gap() > 0 && now.Sub(t.last) > w.patience() {
		w.disturbed = now
	}
	*t = tally{first: cmp.Or(t.first, now), last: now, count: t.count + 1}
}

// restart is called when a stripe gets a new parent.
func (w *routeWatch) restart(now time.Time, stripe, depth int) {
	s := &w.stripes[stripe]
	if w.gap() > 0 {
		w.disturbed = now
	}
	*s = stripeWatch{moved: now, depth: depth, arrivals: s.arrivals, supply: s.supply, open: s.open, sampled: now, counted: now}
	w.since = time.Time{}
}

// count takes a change in the number of open requests for the stripe of a piece.
func (w *routeWatch) count(now time.Time, piece, change int) {
	s := &w.stripes[wire.StripeOf(piece)]
	if s.open == 0 {
		s.idle += now.Sub(s.counted)
	}
	s.open, s.counted = s.open+change, now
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
	if !announced.IsZero() {
		s.lag = now.Sub(announced)
		s.usualLag = min(s.lag, cmp.Or(s.usualLag, s.lag)+time.Duration(lagRate*float64(gap)))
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
	stalled, lags := lost && lacked != 0, false
	for stripe := range w.stripes {
		if lacked.has(stripe) {
			stalled = stalled || w.stalled(now, &w.stripes[stripe])
			lags = w.lags(now, &w.stripes[stripe], &w.stripes[1-stripe]) || lags
		}
	}
	if !stalled {
		w.since = time.Time{}
	} else if w.since.IsZero() {
		w.since = now
	}
	idle0, idle1 := w.oftenIdle(now, 0), w.oftenIdle(now, 1)
	switch {
	case lags:
		return lagging
	case stalled && now.Sub(w.since) > w.patience()+mendTime+w.refill():
		return abandoned
	case stalled && now.Sub(w.reported) > w.patience():
		w.reported = now
		return stopped
	case (idle0 || idle1) && lacked == allStripes:
		return idle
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

// lags forgives one delay. The mesh could not make that up either, and the link may be as fast as ever. It also forgives a stripe
// that nearly keeps the pace of its supply. A parent that is catching up announces faster than any link can follow, and ending a
// plan costs about a sixth of the time.
func (w *routeWatch) lags(now time.Time, s, other *stripeWatch) bool {
	allowed := max(leastPatience, patientPieces*s.supply.gap()) / 2 // The arrivals are as slow as the link that is in doubt.
	if s.lag < allowed {                                            // The link has made up for any delay.
		s.slipped = time.Time{}
	}
	if s.supply.count < gapSamples/2 || s.lag-s.usualLag <= allowed {
		own, others := s.arrivals, other.arrivals
		return min(own.samples, others.samples) == gapSamples && own.mean > lateFactor*others.mean
	}
	again := now.Sub(s.slipped).Seconds()*lagRate < allowed.Seconds()
	s.usualLag, s.slipped = s.lag, now
	tolerated := s.supply.gap() * 5 / 4
	if now.Sub(w.disturbed) < mendTime+w.refill() { // Siblings catch up at each other's expense.
		tolerated *= 2
	}
	return again && (s.arrivals.mean > tolerated || s.lag > 2*mendTime)
}

// oftenIdle ends a sample that is long enough, and reports whether a stripe had no request open for two thirds of it. A stripe
// that fills half of a port is idle for half of the time at most. A sample in which a stripe stopped does not count.
func (w *routeWatch) oftenIdle(now time.Time, stripe int) bool {
	w.count(now, stripe, 0)
	s := &w.stripes[stripe]
	length, idle := now.Sub(s.sampled), s.idle
	steady := s.flowing && w.gap() > 0 && w.since.IsZero()
	if steady && length < max(2*leastPatience, w.patience()) {
		return false
	}
	s.sampled, s.idle = now, 0
	return steady && 3*idle > 2*length
}

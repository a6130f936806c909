package lease

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/problem"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// minSlots fills a 2 Gbit/s link from a hub that gives 40 MB/s a connection,
	// with enough over to hide each request's round trip.
	minSlots = 8
	maxSlots = 128
	// maxOverlap is how many leases may share a slot while they wait for a first byte.
	maxOverlap = 4
	// runTime is how long a lease should take: long enough to dwarf a request's
	// latency, short enough that losing one costs little.
	runTime = time.Second
	// trialRest is the pause after more slots failed to help.
	trialRest = 20 * time.Second
)

// route is one way into the site: the origin link, or the link from another site.
type route struct {
	slots   int           // how many leases may run at once
	rate    float64       // bytes a second that one lease gets once it flows; zero until known
	latency time.Duration // until a lease's first byte

	// An epoch is the leases granted at one number of slots. After each, the route
	// tries half as many again, and keeps them if they raised the total.
	epoch    int
	bytes    int64
	elapsed  time.Duration
	returned int
	before   struct {
		slots int
		total float64
	}
	restUntil time.Time

	health health // of an import route; the origin's is kept per release

	// tokens is what the route's rate limit still allows, in bytes.
	tokens   float64
	refilled time.Time
}

func newRoute() *route { return &route{slots: minSlots} }

// observe learns from a lease that went well, and reports whether it was much
// slower than the route's others.
func (r *route) observe(now time.Time, l *lease, ret wire.Return) (slow bool) {
	ret.Latency = min(ret.Latency, ret.Elapsed)
	r.latency += (ret.Latency - r.latency) / time.Duration(1+3*flag(r.latency > 0))
	if ret.Bytes < l.Key.Layout().PieceLength && l.revoked.IsZero() {
		return false // A scrap measures latency, not rate.
	}
	// Bytes that were waiting in a buffer arrive in no time, hence the floor.
	flowed := max(ret.Elapsed-ret.Latency, ret.Elapsed/maxOverlap, time.Millisecond)
	rate := float64(ret.Bytes) / flowed.Seconds()
	slow = rate < r.rate/4 && ret.Elapsed > runTime
	if r.rate == 0 {
		r.rate = rate
	}
	// The last leases of a download have the link to themselves. Letting them
	// count in full would make the next download's leases look overdue.
	r.rate += (min(rate, 2*r.rate) - r.rate) / 4
	if l.epoch == r.epoch {
		r.bytes, r.elapsed, r.returned = r.bytes+ret.Bytes, r.elapsed+flowed, r.returned+1
		if r.returned >= 2*r.slots {
			r.endEpoch(now)
		}
	}
	return slow
}

// load returns how many of a route's slots the matching leases fill. A lease fills
// its slot only while bytes flow, so short runs from a distant origin overlap.
func (t *Table) load(r *route, match func(*lease) bool) float64 {
	var load float64
	for _, l := range t.leases {
		if l.lapsed || !match(l) {
			continue
		}
		share := min(1, float64(l.Bytes())/wire.MaxData)
		if r.rate > 0 {
			flowing := float64(l.Bytes()) / r.rate
			share = flowing / (flowing + r.latency.Seconds())
		}
		load += max(share, 1.0/maxOverlap)
	}
	return load + 0.25 // so that a few milliseconds of latency do not add a lease
}

func (r *route) endEpoch(now time.Time) {
	total := float64(r.slots) * float64(r.bytes) / max(r.elapsed, time.Millisecond).Seconds()
	switch {
	case r.before.slots != 0 && total < 1.15*r.before.total:
		r.resize(r.before.slots)
		r.before.slots, r.restUntil = 0, now.Add(trialRest)
	case now.After(r.restUntil) && r.slots < maxSlots:
		r.before.slots, r.before.total = r.slots, total
		r.resize(min(r.slots*3/2, maxSlots))
	default:
		r.before.slots = 0
	}
	r.newEpoch()
}

func (r *route) resize(slots int) {
	r.rate *= min(1, float64(r.slots)/float64(slots))
	r.slots = slots
}

// newEpoch also discards an epoch in which there was too little work to fill the
// slots, since that says nothing about the link.
func (r *route) newEpoch() { r.epoch, r.bytes, r.elapsed, r.returned = r.epoch+1, 0, 0, 0 }

// idle forgets what the route learnt from work that has ended.
func (r *route) idle() {
	r.slots, r.before.slots, r.restUntil = minSlots, 0, time.Time{}
}

// lateness returns by how much a lease has overrun three times the route's usual.
func (r *route) lateness(now time.Time, l *lease) time.Duration {
	const crawl = 64 << 10 // bytes a second, taken until a rate is known
	usual := float64(l.Bytes())/cmp.Or(r.rate, crawl) + r.latency.Seconds()
	return now.Sub(l.granted) - time.Second - time.Duration(3*usual*float64(time.Second))
}

// burst is how far a route may run ahead of its rate.
const burst = 200 * time.Millisecond

func (r *route) refill(now time.Time, rate int64) {
	earned := float64(rate) * min(now.Sub(r.refilled), burst).Seconds()
	r.tokens, r.refilled = min(r.tokens+earned, float64(rate)*burst.Seconds()), now
}

const (
	// failingAfter failures in a row leave a source one lease at a time.
	failingAfter = 3
	// downAfter is how long it may fail before other sites are asked instead.
	downAfter  = 2 * time.Second
	maxBackoff = 2 * time.Second
)

// health is how a source has behaved lately.
type health struct {
	failures int // in a row
	since    time.Time
	pause    time.Duration
	until    time.Time
	problem  *problem.Error
	// silent is set once all its leases were long overdue, which may be well before any fails.
	silent bool
	// crawling is set if its last delivery kept stalling. It is still used, and so are other sites.
	crawling bool
	// unranged is when it was last seen to ignore Range persistently. A whole file
	// that arrives says nothing against that.
	unranged time.Time
}

func (t *Table) health(release uint64) *health {
	if t.releases[release] == nil {
		t.releases[release] = &health{}
	}
	return t.releases[release]
}

// noteSilence finds the releases for which the origin has stopped delivering.
func (t *Table) noteSilence(now time.Time) {
	silent := map[uint64]bool{}
	for _, l := range t.leases {
		if so, seen := silent[l.release]; live(l) && fromOrigin(l) && l.round == 0 {
			silent[l.release] = (so || !seen) && t.origin.lateness(now, l) > downAfter
		}
	}
	for release, h := range t.releases {
		h.silent = h.silent || silent[release]
	}
}

func (h *health) record(now time.Time, l *lease, ret wire.Return) {
	if ret.Problem == nil {
		if ret.Bytes > 0 {
			if l.Count < l.Key.Layout().Pieces() {
				h.unranged = time.Time{}
			}
			*h = health{until: h.until, unranged: h.unranged, crawling: ret.Crawled} // A pause that the origin asked for stands.
		}
		return
	}
	if h.failures == 0 {
		h.since = l.granted
	}
	h.failures, h.problem, h.crawling = h.failures+1, ret.Problem, h.crawling || ret.Crawled
	if ret.Problem.Kind == problem.Unranged && h.failing() {
		h.unranged = now
	}
	wait := ret.Problem.RetryAfter
	if h.failing() && !now.Before(h.until) {
		h.pause = min(max(2*h.pause, 100*time.Millisecond), maxBackoff)
		wait = max(wait, h.pause)
	}
	if until := now.Add(wait); until.After(h.until) {
		h.until = until
	}
}

func (h *health) failing() bool { return h.failures >= failingAfter }

// ignoresRange reports whether to ask for whole files. It lapses, since they are
// slower and cost more to lose.
func (h *health) ignoresRange(now time.Time) bool { return now.Sub(h.unranged) < unrangedWait }

func (h *health) down(now time.Time) bool {
	return h.silent || h.until.Sub(now) > 5*downAfter || (h.failing() && now.Sub(h.since) > downAfter)
}

// allows reports whether the source may have another lease beside those running.
func (h *health) allows(now time.Time, running int) bool {
	return !now.Before(h.until) && (!h.failing() || running == 0)
}

// Package uplink measures the ways into a site: the origin link, and the link from
// each other site. A [Route] finds how many leases fill a link, a [Health] says
// whether the source behind it works, and a [Bucket] holds it to a rate. A
// [Contact] says whether the hub can be reached at all.
//
// The package does no I/O and reads no clock.
package uplink

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// MinSlots fills a 2 Gbit/s link from a hub that gives 40 MB/s a connection,
	// with enough over to hide each request's round trip.
	MinSlots = 8
	// MaxSlots bounds the search for more.
	MaxSlots = 128
	// maxOverlap is how many leases may share a slot while they wait for a first byte.
	maxOverlap = 4
	// runTime is how long a lease should take: long enough to dwarf a request's
	// latency, short enough that losing one costs little.
	runTime = time.Second
	// trialRest is the pause after more slots failed to help.
	trialRest = 20 * time.Second
)

// Route is what is known of one link's speed.
type Route struct {
	slots   int           // MinSlots ≤ slots ≤ MaxSlots
	rate    float64       // bytes a second that one lease gets once it flows; zero until known
	latency time.Duration // until a lease's first byte
	delay   time.Duration // until a lease that is granted is sent

	// After each epoch, the route tries more slots, and keeps them if they raised the total.
	epoch     epochSums
	before    trial // zero unless more slots are on trial
	restUntil time.Time
}

// Epoch names the leases that were granted at one number of slots, with work
// enough to fill them. The zero value is in no epoch.
type Epoch int

// epochSums sums up the leases of an epoch that have returned.
type epochSums struct {
	id       Epoch
	bytes    int64
	elapsed  time.Duration
	returned int
}

// trial is the total rate that a number of slots gave.
type trial struct {
	slots int
	total float64
}

// Sample is a lease that delivered bytes, and did not fail.
type Sample struct {
	wire.Return
	// Epoch is the one in which it was granted.
	Epoch Epoch
	// TooShort is set if it was so short that it measures latency, and not rate.
	TooShort bool
}

// New returns a route of unknown speed.
func New() *Route { return &Route{slots: MinSlots, epoch: epochSums{id: 1}} }

// Slots returns how many leases may flow at once.
func (r *Route) Slots() int { return r.slots }

// Epoch returns the epoch of a lease that is granted now.
func (r *Route) Epoch() Epoch { return r.epoch.id }

// Throughput estimates what the link achieves, in bytes a second, or returns zero.
func (r *Route) Throughput() int64 { return int64(r.rate * float64(r.slots)) }

// Delivers reports whether one lease is known to get more than so many bytes in a time.
func (r *Route) Delivers(bytes int64, d time.Duration) bool {
	return r.rate*d.Seconds() > float64(bytes)
}

// Delayed learns how long leases waited to be sent. The estimate rises fast and falls
// slowly, since even a link that loses packets is quick most of the time.
func (r *Route) Delayed(wait time.Duration) {
	if wait > r.delay {
		r.delay += (wait - r.delay) / 2
	} else {
		r.delay -= (r.delay - wait) / 16
	}
}

// gap is how long a slot stays idle between one lease and the next.
func (r *Route) gap() time.Duration { return r.delay + r.latency }

// RunBytes returns how long a lease should be, if the speed is known.
func (r *Route) RunBytes() (bytes int64, known bool) {
	return int64(r.rate * max(runTime, maxOverlap*r.gap()).Seconds()), r.rate > 0
}

// Load returns how much of a slot a lease of some bytes fills. It fills the slot
// only while bytes flow, so leases overlap if the origin is far, or a successor slow.
func (r *Route) Load(bytes int64) float64 {
	share := min(1, float64(bytes)/wire.MaxData)
	if r.rate > 0 {
		flowing := float64(bytes) / r.rate
		share = flowing / (flowing + r.gap().Seconds())
	}
	if bytes < wire.MaxData { // A small file is nearly all round trips, so it takes many to fill the link.
		return max(share, float64(MinSlots)/MaxSlots)
	}
	return max(share, 1.0/maxOverlap)
}

// Lateness returns by how much a lease of some age has overrun three times the usual.
func (r *Route) Lateness(bytes int64, age time.Duration) time.Duration {
	const modest = 64 << 10 // bytes a second, taken until a rate is known
	usual := float64(bytes)/cmp.Or(r.rate, modest) + r.latency.Seconds()
	return age - time.Second - time.Duration(3*usual*float64(time.Second))
}

// Drags reports whether a lease is late, or has run long with nothing to compare it to.
func (r *Route) Drags(bytes int64, age time.Duration) bool {
	return r.Lateness(bytes, age) > 0 || (r.rate == 0 && age > runTime)
}

// Observe learns from a lease, and reports whether it was much slower than the others.
func (r *Route) Observe(now time.Time, s Sample) (slow bool) {
	latency := min(s.Latency, s.Elapsed)
	if r.latency == 0 {
		r.latency = latency
	}
	r.latency += (latency - r.latency) / 4
	if s.TooShort {
		return false
	}
	// Bytes that were waiting in a buffer arrive in no time, hence the floor.
	flowed := max(s.Elapsed-latency, s.Elapsed/maxOverlap, time.Millisecond)
	rate := float64(s.Bytes) / flowed.Seconds()
	slow = rate < r.rate/4 && s.Elapsed > runTime
	if r.rate == 0 {
		r.rate = rate
	}
	// The last leases of a download have the link to themselves. Letting them
	// count in full would make the next download's leases look overdue.
	r.rate += (min(rate, 2*r.rate) - r.rate) / 4
	if e := &r.epoch; s.Epoch == e.id {
		e.bytes, e.elapsed, e.returned = e.bytes+s.Bytes, e.elapsed+flowed, e.returned+1
		if e.returned >= r.epochLength() {
			r.endEpoch(now)
		}
	}
	return slow
}

// opening reports whether the route has yet to find its link full. Until then every
// moment costs, so its epochs are short and its trials bold.
func (r *Route) opening() bool { return r.restUntil.IsZero() }

// epochLength is how many leases must return before an epoch is judged.
func (r *Route) epochLength() int {
	if r.opening() {
		return max(MinSlots, r.slots/2)
	}
	return 2 * r.slots
}

func (r *Route) endEpoch(now time.Time) {
	total := float64(r.slots) * float64(r.epoch.bytes) / max(r.epoch.elapsed, time.Millisecond).Seconds()
	step, margin, gain := r.slots/2, 0, 1.15
	if r.opening() {
		// The margin covers a gain too small to measure. It is given once, or it would add up.
		// A doubling must gain much: on a slow link, crowding alone makes leases look faster.
		step, margin, gain = r.slots, r.before.slots/4, 1.5
	}
	switch {
	case r.before.slots != 0 && total < gain*r.before.total:
		// The link filled part of the way through the step, so that part is kept.
		used := float64(r.before.slots) * max(1, total/r.before.total)
		r.resize(min(int(used)+margin, MaxSlots))
		r.before, r.restUntil = trial{}, now.Add(trialRest)
	case now.After(r.restUntil) && r.slots < MaxSlots:
		r.before = trial{r.slots, total}
		r.resize(min(r.slots+step, MaxSlots))
	default:
		r.before = trial{}
	}
	r.epoch = epochSums{id: r.epoch.id + 1}
}

func (r *Route) resize(slots int) {
	r.rate *= min(1, float64(r.slots)/float64(slots))
	r.slots = slots
}

// Underfilled says that a slot stayed empty. The epoch then says nothing about the
// link, and is discarded.
func (r *Route) Underfilled() { r.epoch = epochSums{id: r.epoch.id + 1} }

// Idle says that all work has ended. The next starts with few slots again.
func (r *Route) Idle() { r.slots, r.before, r.restUntil = MinSlots, trial{}, time.Time{} }

// Package uplink measures the links over which pieces enter a site: the one to the origin, and the one from each other
// site. It decides how many leases a link should carry, and whether it should be used at all.
//
// A [Route] finds how many leases fill a link, and how long each should be (route.go). A [Health] says whether the
// source behind the link is working (health.go). A [Bucket] limits a link to a configured rate (bucket.go). A [Contact]
// says whether the hub can be reached (contact.go), and by which members (reach.go).
// A [Sharing] detects that the origin and the other sites come over one and the same link (sharing.go).
//
// The package does no I/O and reads no clock.
package uplink

import (
	"cmp"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// MinSlots is the least number of slots, a slot being room on the link for one lease whose bytes are flowing. It
	// fills a 2 Gbit/s link from a hub that gives 40 MB/s a connection, with enough to spare to hide each request's
	// round trip.
	MinSlots = 8
	// MaxSlots bounds the search for more.
	MaxSlots = 128
	// maxOverlap is how many leases may share a slot while they wait for a first byte.
	maxOverlap = 4
	// runTime is how long a lease should take: long enough to dwarf a request's
	// latency, short enough that losing one costs little.
	runTime = time.Second
	// nearCeiling is the share of Route.Ceiling beyond which more slots could not show a gain.
	nearCeiling = 0.85
	// After more slots have failed to raise the throughput, the next trial waits for a time that doubles from minRest
	// to maxRest. The first wait is short because the swarm starts at that moment, and slows the fetchers down.
	minRest, maxRest = 2 * time.Second, 20 * time.Second
)

// Route is what is known of one link's speed.
type Route struct {
	// Spare is how many slots are kept, at least, beyond those that first filled the link. Each brings less once the
	// swarm's traffic shares its fetcher's port.
	Spare int
	// Flow is what the link brings in all.
	Flow Flow
	// Ceiling, if set, is a rate that the link is not allowed to pass. No more slots are tried once it is near that.
	Ceiling int64
	// Narrowed is set while the link is given fewer leases than it has slots. Width says how many it needs even so.
	Narrowed bool
	Width    Width

	slots   int           // MinSlots ≤ slots ≤ MaxSlots
	rate    float64       // bytes a second that one lease gets once it flows; zero until known
	latency time.Duration // from a lease's request to its first byte
	delay   time.Duration // from drafting a lease to sending it, which waits for the replicas

	// After each epoch, the route tries more slots, and keeps them if they raised the total.
	epoch     epochSums
	before    trial // zero unless more slots are on trial
	rest      time.Duration
	restUntil time.Time

	// spacedUntil is how far ahead the leases granted so far have booked the link; see Spaced.
	spacedUntil time.Time
}

// Epoch numbers a period of measurement, during which the number of slots stayed the same and there was enough work to
// fill them. The zero value stands for no epoch.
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
	// TooShort is set if the lease was so short that its time shows only the latency, and not the rate.
	TooShort bool
}

// New returns a route of unknown speed.
func New() *Route { return &Route{slots: MinSlots, epoch: epochSums{id: 1}} }

// Slots returns how many leases may flow at once.
func (r *Route) Slots() int { return r.slots }

// SlotsFor is Slots when only so many pieces are left to lease. The last leases all end at about the same time, and the
// site can spread their pieces only then. So the slots that are spare, or on trial, close one by one before that.
func (r *Route) SlotsFor(pieces int) int {
	const piecesPerSlot = 4
	needed := max(r.provenSlots()-r.Spare, MinSlots)
	if r.opening() {
		needed = r.slots
	}
	return min(needed+pieces/piecesPerSlot, r.slots)
}

// provenSlots leaves out those that are on trial.
func (r *Route) provenSlots() int { return cmp.Or(r.before.slots, r.slots) }

// Filled reports whether more slots have failed to raise the link's rate.
func (r *Route) Filled() bool { return !r.opening() }

// Epoch returns the epoch of a lease that is granted now.
func (r *Route) Epoch() Epoch { return r.epoch.id }

// Rate returns the bytes a second that one lease gets once it flows, or zero.
func (r *Route) Rate() float64 { return r.rate }

// Throughput estimates what the link achieves, in bytes a second, or returns zero.
func (r *Route) Throughput() int64 {
	if r.Narrowed && r.rate > 0 {
		return int64(r.Flow.Rate())
	}
	return int64(r.rate * float64(r.slots))
}

// Delayed records how long some drafted leases waited to be sent. The estimate rises fast and falls slowly, since even
// a link that loses packets is quick most of the time.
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

// Load returns how much of a slot a lease of some bytes fills. A lease fills its slot only while bytes flow. So more
// leases run at once if the origin is far away, or if the replicas are slow to confirm them.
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

// Lateness returns how far a lease of the given size and age is past its deadline, which is one second plus three times
// the usual duration. It is negative for a lease that is on time.
func (r *Route) Lateness(bytes int64, age time.Duration) time.Duration {
	const modest = 64 << 10 // bytes a second, taken until a rate is known
	usual := float64(bytes)/cmp.Or(r.rate, modest) + r.latency.Seconds()
	return age - time.Second - time.Duration(3*usual*float64(time.Second))
}

// Overdue reports whether a lease of some age has taken longer than is usual for its bytes.
func (r *Route) Overdue(bytes int64, age time.Duration) bool {
	return r.rate > 0 && (age-r.latency).Seconds() > float64(bytes)/r.rate
}

// Drags reports whether a lease is late, or has run for longer than runTime while the usual rate is unknown.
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
		// It does show a least rate. Among small files nothing else would correct an estimate that is far too low.
		r.rate = max(r.rate, min(2*r.rate, float64(s.Bytes)/max(s.Elapsed, time.Millisecond).Seconds()))
		return false
	}
	// Bytes that were waiting in a buffer arrive in no time, hence the floor.
	flowed := max(s.Elapsed-latency, s.Elapsed/maxOverlap, time.Millisecond)
	rate := float64(s.Bytes) / flowed.Seconds()
	slow = rate < r.rate/4 && s.Elapsed > runTime
	if r.rate == 0 {
		r.rate = rate
	}
	// The last leases of a download have the link to themselves, so one sample may count for at most twice the
	// estimate. Otherwise the next download's leases would look overdue.
	r.rate += (min(rate, 2*r.rate) - r.rate) / 4
	if e := &r.epoch; s.Epoch == e.id {
		e.bytes += s.Bytes
		e.elapsed += flowed
		e.returned++
		if e.returned >= r.epochLength() {
			r.endEpoch(now)
		}
	}
	return slow
}

// opening reports whether the route has yet to find the number of slots that fills the link. Until then the link is
// underused, so epochs are short and each trial doubles the slots, as in TCP's slow start.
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
	step := r.slots / 2
	margin := 0
	gain := 1.15
	if r.opening() {
		// The margin keeps a few more slots than were shown to help, in case their gain was too small to measure. It is
		// added only while opening, or it would accumulate. A doubling must show a large gain, because on a slow link
		// more leases at once can look faster without being so.
		step = r.slots
		margin = max(r.before.slots/4, r.Spare)
		gain = 1.5
	}
	r.Width.gained = r.Width.gained || r.before.slots != 0 && total >= gain*r.before.total
	switch {
	case r.before.slots != 0 && total < gain*r.before.total:
		// The link filled part of the way through the step, so that part is kept.
		used := float64(r.before.slots) * max(1, total/r.before.total)
		r.resize(min(int(used)+margin, MaxSlots))
		r.before = trial{}
		r.rest = min(max(2*r.rest, minRest), maxRest)
		r.restUntil = now.Add(r.rest)
	case now.After(r.restUntil) && r.slots < MaxSlots && (r.Ceiling == 0 || r.Flow.Rate() < nearCeiling*float64(r.Ceiling)):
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

// Underfilled says that a slot stayed empty for lack of work. The current epoch then says nothing about what the link
// can carry, and is discarded.
func (r *Route) Underfilled() { r.epoch = epochSums{id: r.epoch.id + 1} }

// Relearn replaces the estimate of a lease's rate, which was made from leases that say nothing about the link. Zero means
// that it is unknown.
func (r *Route) Relearn(rate float64) {
	r.rate, r.before, r.spacedUntil = rate, trial{}, time.Time{}
	r.Underfilled()
}

// Idle says that no file is wanted any more. The next download starts with MinSlots again.
func (r *Route) Idle() {
	r.slots, r.Width = MinSlots, Width{}
	r.before = trial{}
	r.rest, r.restUntil = 0, time.Time{}
}

// Spaced reports whether enough time has passed since the last leases to grant another.
//
// Leases that start together share the link, and so end together. The site then has all their pieces to spread at
// once, which delays the coordinator, so the link idles and the next leases start together again. They are therefore
// granted at no more than twice the link's rate. That would slow the search for the rate, so during that it applies only
// to a thin link. A narrowed link has too few leases to need it.
func (r *Route) Spaced(now time.Time) bool { return r.Narrowed || !now.Before(r.spacedUntil) }

// thin reports whether even the smallest piece takes longer than a lease should. All leases are then of one length, and
// nothing but spacing keeps them apart.
func (r *Route) thin() bool {
	return float64(r.Throughput())*runTime.Seconds() < float64(r.provenSlots())*manifest.MinPieceLength
}

// Granted notes a lease of so many bytes, for Spaced.
func (r *Route) Granted(now time.Time, bytes int64) {
	// credit lets one round make up for the time since the last.
	const credit = 150 * time.Millisecond
	if earliest := now.Add(-credit); r.spacedUntil.Before(earliest) || r.Narrowed {
		r.spacedUntil = earliest
	}
	pace := 2.0
	if r.thin() { // Almost evenly, unless a trial has more slots to fill.
		pace = max(1.25, float64(r.slots)/float64(r.provenSlots()))
	}
	if throughput := float64(r.Throughput()); throughput > 0 && (r.thin() || !r.opening()) {
		r.spacedUntil = r.spacedUntil.Add(min(runTime, time.Duration(float64(bytes)/(pace*throughput)*float64(time.Second))))
	}
}

// Holding says that leases are being spaced while so many slots are filled. Until that is nearly all, each lease gets more
// than its share of the link, which would pass for a gain.
func (r *Route) Holding(load float64) {
	if r.opening() && load < float64(r.slots)*7/8 {
		r.Underfilled()
	}
}

package share

import (
	"math"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// sampleSize is how many askers stand for all of a release's.
	sampleSize = 8
	// paceTime is about how far back a release's pace is measured.
	paceTime = time.Second
	// A release that is asked for lateAfter another has not come together with it.
	lateAfter = 2 * time.Second
)

// demand is one release that members wait for, as of one review.
type demand struct {
	release uint64
	files   []*availability.File
	// lead is the file that most wait for. Its askers stand for the release's.
	lead *availability.File
	// later is how many bytes its askers have yet to ask for, and left how many an asker lacks, on average.
	later, left int64
	// cold is set if the site has no whole copy of some file.
	cold bool
	*history

	// These are set with the lots. Scarce is what its lots have of such bytes, and main the lot that has most.
	scarce int64
	main   *lot
	weight float64
	urgent bool
}

// history is what is remembered of a release for as long as it is wanted.
type history struct {
	began, observed time.Time
	// size is the most that has been wanted of it at once.
	size int64
	// lefts are those of the sample at the last review, and gained is how many bytes an asker has received, on average.
	lefts  map[*availability.Member]int64
	gained float64
	// pace is how many bytes a second an asker receives while the release is not paused, and paced for how long that has been measured.
	pace  float64
	paced time.Duration
	// pausedUntil is when its last pause ends, and stopped is for how long all its askers have been paused for the sake of a few.
	pausedUntil time.Time
	stopped     time.Duration
}

// demandsOf returns the releases in the order in which their files were first wanted.
func demandsOf(wanted []*availability.File) (demands []*demand) {
	byRelease := map[uint64]*demand{}
	for _, f := range wanted {
		tally := f.Tally()
		for _, want := range tally.Wants {
			later := int64(min(want.Later, math.MaxInt64/1024))
			d := byRelease[want.Release]
			if d == nil {
				d = &demand{release: want.Release, lead: f, later: later}
				byRelease[want.Release], demands = d, append(demands, d)
			}
			d.later, d.cold = min(d.later, later), d.cold || len(tally.Sealed) == 0
			if len(d.files) == 0 || d.files[len(d.files)-1] != f {
				d.files = append(d.files, f)
			}
			if leader := d.lead.Tally(); len(tally.Wants) < len(leader.Wants) || (len(tally.Wants) == len(leader.Wants) && len(tally.Wanters) > len(leader.Wanters)) {
				d.lead = f
			}
		}
	}
	return demands
}

// askers returns a new list of the members that wait for the release, up to some number.
func (d *demand) askers(most int) (members []*availability.Member) {
	for _, h := range d.lead.Tally().Wanters {
		if len(members) == most {
			break
		}
		if h.Want.Release == d.release {
			members = append(members, h.Member)
		}
	}
	return members
}

// observe measures how far the release has come.
func (d *demand) observe(now time.Time) {
	size := d.later
	for _, f := range d.files {
		size += f.Key.Size
	}
	sample, gained := d.askers(sampleSize), 0.0
	lefts := make(map[*availability.Member]int64, len(sample))
	for _, m := range sample {
		lefts[m] = d.lackedBy(m)
		d.left += lefts[m] / int64(len(sample))
		gained += float64(max(d.lefts[m]-lefts[m], 0)) / float64(len(sample))
	}
	if took := now.Sub(d.observed); took > 0 && d.gained > 0 && now.Sub(d.pausedUntil) > paceTime {
		d.paced += took
		d.pace += (gained/took.Seconds() - d.pace) * min(took.Seconds()/min(d.paced, paceTime).Seconds(), 1)
	}
	d.size, d.lefts, d.gained, d.observed = max(d.size, size), lefts, d.gained+gained, now
}

// lackedBy returns how many bytes of the release a member lacks.
func (d *demand) lackedBy(m *availability.Member) int64 {
	left := d.later
	for _, f := range d.files {
		if h := m.Holding(f.Key); h != nil && h.Wants() {
			left += f.Key.Size - f.Bytes(h.Held())
		}
	}
	return left
}

// outranks reports whether the release goes before another, and does not merely share links with it. Ahead is the size of the
// releases that do so already. Of releases that are asked for together, one must be much shorter, or they would not end together.
func (d *demand) outranks(other *demand, ahead int64) bool {
	size := d.size + ahead
	return d.left < other.left && (wire.MuchShorter(size, other.size) || (d.began.Sub(other.began) > lateAfter && size <= other.left/2))
}

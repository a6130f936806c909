// Package share is the coordinator's part in sharing a site's links between warm releases.
//
// The rule is the same on every link: the release with the least left goes first, but a holder's port goes first to what no
// other holder can supply. A node applies the rule to its own port (package swarm). It cannot see who else holds a release,
// or what crosses its rack's link, so the coordinator tells holders which releases others can supply (holders.go), and pauses
// a long release while a much shorter one needs its links (pause.go). journal/one-rule-for-sharing-a-link.md has the measurements.
//
// The package does no I/O and reads no clock.
package share

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxReleases bounds the releases that are compared with each other. The largest count.
const maxReleases = wire.MaxSpared

// Sharer has what the coordinator has told its members about sharing links.
type Sharer struct {
	send func(wire.Addr, wire.Message)
	// planned reports whether a release follows a plan.
	planned func(release uint64) bool

	began  map[uint64]time.Time // when each warm release was first seen to be wanted
	spared map[*availability.Member][]uint32
	pauses []*pause
}

// New returns a sharer that sends to members with the given function.
func New(send func(wire.Addr, wire.Message), planned func(release uint64) bool) *Sharer {
	return &Sharer{send: send, planned: planned, began: map[uint64]time.Time{}}
}

// demand is one release that members wait for, and of whose wanted files the site has whole copies.
type demand struct {
	release uint64
	files   []*availability.File
	// lead is the file that most wait for. Its askers and holders stand for the release's.
	lead *availability.File
	// later is how many bytes its askers have yet to ask for, and size adds the files.
	later, size int64
	cold        bool
}

// Review is called at each tick, with the files that members wait for.
func (s *Sharer) Review(now time.Time, wanted []*availability.File) {
	demands := demandsOf(wanted)
	began := make(map[uint64]time.Time, len(demands))
	for _, d := range demands {
		began[d.release] = cmp.Or(s.began[d.release], now)
	}
	s.began = began
	s.spareHolders(demands)
	s.reviewPauses(now, demands)
}

// demandsOf returns the warm releases, the shortest first.
func demandsOf(wanted []*availability.File) []*demand {
	byRelease := map[uint64]*demand{}
	for _, f := range wanted {
		tally := f.Tally()
		for _, want := range tally.Wants {
			later := int64(min(want.Later, math.MaxInt64/4))
			d := byRelease[want.Release]
			if d == nil {
				d = &demand{release: want.Release, lead: f, later: later}
				byRelease[want.Release] = d
			}
			d.later, d.cold = min(d.later, later), d.cold || len(tally.Sealed) == 0
			if len(d.files) == 0 || d.files[len(d.files)-1] != f {
				d.files, d.size = append(d.files, f), d.size+f.Key.Size
			}
			if len(tally.Wanters) > len(d.lead.Tally().Wanters) {
				d.lead = f
			}
		}
	}
	demands := slices.DeleteFunc(slices.Collect(maps.Values(byRelease)), func(d *demand) bool { return d.cold })
	for _, d := range demands {
		d.size += d.later
	}
	slices.SortFunc(demands, func(a, b *demand) int { return cmp.Or(cmp.Compare(a.size, b.size), cmp.Compare(a.release, b.release)) })
	return demands[max(len(demands)-maxReleases, 0):]
}

// askers returns a new list of the members that wait for the release.
func (d *demand) askers() (members []*availability.Member) {
	for _, h := range d.lead.Tally().Wanters {
		if h.Want.Release == d.release {
			members = append(members, h.Member)
		}
	}
	return members
}

// left returns how many bytes of the release a member lacks.
func (d *demand) left(m *availability.Member) int64 {
	left := d.later
	for _, f := range d.files {
		if h := m.Holding(f.Key); h != nil && h.Wants() {
			left += f.Key.Size - f.Bytes(h.Held())
		}
	}
	return left
}

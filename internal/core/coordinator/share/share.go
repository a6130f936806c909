// Package share is the coordinator's part in sharing a site's links between releases.
//
// A node cannot see who else holds a release, or what crosses its rack's link. So the coordinator divides the scarce pieces among
// their holders, and says how each holder is to share its port (lots.go, divide.go). It also pauses a long release while a much
// shorter one needs its links (pause.go). journal/dividing-the-holders.md has the measurements.
//
// The package does no I/O and reads no clock.
package share

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxReleases bounds the releases that are compared with each other. The largest count.
const maxReleases = 128

// Sharer has what the coordinator has told its members about sharing links.
type Sharer struct {
	send func(wire.Addr, wire.Message)
	// planned reports whether a release follows a plan.
	planned func(release uint64) bool

	histories map[uint64]*history
	pauses    []*pause
	allotter
}

// New returns a sharer that sends to members with the given function.
func New(send func(wire.Addr, wire.Message), planned func(release uint64) bool) *Sharer {
	return &Sharer{send: send, planned: planned}
}

// Review is called at each tick, with the files that members wait for.
func (s *Sharer) Review(now time.Time, wanted []*availability.File) {
	demands := demandsOf(wanted)
	histories := make(map[uint64]*history, len(demands))
	for _, d := range demands {
		d.history = cmp.Or(s.histories[d.release], &history{began: now, observed: now})
		histories[d.release] = d.history
		d.observe(now)
	}
	s.histories = histories
	slices.SortFunc(demands, func(a, b *demand) int { return cmp.Or(cmp.Compare(a.size, b.size), cmp.Compare(a.release, b.release)) })
	demands = demands[max(len(demands)-maxReleases, 0):]
	s.reviewLots(now, slices.DeleteFunc(slices.Clone(demands), func(d *demand) bool { return d.cold }))
	s.reviewPauses(now, demands)
}

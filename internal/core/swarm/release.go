package swarm

import (
	"maps"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// newFor is how long a release counts as new after its first file was wanted.
const newFor = time.Second

// release is what the files of one pull have in common.
type release struct {
	number uint64
	left   int64 // the bytes that the node lacks of it, as of the last tick
	// began is when its first file was wanted, and wanted when any last was.
	began, wanted time.Time
	// gateway is set once the node may take its files from other racks; see rack.go.
	gateway bool
	// owner is set if the node was its rack's first gateway; see owner.go.
	owner bool
	// pausedUntil is when the coordinator's last pause of the release ends; see share.go.
	pausedUntil time.Time
	// route is nil unless the release follows a plan; see route.go.
	route *route
	// supplier sent the last piece, at supplied. Before is when anyone else last did.
	supplier         wire.Addr
	supplied, before time.Time
}

func (r *release) noteSupply(now time.Time, from wire.Addr) {
	if r == nil {
		return
	}
	if from != r.supplier {
		r.supplier, r.before = from, r.supplied
	}
	r.supplied = now
}

// dependsOn reports whether nobody but some peer has lately sent any of the release. It may be nil.
func (r *release) dependsOn(now time.Time, peer wire.Addr) bool {
	const lately = 2 * stuckAfter
	if r == nil || now.Sub(r.began) < lately || now.Sub(r.pausedUntil) < lately {
		return false
	}
	return now.Sub(r.supplied) > lately || (peer == r.supplier && now.Sub(r.before) > lately)
}

// tag returns the release as a wire.Request names it. It may be nil.
func (r *release) tag() uint32 {
	if r == nil {
		return 0
	}
	return uint32(r.number)
}

// releaseOf returns the release with a number, or nil for zero.
func (s *Swarm) releaseOf(number uint64) *release {
	if number != 0 && s.releases[number] == nil {
		s.releases[number] = &release{number: number, began: s.now, wanted: s.now}
	}
	return s.releases[number]
}

// reviewReleases works out how much the node lacks of each release, and forgets those that are over.
func (s *Swarm) reviewReleases() {
	for _, r := range s.releases {
		r.left = 0
	}
	for _, f := range s.order {
		if f.release == nil {
			continue
		}
		f.release.wanted = s.now
		f.release.left += f.key.Size
		if f.held != nil {
			f.release.left -= min(f.key.Size, int64(f.held.Count())*f.layout.PieceLength)
		}
	}
	maps.DeleteFunc(s.releases, func(_ uint64, r *release) bool { return s.now.Sub(r.wanted) > linger })
}

package lease

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// throttledFor is how long after it last delayed a lease the origin rate is reported as what limits the site.
const throttledFor = 2 * time.Second

// originLink is the site's link to the origin.
type originLink struct {
	*uplink.Route
	bucket uplink.Bucket
	turns  turns
	first  int // which route is filled first
	// throttled is when the bucket last held a grant back.
	throttled time.Time
	// releases has a health for each that is wanted, since they may come from different servers.
	releases map[uint64]*uplink.Health
	paces    map[uint64]*pace // by release
	pauses   pauses
}

func newOriginLink(rate int64) originLink {
	route := uplink.New()
	route.Spare = uplink.MinSlots
	return originLink{
		Route: route, bucket: uplink.Bucket{Rate: rate}, releases: map[uint64]*uplink.Health{}, pauses: pauses{},
		paces: map[uint64]*pace{},
	}
}

func (o *originLink) health(release uint64) *uplink.Health {
	if o.releases[release] == nil {
		o.releases[release] = &uplink.Health{}
	}
	return o.releases[release]
}

// fromHub reports whether a wanted file's origin, if it has one, is the hub.
func fromHub(key source.Key, want wire.Want) bool { return !key.ByAddress() && !want.Elsewhere }

// importLink is the link from another site.
type importLink struct {
	*uplink.Route
	bucket uplink.Bucket
	// health is that of all its paths together.
	health uplink.Health
	paths  paths
	// warm has the paths that have lately delivered.
	warm map[path]delivery
	// failed is when an import last did.
	failed time.Time
	turns  turns
	// shunned is until when the site is distrusted, because it sent wrong pieces.
	shunned time.Time
	// savings has an entry for each release that is wanted.
	savings map[uint64]*savings
}

func (t *Table) importLink(site string) *importLink {
	if t.imports[site] == nil {
		t.imports[site] = &importLink{
			Route: uplink.New(), bucket: uplink.Bucket{Rate: t.cfg.WANRate}, savings: map[uint64]*savings{}, paths: paths{},
			warm: map[path]delivery{},
		}
	}
	return t.imports[site]
}

// SetRates replaces Config.OriginRate and Config.WANRate. Leases that are under way are not affected.
func (t *Table) SetRates(originRate, wanRate int64) {
	t.cfg.OriginRate = originRate
	t.cfg.WANRate = wanRate
	t.origin.bucket.SetRate(originRate)
	for _, link := range t.imports {
		link.bucket.SetRate(wanRate)
	}
}

// Pools reports whether pieces may come from other sites although the origin works.
func (t *Table) Pools() bool { return t.cfg.WANRate > 0 }

// Reserve counts bytes that are to come from a site outside any lease, and returns how long they must wait.
func (t *Table) Reserve(now time.Time, site string, bytes int64) time.Duration {
	return t.importLink(site).bucket.Reserve(now, bytes)
}

// Draw counts bytes that have come from the origin outside any lease, and returns how long their reader must wait.
func (t *Table) Draw(now time.Time, bytes int64) time.Duration {
	return t.origin.bucket.Draw(now, bytes)
}

// route returns the way by which a lease's pieces come.
func (t *Table) route(l *lease) *uplink.Route {
	if !l.imports() {
		return t.origin.routeOf(l.release)
	}
	return t.importLink(l.Site).Route
}

// Throughput estimates what the origin link achieves, in bytes a second.
func (t *Table) Throughput() int64 { return t.origin.Throughput() }

// HasRoom reports whether the origin link has a free slot.
func (t *Table) HasRoom() bool { return t.hasRoom(t.origin.Route) }

func (t *Table) hasRoom(route *uplink.Route) bool {
	return t.leases.running(func(l *lease) bool { return l.fetches() && t.route(l) == route }) < route.Slots()
}

// Intake says how pieces are entering the site.
func (t *Table) Intake(now time.Time) wire.Intake {
	intake := wire.Intake{
		Origin: t.leases.running((*lease).fetches) > 0, Remote: t.leases.running((*lease).imports) > 0,
	}
	if now.Sub(t.origin.throttled) < throttledFor {
		intake.Origin = true
		intake.Limit = t.cfg.OriginRate
	}
	return intake
}

// Fetching returns the pieces of a file that are on their way from the origin.
func (t *Table) Fetching(f *availability.File) *bitset.BitSet {
	return t.leased(f, func(l *lease) bool { return l.fetches() && !l.lapsed })
}

// Pooling reports whether the site is able to take its share of a file from the origin.
func (t *Table) Pooling(now time.Time, f *availability.File) bool {
	return t.cfg.WANRate > 0 && slices.ContainsFunc(f.Tally().Wanters, func(h *availability.Holding) bool {
		health := t.origin.releases[h.Want.Release]
		return h.Want.Origin && (health == nil || !health.Down(now)) && !t.origin.pauses.of(h.Want).long(now)
	})
}

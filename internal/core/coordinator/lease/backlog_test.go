package lease_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// fed is a site that wants a file which has no origin, and which other sites hold. Each link divides its rate among its leases.
type fed struct {
	*site
	key source.Key
	// rates are in pieces a second, by site. That of "" is the origin's. perLease, if set, is the most that one lease gets.
	rates    map[string]float64
	perLease float64
	// brought is how many pieces of each lease have come, and began when it was first seen.
	brought map[wire.LeaseID]float64
	began   map[wire.LeaseID]time.Time
	// most is the most leases that each link has had at once, and paths counts the leases of each importer and supplier.
	most  map[string]int
	paths map[[2]wire.Addr]int
}

func newFed(key source.Key, members int, rates map[string]float64) *fed {
	seeds := map[string][]wire.Addr{}
	for name := range rates {
		seeds[name] = []wire.Addr{wiretest.Addr(0)}
	}
	f := &fed{
		site: configure(lease.Config{Site: "a", Sites: federation.New(new(wiretest.Dialer), seeds)}, members), key: key, rates: rates,
		brought: map[wire.LeaseID]float64{}, began: map[wire.LeaseID]time.Time{}, most: map[string]int{}, paths: map[[2]wire.Addr]int{},
	}
	for _, m := range f.members {
		m.wants[key] = wire.Want{Release: 1}
		f.hold(m, key, 0, 0)
	}
	return f
}

func (f *fed) poll() {
	f.Sites.Poll(f.now, []source.Key{f.key})
	for i, other := range f.Sites {
		theirs := wire.Availability{Key: f.key}
		for n := range 3 {
			all := wire.Pack(wiretest.Run(f.key, 0, f.key.Layout().Pieces()))
			theirs.Suppliers = append(theirs.Suppliers, wire.Supplier{Addr: wiretest.Addr(100 + 3*i + n), Held: all, Sealed: true})
		}
		other.Read(&wire.SiteStatus{Files: []wire.Availability{theirs}})
	}
}

func (f *fed) step() {
	f.poll()
	f.plan()
	sharing := map[string]int{}
	for _, m := range f.members {
		for _, l := range m.leases {
			sharing[l.Site]++
			f.most[l.Site] = max(f.most[l.Site], sharing[l.Site])
			if f.began[l.ID].IsZero() {
				f.began[l.ID] = f.now
				f.paths[[2]wire.Addr{m.Addr, l.From}]++
			}
		}
	}
	f.now = f.now.Add(tick)
	for _, m := range f.members {
		m.leases = slices.DeleteFunc(m.leases, func(l *wire.Lease) bool {
			rate := f.rates[l.Site] / float64(sharing[l.Site])
			if f.brought[l.ID] += min(rate, cmp.Or(f.perLease, rate)) * tick.Seconds(); f.brought[l.ID] < float64(l.Count) {
				return false
			}
			f.hold(m, l.Key, l.First, l.First+l.Count)
			f.Return(f.now, m.Member, wire.Return{ID: l.ID, Bytes: l.Bytes(), Elapsed: f.now.Sub(f.began[l.ID])})
			return true
		})
	}
	f.trade()
}

// until steps until so many pieces are in the site, and returns how long that took.
func (f *fed) until(pieces uint) time.Duration {
	start := f.now
	for f.members[0].held[f.key].Count() < pieces && f.now.Sub(start) < 5*time.Minute {
		f.step()
	}
	return f.now.Sub(start)
}

func TestAnImportDoesNotWaitForTheReplicas(t *testing.T) {
	f := newFed(wiretest.Key(1, 100), 4, map[string]float64{"b": 1})
	f.want(wiretest.Key(2, 100), f.members...)
	f.poll()
	f.Plan(f.now, f.Situation)
	imports := 0
	for _, m := range f.members {
		for _, l := range m.leases {
			if imports++; l.Site == "" {
				t.Errorf("a lease on the origin was sent before its round was dispatched: %+v", l)
			}
		}
	}
	if first, _ := f.Drafts(); imports == 0 || first == 0 {
		t.Errorf("%d imports were sent, and the first round with drafts is %d", imports, first)
	}
}

func TestUnequalLinksEndTogether(t *testing.T) {
	const pieces = 200
	f := newFed(wiretest.Key(1, pieces), 20, map[string]float64{"b": 8, "c": 1.5, "d": 0.5})
	f.SetRates(0, 8*f.key.Layout().PieceLength)
	if took, floor := f.until(pieces), 20*time.Second; took > floor*11/10 {
		t.Errorf("the file took %s, and the links together need %s", took, floor)
	}
	if f.most["d"] > 5 {
		t.Errorf("a link that takes two seconds for a piece had %d leases at once", f.most["d"])
	}
}

func TestAFastLinkTakesOverFromOneThatBeginsToCrawl(t *testing.T) {
	const pieces = 200
	f := newFed(wiretest.Key(1, pieces), 20, map[string]float64{"b": 10, "c": 2})
	f.until(pieces - 20)
	f.rates["c"] = 0.01
	if took := f.until(pieces); took > 4*time.Second {
		t.Errorf("the last pieces took %s, and the fast link alone needs two seconds", took)
	}
}

func TestImportsKeepToAFewPaths(t *testing.T) {
	const pieces = 200
	f := newFed(wiretest.Key(1, pieces), 30, map[string]float64{"b": 3})
	f.until(pieces / 10)
	// Each of the first leases would spend most of its time on a new connection. Only the trials should.
	if leases := len(f.began); len(f.paths) > leases/2 {
		t.Errorf("the first %d leases took %d paths", leases, len(f.paths))
	}
}

func TestAFastLinkGetsAllItsSlots(t *testing.T) {
	const pieces = 500
	f := newFed(wiretest.Key(1, pieces), 20, map[string]float64{"b": 40})
	if f.until(pieces); f.most["b"] < 16 {
		t.Errorf("the link had at most %d leases at once", f.most["b"])
	}
}

func TestABusyCoordinatorKeepsALinkAtItsRate(t *testing.T) {
	const perSecond, seconds = 4, 20
	f := newFed(wiretest.Key(1, 200), 20, map[string]float64{"b": 1000})
	f.SetRates(0, perSecond*f.key.Layout().PieceLength)
	for range seconds { // It plans once a second.
		f.step()
		f.now = f.now.Add(time.Second - tick)
	}
	if got := f.members[0].held[f.key].Count(); got < perSecond*(seconds-2) || got > perSecond*seconds {
		t.Errorf("%d pieces crossed in %d s, at %d a second", got, seconds, perSecond)
	}
}

func TestALinkWhoseConnectionsAreSlowGetsMoreOfThem(t *testing.T) {
	const pieces = 200
	for name, link := range map[string]string{"another site": "b", "the origin": ""} {
		f := newFed(wiretest.Key(1, pieces), 20, map[string]float64{"b": 0.5})
		f.rates[link], f.perLease = 100, 0.4
		if link == "" {
			f.SetRates(0, 1<<20)
			f.want(f.key, f.members...)
		}
		// Eight leases at a time would take a minute, and the fewest that a thin link gets two or four.
		if took := f.until(pieces); took > 30*time.Second {
			t.Errorf("from %s, the file took %s, with at most %d leases at once", name, took, f.most[link])
		}
	}
}

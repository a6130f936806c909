package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// fleet is several sites that poll each other in every tick. The first holds the file, and no origin does.
type fleet map[string]*site

func newFleet(names ...string) fleet {
	f := fleet{}
	for i, name := range names {
		seeds := map[string][]wire.Addr{}
		for _, other := range names {
			if other != name {
				seeds[other] = []wire.Addr{wiretest.Addr(0)}
			}
		}
		rate := 10 * key.Layout().PieceLength
		s := configure(lease.Config{Site: name, Sites: federation.New(new(wiretest.Dialer), seeds), WANRate: rate}, 1)
		if i == 0 {
			s.hold(s.members[0], key, 0, pieces)
		} else {
			s.members[0].wants[key] = wire.Want{Release: 1}
			s.hold(s.members[0], key, 0, 0)
		}
		f[name] = s
	}
	return f
}

// pass runs the sites that are named. The others only answer polls.
func (f fleet) pass(d time.Duration, names ...string) {
	for range d / tick {
		for _, name := range names {
			s := f[name]
			s.Sites.Poll(s.now, s.Tracker.Keys())
			for _, remote := range s.Sites {
				other := f[remote.Name]
				file := other.Tracker.File(key)
				remote.Read(&wire.SiteStatus{Files: []wire.Availability{{
					Key: key, Suppliers: federation.Suppliers(file, 0), Imports: wire.Pack(other.Imports(file)),
					Waiting: !file.Tally().Once.All(),
				}}})
			}
		}
		for _, name := range names {
			f[name].pass(tick)
		}
	}
}

func TestAFileThatOneSiteHasLeavesItAboutOnce(t *testing.T) {
	f := newFleet("a", "b", "c", "d")
	takers := []string{"b", "c", "d"}
	left := 0
	for _, name := range takers {
		f[name].code = func(_ *member, l *wire.Lease, _ *wire.Return) {
			if l.Site == "a" {
				left += l.Count
			}
		}
	}
	f.pass(time.Minute, takers...)
	for _, name := range takers {
		f[name].wantDone(t, f[name].members[0], pieces)
	}
	if left > pieces*11/10 {
		t.Errorf("%d pieces left the site that had the file's %d", left, pieces)
	}
}

func TestASiteThatNeverTakesItsShareHoldsNobodyUp(t *testing.T) {
	f := newFleet("a", "b", "c")
	f.pass(time.Duration(pieces)*time.Second/10+time.Second, "b")
	f["b"].wantDone(t, f["b"].members[0], pieces)
}

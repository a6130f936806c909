package lease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// failImports has the first site's imports fail if they match. Nothing arrives under them.
func failImports(p pair, d time.Duration, match func(*member, *wire.Lease) bool) (failed int) {
	return failImportsAfter(tick, p, d, match)
}

// failImportsAfter is the same for imports that may take so long to fail.
func failImportsAfter(wait time.Duration, p pair, d time.Duration, match func(*member, *wire.Lease) bool) (failed int) {
	s := p[0]
	owners := map[wire.LeaseID]*member{}
	s.stalls = func(l *wire.Lease) bool {
		for _, m := range s.members {
			if len(m.leases) > 0 && m.leases[0] == l && match(m, l) {
				owners[l.ID] = m
				failed++
				return true
			}
		}
		return false
	}
	for range d / wait {
		p.pass(wait)
		for id, m := range owners {
			s.Return(s.now, m.Member, wire.Return{ID: id, Problem: errcode.New(errcode.Unavailable, "it did not deliver")})
		}
		clear(owners)
	}
	s.stalls = nil
	return failed
}

func TestAMemberThatCannotReachAnotherSiteHoldsUpNoNeighbour(t *testing.T) {
	p, small := newPair(1<<30), wiretest.Key(2, 4)
	for _, m := range p[1].members {
		p[1].hold(m, small, 0, small.Layout().Pieces())
		p[1].hold(m, key, 0, pieces)
	}
	p[0].failure = errcode.New(errcode.Unavailable, "down")
	stray, healthy := p[0].members[0], p[0].members[1]
	fails := func(m *member, _ *wire.Lease) bool { return m == stray }
	p[0].want(small, stray)
	failImports(p, 20*time.Second, fails)
	if !strings.Contains(stray.notice.Waiting, "did not deliver") {
		t.Errorf("it is told %q", stray.notice.Waiting)
	}
	p[0].want(key, healthy)
	if failImports(p, 5*time.Second, fails); !healthy.held[key].All() {
		t.Errorf("its neighbour has %d of %d pieces", healthy.held[key].Count(), pieces)
	}
	if p.pass(5 * time.Second); !stray.held[small].All() {
		t.Error("it does not get its file once the route is back")
	}
}

func TestASupplierThatFailsIsLeftAlone(t *testing.T) {
	p := importing()
	lost := p[1].members[0].Addr
	if failed := failImports(p, 9*time.Second, func(_ *member, l *wire.Lease) bool { return l.From == lost }); failed > 3 {
		t.Errorf("it was asked %d times", failed)
	}
}

// crowded returns two sites, of which the second holds a file that the first's many members want.
func crowded(file source.Key) pair {
	p := newPair(1 << 30)
	for n := range 30 {
		m := &member{Member: p[0].Tracker.Member(wiretest.Addr(100 + n)), held: map[source.Key]*bitset.BitSet{}, wants: map[source.Key]wire.Want{}}
		p[0].Tracker.SetPresent(m.Member, true)
		p[0].members = append(p[0].members, m)
	}
	for _, m := range p[1].members {
		p[1].hold(m, file, 0, file.Layout().Pieces())
	}
	p[0].want(file, p[0].members...)
	return p
}

// Some pair is always out of its backoff, and must not take the last pieces from an idle origin again and again.
func TestImportsThatFailKeepNothingFromTheOrigin(t *testing.T) {
	p := crowded(key)
	failImportsAfter(time.Second, p, 30*time.Second, func(*member, *wire.Lease) bool { return true })
	if held := p[0].members[0].held[key]; !held.All() {
		t.Errorf("%d of %d pieces are in", held.Count(), pieces)
	}
}

func TestTheOnlyMemberWithARouteGetsItsTurn(t *testing.T) {
	small := wiretest.Key(2, 1)
	p := crowded(small)
	p[0].failure = errcode.New(errcode.Unavailable, "down")
	routed := p[0].members[len(p[0].members)-1]
	failImportsAfter(time.Second, p, time.Minute, func(m *member, _ *wire.Lease) bool { return m != routed })
	if !routed.held[small].All() {
		t.Error("the file has not come")
	}
}

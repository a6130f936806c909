package lease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// failImports has the first site's imports fail if they match. Nothing arrives under them.
func failImports(p pair, d time.Duration, match func(*member, *wire.Lease) bool) (failed int) {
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
	for range d / tick {
		p.pass(tick)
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

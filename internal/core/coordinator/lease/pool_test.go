package lease_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/federation"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// pair is two sites that poll each other in every tick.
type pair [2]*site

func newPair(wanRate int64) (p pair) {
	names := [2]string{"a", "b"}
	for i := range p {
		others := federation.New(new(wiretest.Dialer), map[string][]wire.Addr{names[1-i]: {wiretest.Addr(0)}})
		p[i] = configure(lease.Config{Site: names[i], Sites: others, WANRate: wanRate}, 4)
	}
	return p
}

func (p pair) pass(d time.Duration) {
	for range d / tick {
		for i, s := range p {
			other := p[1-i]
			s.Sites.Poll(s.now, s.Tracker.Keys())
			status := &wire.SiteStatus{Rate: other.Throughput()}
			for _, key := range other.Tracker.Keys() {
				f := other.Tracker.File(key)
				fetching, pooling := other.Fetching(f), other.Pooling(other.now, f)
				status.Files = append(status.Files, wire.Availability{Key: key, Suppliers: federation.Suppliers(f, 0), Fetching: wire.Pack(fetching), Pooling: pooling})
			}
			s.Sites[0].Read(status)
			s.pass(tick)
		}
	}
}

func TestEachSiteFetchesForItselfWhileItsOriginWorks(t *testing.T) {
	for _, failure := range []*errcode.Error{nil, errcode.New(errcode.Unavailable, "down")} {
		p := newPair(0)
		p[1].hold(p[1].members[0], key, 0, pieces)
		p[0].failure = failure
		p[0].want(key, p[0].members...)
		p.pass(time.Minute)
		p[0].wantDone(t, p[0].members[0], pieces)
		if p[0].sent[key]+p[0].imported != pieces || (p[0].imported > 0) != (failure != nil) {
			t.Errorf("with the origin's failure %v, %d pieces came from it and %d from the other site", failure, p[0].sent[key], p[0].imported)
		}
	}
}

func TestANewReleaseDoesNotWaitForAHubThatIsOutOfReach(t *testing.T) {
	for name, c := range map[string]struct {
		kind          source.Kind
		elsewhere     bool
		back, crosses bool
	}{
		"a file of the hub":       {kind: source.SHA256, crosses: true},
		"once the hub is back":    {kind: source.SHA256, back: true},
		"a file of another URL":   {kind: source.URL},
		"an object with a digest": {kind: source.SHA256, elsewhere: true},
	} {
		p, key := newPair(0), key
		key.Kind = c.kind
		p[1].hold(p[1].members[0], key, 0, pieces)
		p[0].Hub.Expect(p[0].now)
		if p.pass(time.Minute); c.back {
			p[0].Hub.Heard()
		}
		for _, m := range p[0].members {
			m.hung = true // so that no lease tells the table anything
			m.elsewhere = c.elsewhere
		}
		p[0].want(key, p[0].members...)
		p.pass(time.Second)
		crosses := slices.ContainsFunc(p[0].members, func(m *member) bool {
			return slices.ContainsFunc(m.leases, func(l *wire.Lease) bool { return l.Site != "" })
		})
		if crosses != c.crosses {
			t.Errorf("%s: asked of the other site: %v", name, crosses)
		}
	}
}

func TestLeasesTellWhetherTheHubIsInReach(t *testing.T) {
	s := newSite(4)
	s.failure = errcode.New(errcode.Unavailable, "no answer")
	s.want(key, s.members...)
	if s.pass(10 * time.Second); !s.Hub.Lost(s.now) {
		t.Error("failed leases left no doubt about the hub")
	}
	s.failure = nil
	if s.pass(3 * time.Second); s.Hub.Lost(s.now) {
		t.Error("a delivery did not end the doubt")
	}
}

func TestAnotherSiteHelpsAnOriginThatCrawls(t *testing.T) {
	p := newPair(0)
	p[1].hold(p[1].members[0], key, 0, pieces)
	p[0].crawls = true
	p[0].want(key, p[0].members...)
	p.pass(time.Minute)
	p[0].wantDone(t, p[0].members[0], pieces)
	if p[0].sent[key]+p[0].imported != pieces || p[0].imported == 0 {
		t.Errorf("%d pieces came from the origin and %d from the other site", p[0].sent[key], p[0].imported)
	}
}

func TestPooledSitesShareTheOriginsWork(t *testing.T) {
	p := newPair(1 << 40)
	for _, s := range p {
		s.want(key, s.members...)
	}
	p.pass(time.Minute)
	for _, s := range p {
		s.wantDone(t, s.members[0], pieces*3/4)
		if s.sent[key]+s.imported != pieces {
			t.Errorf("%d pieces entered site %s from the origin, and %d from the other site", s.sent[key], s.Site, s.imported)
		}
	}
}

func TestTheRateBetweenSitesIsKept(t *testing.T) {
	const perSecond = 10 // pieces
	p := newPair(perSecond * key.Layout().PieceLength)
	p[1].hold(p[1].members[0], key, 0, pieces)
	p[0].failure = errcode.New(errcode.Unavailable, "down")
	p[0].want(key, p[0].members...)
	if p.pass(20 * time.Second); p[0].imported < 15*perSecond || p[0].imported > 21*perSecond {
		t.Errorf("%d pieces crossed in 20 s, at %d a second", p[0].imported, perSecond)
	}
}

func TestAnIdleLinkFromAnotherSiteRacesTheOriginOnlyInAPool(t *testing.T) {
	for wanRate, races := range map[int64]bool{0: false, 1 << 40: true} {
		p, small := newPair(wanRate), wiretest.Key(2, 1)
		p[0].want(small, p[0].members...)
		p[0].plan()
		for _, m := range p[0].members {
			m.hung = len(m.leases) > 0
		}
		p[1].hold(p[1].members[0], small, 0, 1)
		if p.pass(time.Second); (p[0].imported == 1) != races || p[0].imported > 1 || p[0].asked > 1+p[0].imported {
			t.Errorf("at a rate of %d between sites, %d leases brought %d pieces from the other", wanRate, p[0].asked, p[0].imported)
		}
	}
}

func TestAFileThatNobodyMayImportHoldsNoOtherUp(t *testing.T) {
	p, own := newPair(0), wiretest.Key(2, 16)
	s, frozen := p[0], p[0].members[0]
	s.failure = errcode.New(errcode.Unavailable, "down")
	p[1].hold(p[1].members[0], key, 0, pieces)
	p[1].hold(p[1].members[0], own, 0, 16)
	s.want(key, s.members[1:]...)
	s.want(own, frozen)
	frozen.cutOff = true
	frozen.Holding(own).Opening = true
	s.Hub.Expect(s.now.Add(-time.Minute))
	if p.pass(30 * time.Second); s.imported != pieces {
		t.Errorf("beside the pull of a member whose disk is frozen, %d of the others' %d pieces crossed", s.imported, pieces)
	}
}

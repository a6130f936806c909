package lease_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestLeasesOutlastAnOriginThatIsSlowToBegin(t *testing.T) {
	const delay = 5 * time.Minute
	s, key := newSite(2), wiretest.Key(1, 8)
	began, revoked := map[wire.LeaseID]time.Time{}, map[wire.LeaseID]bool{}
	s.Send = func(to wire.Addr, msg wire.Message) {
		switch s.deliver(to, msg); msg := msg.(type) {
		case *wire.Lease:
			began[msg.ID] = s.now
		case *wire.Revoke:
			revoked[msg.ID] = true
		}
	}
	s.Table = lease.New(s.Config)
	s.want(key, s.members...)
	for end := s.now.Add(20 * delay); s.now.Before(end) && !s.members[0].held[key].All(); s.trade() {
		s.plan()
		s.now = s.now.Add(time.Second)
		for _, m := range s.members {
			m.leases = slices.DeleteFunc(m.leases, func(l *wire.Lease) bool {
				ret := wire.Return{ID: l.ID, Elapsed: s.now.Sub(began[l.ID])}
				if ret.Elapsed > delay {
					ret.Bytes, ret.Latency = l.Bytes(), delay
					s.sent[key] += l.Count
					s.hold(m, key, l.First, l.First+l.Count)
				} else if !revoked[l.ID] {
					return false
				}
				s.Return(s.now, m.Member, ret)
				return true
			})
		}
	}
	if held := s.members[0].held[key]; !held.All() || s.sent[key] > 10 {
		t.Errorf("%d of 8 pieces have come, and the origin has sent %d", held.Count(), s.sent[key])
	}
}

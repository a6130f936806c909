package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A replica confirms nothing for three seconds. Every lease that is sent after that may waste a piece.
func TestDraftsDoNotPileUpAfterAnIgnoredRange(t *testing.T) {
	s := newSite(6)
	s.want(key, s.members...)
	s.pass(3 * tick)
	s.plan()
	problem := errcode.New(errcode.Unranged, "the origin ignores Range")
	for _, m := range s.members {
		for _, l := range m.leases {
			s.Return(s.now, m.Member, wire.Return{ID: l.ID, Problem: problem})
			problem = nil
		}
		m.leases = nil
	}
	if problem != nil {
		t.Fatal("no lease was running")
	}
	for range 3 * time.Second / tick {
		s.now = s.now.Add(tick)
		s.Plan(s.now, s.Situation)
	}
	before := s.asked
	if s.dispatch(); s.asked != before+1 {
		t.Errorf("%d leases start together", s.asked-before)
	}
}

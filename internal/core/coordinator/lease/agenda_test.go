package lease_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// wantDatasets has the members want releases of 384 tiny files each, and returns the last file.
func (s *site) wantDatasets(count int, fromOrigin bool, members ...*member) (last source.Key) {
	for release := range count {
		m := members[release%len(members)]
		for file := range 384 {
			last = wiretest.Key(1, 1)
			last.Size = 1000
			binary.BigEndian.PutUint32(last.Digest[1:], uint32(release<<16|file))
			m.wants[last] = wire.Want{Release: uint64(1000 + release), Origin: fromOrigin}
			s.hold(m, last, 0, 0)
		}
	}
	return last
}

// Allocations stand in for time, which a busy machine would distort.
func TestARoundOfPlanningDoesNotGrowWithTheFilesThatAreWanted(t *testing.T) {
	work := func(releases int) float64 {
		s := newSite(8)
		s.wantDatasets(releases, true, s.members...)
		return testing.AllocsPerRun(1, func() {
			s.Blocked = "paused"
			s.Plan(s.now, s.Situation)
			s.Blocked = ""
			s.Plan(s.now, s.Situation)
		})
	}
	const most = 100_000
	if one, many := work(1), work(32); one > most || many > most {
		t.Errorf("planning makes %.0f allocations for one release, and %.0f for 32", one, many)
	}
}

func TestASmallPullGetsALeaseAtOnceBesideManyDatasets(t *testing.T) {
	s := newSite(5)
	s.wantDatasets(32, true, s.members[1:]...)
	s.plan()
	s.want(wiretest.Key(7, 1), s.members[0])
	s.now = s.now.Add(2 * tick)
	s.plan()
	if len(s.members[0].leases) == 0 {
		t.Error("it has no lease")
	}
}

func TestFilesThatCannotBeHadDoNotKeepTheirTurns(t *testing.T) {
	s := newSite(2)
	last := s.wantDatasets(3, false, s.members[0])
	s.members[1].wants[last] = wire.Want{Release: 1002, Origin: true}
	s.hold(s.members[1], last, 0, 0)
	for range 10 {
		s.plan()
		s.now = s.now.Add(time.Second)
	}
	if s.asked == 0 {
		t.Error("the one file that has an origin was never leased")
	}
}

// Each dataset has fewer bytes than the model, and needs forty times as many requests.
func TestASmallModelGoesBeforeManyDatasets(t *testing.T) {
	s := newSite(5)
	s.wantDatasets(32, true, s.members[1:]...)
	s.pass(2 * tick)
	model := wiretest.Key(7, 8)
	s.want(model, s.members[0])
	s.pass(time.Second)
	if got := s.sent[model]; got < 8 {
		t.Errorf("after a second it has %d of its 8 pieces", got)
	}
}

package compare

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

type site struct {
	Table
	now   time.Time
	route Route
}

func newSite() *site { return &site{now: time.Unix(1e9, 0)} }

func (s *site) send(id uint64, state wire.CompareState, read ...uint64) *wire.CompareReply {
	m := &wire.Compare{ID: id, Key: wiretest.Key(1, 16), State: state, Progress: wire.CompareProgress{Read: read, Differs: read != nil}}
	if s.route.Help != nil {
		m.Public = &wire.PublicFile{}
	}
	return s.Receive(s.now, m, s.route)
}

func (s *site) wants(t *testing.T, id uint64, want wire.CompareState) *wire.CompareReply {
	t.Helper()
	got := s.send(id, wire.CompareWaiting)
	if got.State != want {
		t.Fatalf("member %d was told %d, want %d", id, got.State, want)
	}
	return got
}

func TestOneMemberReadsForAll(t *testing.T) {
	s := newSite()
	s.wants(t, 1, wire.CompareReading)
	for range 10 {
		s.now = s.now.Add(turnLength / 2)
		s.send(1, wire.CompareReading)
		s.wants(t, 2, wire.CompareWaiting)
	}
	s.send(1, wire.CompareSame)
	s.now = s.now.Add(time.Hour)
	s.wants(t, 2, wire.CompareSame)
}

func TestTheNextMemberGoesOnWhereASilentOneStopped(t *testing.T) {
	s := newSite()
	s.wants(t, 1, wire.CompareReading)
	s.send(1, wire.CompareReading, 7)
	s.now = s.now.Add(turnLength)
	if p := s.wants(t, 2, wire.CompareReading).Progress; !slices.Equal(p.Read, wire.Bits{7}) || !p.Differs {
		t.Errorf("it begins with %+v", p)
	}
	if s.send(1, wire.CompareReading, 7).State != wire.CompareWaiting {
		t.Error("two members are reading")
	}
}

func TestANewCoordinatorKeepsTheMemberThatIsReading(t *testing.T) {
	s := newSite()
	s.send(1, wire.CompareReading, 7)
	s.wants(t, 2, wire.CompareWaiting)
}

func TestANewCoordinatorGivesTheTurnBackToWhoeverHasGotFurther(t *testing.T) {
	s := newSite()
	s.wants(t, 2, wire.CompareReading)
	if s.send(1, wire.CompareReading, 7).State != wire.CompareReading || s.send(2, wire.CompareReading, 1).State != wire.CompareWaiting {
		t.Error("the member that has only begun goes on")
	}
}

func TestProgressOutlivesBothItsReaderAndTheCoordinator(t *testing.T) {
	s := newSite()
	s.send(1, wire.CompareReading, 7)
	heard := s.wants(t, 2, wire.CompareWaiting).Progress
	if reply := newSite().send(2, wire.CompareWaiting, heard.Read...); !slices.Equal(reply.Progress.Read, wire.Bits{7}) {
		t.Errorf("the next turn begins with %+v", reply)
	}
}

func TestOnlyADifferenceFailsOthersAndNotForEver(t *testing.T) {
	s := newSite()
	s.wants(t, 1, wire.CompareReading)
	s.send(1, wire.CompareAbandoned)
	s.wants(t, 2, wire.CompareReading)
	s.send(2, wire.CompareDifferent)
	s.wants(t, 3, wire.CompareDifferent)
	s.now = s.now.Add(differenceLife)
	s.wants(t, 3, wire.CompareReading)
}

func TestAHelperReadsForAMemberWithNoRoute(t *testing.T) {
	s, helpers := newSite(), 0
	s.route = Route{CutOff: true, Help: func() bool { helpers++; return true }}
	s.wants(t, 1, wire.CompareWaiting)
	s.wants(t, 1, wire.CompareWaiting)
	s.send(1, wire.CompareSame)
	if s.wants(t, 1, wire.CompareSame); helpers != 1 {
		t.Errorf("%d helpers were sent", helpers)
	}
}

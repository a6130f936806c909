package lease_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

var (
	goodUplink = wire.Uplink{Rate: 100e6, Proven: true}
	weakUplink = wire.Uplink{Rate: 1e6, Slow: true}
)

func TestLeasesGoToGoodUploaders(t *testing.T) {
	s := newSite(12)
	for n, m := range s.members {
		s.Tracker.SetUplink(m.Member, weakUplink)
		if n >= 8 {
			s.Tracker.SetUplink(m.Member, goodUplink)
		}
	}
	s.want(key, s.members...)
	s.plan()
	for n, m := range s.members {
		if weak := m.Uplink == weakUplink; weak != (len(m.leases) == 0) {
			t.Errorf("member %d, which uploads %d bytes a second, has %d leases", n, m.Uplink.Rate, len(m.leases))
		}
	}
}

func TestWeakUploadersFetchWhenNobodyElseCan(t *testing.T) {
	s := newSite(3)
	s.Tracker.SetUplink(s.members[0].Member, goodUplink)
	s.members[0].hung = true
	for _, m := range s.members[1:] {
		s.Tracker.SetUplink(m.Member, weakUplink)
	}
	s.want(key, s.members[1:]...)
	if s.pass(time.Minute); !s.members[1].held[key].All() {
		t.Errorf("a weak uploader has only %v", s.members[1].held[key])
	}
}

func TestATinyFileWaitsForAProvenUploaderWhileThereIsOtherWork(t *testing.T) {
	s, tiny := newSite(20), wiretest.Key(1, 1)
	s.want(key, s.members...)
	s.want(tiny, s.members...)
	for _, m := range s.members {
		m.hung = true
	}
	s.plan()
	proven := s.members[5]
	for _, m := range s.members {
		for _, l := range m.leases {
			if l.Key == tiny {
				t.Fatal("a file with no slack was leased to a member that has never uploaded")
			}
		}
		m.hung = m == proven
	}
	s.Tracker.SetUplink(proven.Member, goodUplink)
	s.pass(3 * tick)
	for _, l := range proven.leases {
		if l.Key == tiny {
			return
		}
	}
	t.Error("the tiny file did not go to the one proven uploader")
}

func TestAMemberWhoseDiskIsFrozenGetsNoLease(t *testing.T) {
	s := newSite(2)
	s.want(key, s.members...)
	s.members[0].Holding(key).Opening = true
	if s.plan(); len(s.members[0].leases) > 0 || len(s.members[1].leases) == 0 {
		t.Errorf("the frozen member has %d leases, and the other %d", len(s.members[0].leases), len(s.members[1].leases))
	}
}

func TestAnUplinkIsSlowUnderATenthOfTheMedianWithinLimitsThatTheOriginSets(t *testing.T) {
	s := newSite(4)
	if got := s.SlowBelow(1e6); got != 1e5 {
		t.Errorf("before the origin has been timed, the threshold for a median of 1 MB/s is %d", got)
	}
	s.want(wiretest.Key(1, 1000), s.members...)
	s.pass(10 * tick)
	least, most := s.SlowBelow(0), s.SlowBelow(1e15)
	if least <= 0 || most/least != 2 {
		t.Fatalf("the threshold ranges from %d to %d, want an eighth to a quarter of the origin link", least, most)
	}
	if between := (least + most) / 2; s.SlowBelow(10*between) != between {
		t.Errorf("for a median of %d the threshold is %d", 10*between, s.SlowBelow(10*between))
	}
}

func TestAHolderThatItsOwnLimitMakesSlowCostsNoSlack(t *testing.T) {
	for _, capped := range []bool{false, true} {
		s := newSite(3)
		holder := s.members[0]
		s.Tracker.SetUplink(holder.Member, weakUplink)
		holder.cutOff = true // Nothing has come from it yet.
		holder.Uplink.Capped = capped
		s.hold(holder, key, 0, key.Layout().Pieces())
		s.want(key, s.members[1:]...)
		if s.pass(time.Minute); (s.sent[key] == 0) != capped {
			t.Errorf("that it is capped is %v, and the origin sent %d pieces", capped, s.sent[key])
		}
	}
}

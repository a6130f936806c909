package lease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAMemberIsAHoldupOnlyWhileOthersDependOnIt(t *testing.T) {
	key := wiretest.Key(1, 16)
	for why, spoil := range map[string]func(*site, *member){
		"it is silent":       (*site).silence,
		"it uploads at only": func(s *site, m *member) { s.Tracker.SetUplink(m.Member, weakUplink) },
		"it uploads at only 10 MiB/s": func(s *site, m *member) {
			s.Tracker.SetUplink(m.Member, wire.Uplink{Rate: 10 << 20, Proven: true, Limiting: true})
			s.Tracker.Update(m.Member, wire.Holding{Key: key, State: wire.Sealed})
		},
		"its disk may be slow or frozen": func(s *site, m *member) {
			s.Tracker.Update(m.Member, wire.Holding{Key: key, State: wire.Unproven})
		},
	} {
		s := newSite(4)
		holder, spare := s.members[0], s.members[1]
		for _, m := range s.members {
			s.Tracker.SetUplink(m.Member, goodUplink)
		}
		s.hold(holder, key, 0, 16)
		s.want(key, s.members[2:]...)
		if got := s.Holdups(s.now); len(got) > 0 {
			t.Errorf("a healthy holder is blamed: %+v", got)
		}
		spoil(s, holder)
		got := s.Holdups(s.now)
		if len(got) != 1 || got[0].Addr != holder.Addr || got[0].Waiting != 2 || !strings.Contains(got[0].Why, why) {
			t.Errorf("got %+v, want that two wait for the holder because %s", got, why)
		}
		s.hold(spare, key, 0, 16)
		if got := s.Holdups(s.now); len(got) > 0 {
			t.Errorf("a member that nobody needs is blamed: %+v", got)
		}
	}
}

// Neither has a holding, as after a change of coordinator.
func TestASilentMemberIsNamedThoughItHasNoHolding(t *testing.T) {
	for name, lose := range map[string]func(*site, *member){
		"its copy is only in the index": func(s *site, m *member) {
			inventory := &wire.Inventory{}
			inventory.Files.Add(wire.FingerprintOf(key), true)
			s.Tracker.StartSession(m.Member, inventory, 0)
			s.Tracker.UpdateInventory(m.Member, inventory)
		},
		"it has not reported, and the budget is unknown": func(s *site, m *member) {
			s.BudgetUnknown, s.Unheard = true, []wire.Addr{m.Addr}
		},
	} {
		s := newSite(4)
		lose(s, s.members[0])
		s.silence(s.members[0])
		s.want(key, s.members[1:]...)
		s.pass(10 * time.Second)
		if got := s.Holdups(s.now); len(got) != 1 || got[0].Addr != s.members[0].Addr || got[0].Waiting != 3 {
			t.Errorf("%s: the holdups are %+v", name, got)
		}
	}
}

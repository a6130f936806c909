package lease_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestWhatAHolderOutOfReachCostsTheOrigin(t *testing.T) {
	const pieces = 100
	file := wiretest.Key(1, pieces)
	for how, lose := range map[string]func(s *site, asker, holder *member){
		"dormant": func(s *site, _, holder *member) {
			s.silence(holder)
			s.Tracker.SetDormant(holder.Member)
		},
		"suspected": func(s *site, asker, holder *member) {
			holder.cutOff = true
			s.Tracker.Accuse(asker.Member, nil, []wire.Addr{holder.Addr})
		},
	} {
		for lacked, want := range map[int]int{pieces: 25, 31: 25, 29: 29} {
			s := newSite(2)
			asker, holder := s.members[0], s.members[1]
			s.hold(holder, file, 0, pieces)
			s.want(file, asker)
			s.hold(asker, file, 0, pieces-lacked)
			lose(s, asker, holder)
			s.pass(time.Minute)
			if s.sent[file] != want {
				t.Errorf("%s, with the only copy of %d pieces: the origin sent %d, want %d", how, lacked, s.sent[file], want)
			}
			why := asker.notice.Waiting
			if named := strings.Contains(why, holder.Addr.String()) && strings.Contains(why, "give-up"); named != (want < lacked) {
				t.Errorf("%s, with the only copy of %d pieces: the asker is told %q", how, lacked, why)
			}
			if s.pass(s.GiveUpAfter - time.Minute); s.sent[file] != want {
				t.Errorf("%s, with the only copy of %d pieces: the origin sent %d before the holder was dead", how, lacked, s.sent[file])
			}
			if s.pass(10 * time.Second); s.sent[file] != lacked {
				t.Errorf("%s, with the only copy of %d pieces: the origin sent %d once the holder was dead", how, lacked, s.sent[file])
			}
		}
	}
}

func TestAnOldSuspicionLeavesTheHolderTimeToDeliver(t *testing.T) {
	s, tiny := newSite(2), wiretest.Key(1, 1)
	asker, holder := s.members[0], s.members[1]
	s.hold(holder, tiny, 0, 1)
	s.Tracker.Accuse(asker.Member, nil, []wire.Addr{holder.Addr})
	s.want(tiny, asker)
	if s.pass(time.Minute); s.asked != 0 || !asker.held[tiny].All() {
		t.Errorf("the origin was asked %d times", s.asked)
	}
}

func TestADormantMemberDoesNotHoldUpARepair(t *testing.T) {
	s, file := newSite(2), wiretest.Key(1, 100)
	asker, paused := s.members[0], s.members[1]
	s.want(file, asker, paused)
	s.silence(paused)
	s.Tracker.SetDormant(paused.Member)
	s.Book().Settle(file, 0, wire.Return{Wasted: 1})
	asker.wrong = true
	if s.pass(time.Minute); asker.wrong {
		t.Error("the file was never compared with the origin")
	}
}

func TestAFalseAccusationCostsTheOriginNothing(t *testing.T) {
	s, file := newSite(4), wiretest.Key(1, 17)
	var honest []wire.Addr
	for _, m := range s.members[:3] {
		honest = append(honest, m.Addr)
	}
	s.Tracker.Accuse(s.members[3].Member, honest, honest)
	s.want(file, s.members[:2]...)
	s.pass(10 * time.Second)
	s.want(file, s.members[2])
	s.pass(10 * time.Second)
	for _, m := range s.members[:3] {
		if !m.held[file].All() || s.sent[file] != 17 {
			t.Errorf("%s has %d pieces of 17, and the origin sent %d", m.Addr, m.held[file].Count(), s.sent[file])
		}
	}
}

func TestAMemberThatPassesNothingOnIsFetchedAroundWithinTheSlack(t *testing.T) {
	for bad := range 3 {
		s, file := newSite(3), wiretest.Key(1, 160)
		s.members[bad].cutOff = true
		s.want(file, s.members...)
		s.pass(30 * time.Second)
		if healthy := s.members[(bad+1)%3].held[file]; !healthy.All() || s.sent[file] > 200 {
			t.Errorf("with member %d cut off, another has %d pieces of 160, and the origin sent %d", bad, healthy.Count(), s.sent[file])
		}
	}
}

package lease_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// cancel ends a member's pull of a file.
func (s *site) cancel(m *member, key source.Key) {
	delete(m.wants, key)
	s.hold(m, key, 0, 0)
}

func TestTheWaitForASuspectOutlastsPullsAndFiles(t *testing.T) {
	s, first, second := newSite(2), wiretest.Key(1, 100), wiretest.Key(2, 100)
	asker, holder := s.members[0], s.members[1]
	holder.cutOff = true
	s.hold(holder, first, 0, 100)
	s.hold(holder, second, 0, 100)
	pull := func(key source.Key, patience time.Duration) bool {
		s.Tracker.Accuse(asker.Member, nil, []wire.Addr{holder.Addr})
		s.want(key, asker)
		s.Tracker.Need(s.now, s.Tracker.File(key), asker.Member)
		s.pass(patience)
		s.cancel(asker, key)
		s.pass(time.Second)
		return asker.held[key].All()
	}
	if pull(first, s.GiveUpAfter*2/3) {
		t.Fatal("the holder was given up too soon")
	}
	if !pull(first, s.GiveUpAfter*2/3) {
		t.Error("a second pull waited all over again")
	}
	if !pull(second, 15*time.Second) {
		t.Error("another file waited all over again")
	}
}

func TestASuspectThatHasSuppliedAPieceIsWaitedForAfresh(t *testing.T) {
	s, file := newSite(2), wiretest.Key(1, 100)
	asker, holder := s.members[0], s.members[1]
	holder.cutOff = true
	s.hold(holder, file, 0, 100)
	s.want(file, asker)
	for range 2 {
		s.Tracker.Accuse(asker.Member, nil, []wire.Addr{holder.Addr})
		s.pass(s.GiveUpAfter * 2 / 3)
		s.Tracker.Accuse(asker.Member, nil, nil)
	}
	if s.sent[file] > 30 {
		t.Errorf("the origin sent %d pieces of 100 again", s.sent[file])
	}
}

func TestAMemberWhoseDiskHangsAsItChecksACopyIsGivenUp(t *testing.T) {
	for name, end := range map[string]func(*site){
		"in time":         func(s *site) { s.pass(s.GiveUpAfter) },
		"by the operator": func(s *site) { s.Tracker.GiveUpSuspects() },
	} {
		s, file := newSite(2), wiretest.Key(1, 100)
		asker, holder := s.members[0], s.members[1]
		s.Tracker.Update(holder.Member, wire.Holding{Key: file, State: wire.Unproven})
		s.want(file, asker)
		if s.pass(2 * s.GiveUpAfter); s.asked > 0 {
			t.Fatalf("%s: a check that is only slow was not waited for", name)
		}
		s.Tracker.SetStalled(holder.Member, true)
		if s.pass(time.Minute); s.sent[file] != 25 {
			t.Errorf("%s: the origin sent %d pieces, and the slack is 25", name, s.sent[file])
		}
		if why := asker.notice.Waiting; !strings.Contains(why, holder.Addr.String()) || !strings.Contains(why, "give-up") {
			t.Errorf("%s: the asker is told %q", name, why)
		}
		end(s)
		s.Tracker.SetStalled(holder.Member, true)
		if s.pass(15 * time.Second); !asker.held[file].All() {
			t.Errorf("%s: the asker has %d pieces, and is told %q", name, asker.held[file].Count(), asker.notice.Waiting)
		}
	}
}

func TestPausedFetchersLeaveNoPieceUnrequested(t *testing.T) {
	for pieces := 12; pieces <= 40; pieces += 4 {
		for ticks := range 3 {
			s, file := newSite(5), wiretest.Key(1, pieces)
			paused := s.members[:2]
			s.want(file, paused...)
			s.pass(time.Duration(ticks) * tick)
			s.plan()
			requested := wiretest.Run(file, 0, 0)
			for _, m := range paused {
				s.silence(m)
				requested.InPlaceUnion(m.held[file])
				for _, l := range m.leases {
					requested.InPlaceUnion(wiretest.Run(file, l.First, l.First+l.Count))
				}
			}
			s.want(file, s.members[2:]...)
			s.Blocked = "a delay, in place of a slow origin"
			s.pass(3 * time.Second)
			s.Blocked = ""
			s.pass(30 * time.Second)
			if requested.InPlaceUnion(s.members[2].held[file]); !requested.All() {
				t.Errorf("paused after %d ticks: only %d pieces of %d were ever requested", ticks, requested.Count(), pieces)
			}
		}
	}
}

func TestAHelperThatNobodyReachesIsFetchedAround(t *testing.T) {
	s, file := newSite(3), wiretest.Key(1, 100)
	asker, walled, sound := s.members[0], s.members[1], s.members[2]
	s.Hub.Doubt(s.now, asker.Addr)
	for range 4 {
		s.now = s.now.Add(time.Second)
		s.Hub.Reached(s.now, walled.Addr)
		s.Hub.Reached(s.now, sound.Addr)
		s.Hub.Review(s.now, true, func() []wire.Addr { return []wire.Addr{asker.Addr} })
	}
	for helper, cached := range map[*member]int{walled: 15, sound: 0} {
		helper.hung = true
		s.Offered(helper.Member, lease.Offer{Cache: file.Size})
		s.Tracker.Update(helper.Member,
			wire.Holding{Key: file, State: wire.Partial, Held: wire.Pack(wiretest.Run(file, 0, cached)), Helping: wire.Cached})
	}
	s.want(file, asker)
	s.plan()
	s.Located(s.now, asker.Member, &wire.Source{Key: file, Link: "https://cdn.example/file", Life: time.Hour})
	if s.pass(10 * time.Second); s.asked > 0 {
		t.Fatal("the helpers ran far ahead of the asker")
	}
	s.Tracker.Accuse(asker.Member, nil, []wire.Addr{walled.Addr})
	if s.pass(10 * time.Second); len(sound.leases) == 0 || len(walled.leases) > 0 {
		t.Errorf("the sound helper has %d leases, and the suspect %d", len(sound.leases), len(walled.leases))
	}
}

func TestWhatAPausedFetcherWasSentStaysPaidUntilItIsDead(t *testing.T) {
	for leased, again := range map[int]int{40: 0, 28: 28} { // The slack is not spent on what it could not finish.
		s, file := newSite(2), wiretest.Key(1, 100)
		paused, asker := s.members[0], s.members[1]
		s.want(file, paused, asker)
		var leases []wire.Lease
		for first := 0; first < leased; first += 2 {
			leases = append(leases, wire.Lease{ID: wire.LeaseID(first + 1), Key: file, First: first, Count: 2})
		}
		s.Adopt(s.now, paused.Member, leases)
		s.silence(paused)
		s.pass(time.Minute)
		s.Tracker.SetDormant(paused.Member)
		s.MarkDormant(paused.Member)
		asker.Reported = s.now.Add(time.Hour)
		if s.pass(time.Minute); s.sent[file] != 100-leased+again {
			t.Errorf("with %d pieces under lease, the origin sent %d more", leased, s.sent[file])
		}
		if why := asker.notice.Waiting; strings.Contains(why, paused.Addr.String()) != (again < leased) {
			t.Errorf("with %d pieces under lease, the asker is told %q", leased, why)
		}
		s.markDead(paused)
		if s.pass(time.Minute); !asker.held[file].All() {
			t.Errorf("with %d pieces under lease, the file never came", leased)
		}
	}
}

func TestASuspectIsTimedOnlyWhileItIsWaitedFor(t *testing.T) {
	for _, meanwhile := range []string{"nothing is wanted", "it has none of what is wanted"} {
		s, file, other := newSite(2), wiretest.Key(1, 100), wiretest.Key(2, 100)
		asker, holder := s.members[0], s.members[1]
		holder.cutOff = true
		s.hold(holder, file, 0, 100)
		s.want(file, asker)
		s.Tracker.Accuse(asker.Member, nil, []wire.Addr{holder.Addr})
		s.pass(time.Minute)
		s.cancel(asker, file)
		if meanwhile != "nothing is wanted" {
			s.hold(holder, other, 0, 0)
			s.want(other, asker)
			s.Blocked = "a delay, in place of a slow origin"
		}
		s.pass(s.GiveUpAfter)
		s.Blocked = ""
		s.want(file, asker)
		if s.pass(time.Minute); s.sent[file] > 30 {
			t.Errorf("after a time in which %s, the origin sent %d pieces of 100 again", meanwhile, s.sent[file])
		}
	}
}

func TestReadsOutsideLeasesShareTheOriginRateWithThem(t *testing.T) {
	const rate, seconds = 4 << 20, 20
	for _, readers := range []int{1, 2, 8} {
		s, file := configure(lease.Config{Site: "a", OriginRate: rate}, 1), wiretest.Key(1, 400)
		s.want(file, s.members[0])
		next, drawn := make([]time.Time, readers), int64(0)
		for range seconds * time.Second / tick {
			for i := range next {
				if !s.now.Before(next[i]) {
					next[i] = s.now.Add(max(s.Draw(s.now, rate/4), time.Second/4))
					drawn += rate / 4
				}
			}
			s.pass(tick)
		}
		leased := int64(s.sent[file]) * file.Layout().PieceLength
		if all := int64(rate * seconds); min(leased, drawn) < all/3 || leased+drawn > all*6/5 {
			t.Errorf("of %d bytes, %d readers took %d, and leases %d", all, readers, drawn, leased)
		}
	}
}

func TestOfALongLeaseOnlyWhatASocketHoldsIsWaitedFor(t *testing.T) {
	s, file := newSite(2), wiretest.Key(1, 400)
	paused, asker := s.members[0], s.members[1]
	s.want(file, paused, asker)
	s.Adopt(s.now, paused.Member, []wire.Lease{{ID: 1, Key: file, Count: 400}})
	s.silence(paused)
	s.Tracker.SetDormant(paused.Member)
	s.MarkDormant(paused.Member)
	asker.Reported = s.now.Add(time.Hour)
	if s.pass(2 * time.Minute); !asker.held[file].All() {
		t.Errorf("the asker has %d pieces, and is told %q", asker.held[file].Count(), asker.notice.Waiting)
	}
}

// The first askers are paused, and the coordinator has yet to miss them when it plans their leases.
func TestFetchersThatArePausedUnnoticedHoldUpNoPull(t *testing.T) {
	for _, pieces := range []int{1, 16} {
		s, file := newSite(5), wiretest.Key(1, pieces)
		s.want(file, s.members[:2]...)
		s.members[0].paused, s.members[1].paused = true, true
		s.plan()
		s.silence(s.members[0])
		s.silence(s.members[1])
		s.want(file, s.members[2:]...)
		s.pass(2 * time.Second)
		if held := s.members[2].held[file]; !held.All() || s.asked > pieces {
			t.Errorf("the others have %d pieces of %d, after %d leases", held.Count(), pieces, s.asked)
		}
	}
}

// pauseWithLeases pauses the first two askers with their leases in their sockets, so the origin has sent none of those pieces.
func pauseWithLeases(pieces int) error {
	s, file := newSite(5), wiretest.Key(1, pieces)
	s.want(file, s.members[:2]...)
	s.plan()
	s.silence(s.members[0])
	s.silence(s.members[1])
	s.want(file, s.members[2:]...)
	s.pass(30 * time.Second)
	if held := s.members[2].held[file]; !held.All() {
		return fmt.Errorf("after 30 s the others have %d pieces of %d", held.Count(), pieces)
	}
	return nil
}

func TestLeasesThatPausedFetchersHadNotBegunHoldUpNoPull(t *testing.T) {
	for _, pieces := range []int{7, 10, 16, 24, 100} {
		if err := pauseWithLeases(pieces); err != nil {
			t.Error(err)
		}
	}
}

func TestALeaseThatAPausedFetcherHadNotBegunHoldsUpNoTinyFile(t *testing.T) {
	knownissue.Expect(t, pauseWithLeases(1))
}

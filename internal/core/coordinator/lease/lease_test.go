package lease_test

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/lease"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const pieces = 400

var key = wiretest.Key(1, pieces)

func (s *site) wantDone(t *testing.T, m *member, most int) {
	t.Helper()
	if !m.held[key].All() || s.sent[key] > most {
		t.Errorf("the member holds %d of %d pieces; the origin sent %d, and %d are allowed; it was told %+v",
			m.held[key].Count(), pieces, s.sent[key], most, m.notice)
	}
}

func (m *member) wantWaiting(t *testing.T, about string) {
	t.Helper()
	if !strings.Contains(m.notice.Waiting, about) || m.notice.Problem != nil {
		t.Errorf("the member was told %+v, want a wait that mentions %q", m.notice, about)
	}
}

func TestEachPieceIsLeasedOnce(t *testing.T) {
	s := newSite(20)
	s.want(key, s.members[1:]...)
	s.pass(20 * time.Second)
	s.wantDone(t, s.members[19], pieces)
	if s.members[0].held[key] != nil {
		t.Error("a member that wants nothing was made to fetch")
	}
}

func TestOnlyWhatNobodyHoldsIsLeased(t *testing.T) {
	s := newSite(2)
	s.hold(s.members[0], key, 50, 350)
	s.want(key, s.members[1])
	s.pass(20 * time.Second)
	s.wantDone(t, s.members[1], 100)
}

func TestNothingIsSentUntilItIsDispatched(t *testing.T) {
	s := newSite(1)
	s.want(key, s.members...)
	s.Plan(s.now, s.Situation)
	accounts := s.Changed()
	if s.asked > 0 || len(accounts) != 1 {
		t.Fatalf("%d leases sent, with accounts %v", s.asked, accounts)
	}
	s.dispatch()
	for _, l := range s.members[0].leases {
		if !slices.Contains(accounts[0].Leased, wire.Leased{To: wire.Tag(s.members[0].Rank), First: l.First, Count: l.Count}) {
			t.Errorf("lease %+v is not in the successors' copy", l)
		}
	}
}

func TestTheOriginIsLeftAlone(t *testing.T) {
	for name, c := range map[string]struct {
		arrange func(*site)
		about   string
	}{
		"by a minority": {func(s *site) { s.Blocked = "a split" }, "a split"},
		"while a disk is being checked": {func(s *site) {
			s.Tracker.Update(s.members[1].Member, wire.Holding{Key: key, State: wire.Unproven})
		}, "checking"},
		"with no origin to ask": {func(s *site) {
			s.members[0].wants[key] = wire.Want{Release: 1}
			s.hold(s.members[0], key, 0, 0)
		}, "no origin"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(2)
			s.want(key, s.members[0])
			c.arrange(s)
			if s.pass(time.Minute); s.asked > 0 {
				t.Errorf("%d leases were granted", s.asked)
			}
			s.members[0].wantWaiting(t, c.about)
		})
	}
}

func TestAMinoritySaysAtOnceWhyAFileWaits(t *testing.T) {
	s := newSite(2)
	s.Blocked, s.Stranded = "a split", true
	s.want(key, s.members[0])
	s.plan()
	s.members[0].wantWaiting(t, "a split")
}

func TestASilentHolderOfALittleIsWorkedAround(t *testing.T) {
	s := newSite(2)
	s.hold(s.members[0], key, 0, pieces/10)
	s.silence(s.members[0])
	s.want(key, s.members[1])
	s.pass(20 * time.Second)
	s.wantDone(t, s.members[1], pieces)
}

// The origin has sent the whole file once, to a member that may be alive.
func TestTheOriginBoundHoldsUntilTheHolderIsDead(t *testing.T) {
	for name, arrange := range map[string]func(s *site) (markDead func()){
		"a silent holder": func(s *site) func() {
			s.hold(s.members[0], key, 0, pieces)
			s.silence(s.members[0])
			return func() { s.markDead(s.members[0]) }
		},
		"one that only the last coordinator knew": func(s *site) func() {
			s.Book().Inherit([]wire.Account{{Key: key, Paid: wire.Pack(wiretest.Run(key, 0, pieces))}})
			return s.Book().Disinherit
		},
		"one that has yet to report": func(s *site) func() {
			s.BudgetUnknown = true
			return func() { s.BudgetUnknown = false }
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(2)
			markDead := arrange(s)
			s.want(key, s.members[1])
			if s.pass(10 * time.Minute); s.sent[key] > pieces*3/10 {
				t.Errorf("%d of %d pieces were fetched again", s.sent[key], pieces)
			}
			s.members[1].wantWaiting(t, "origin bound")
			markDead()
			s.pass(20 * time.Second)
			s.wantDone(t, s.members[1], pieces)
		})
	}
}

func TestBlindCoordinatorsShareOneAllowance(t *testing.T) {
	sent, held := 0, newSite(2).members[1].held
	for range 5 {
		s := newSite(2)
		s.BudgetUnknown = true
		s.want(key, s.members[1])
		if sent > 0 {
			s.members[1].held = held
			s.hold(s.members[1], key, 0, 0)
		}
		s.pass(time.Minute)
		sent, held = sent+s.sent[key], s.members[1].held
	}
	if sent == 0 || sent > pieces/20 {
		t.Errorf("five blind coordinators fetched %d of %d pieces", sent, pieces)
	}
}

func TestSpentSlackOutlivesItsCoordinator(t *testing.T) {
	first := newSite(2)
	first.hold(first.members[0], key, 0, pieces)
	first.silence(first.members[0])
	first.want(key, first.members[1])
	first.pass(time.Minute)

	next := newSite(2)
	next.Book().Inherit(first.Changed())
	next.want(key, next.members[1])
	next.members[1].held = first.members[1].held
	next.hold(next.members[1], key, 0, 0)
	if next.pass(time.Minute); first.sent[key] == 0 || first.sent[key]+next.sent[key] > pieces*3/10 {
		t.Errorf("the coordinators fetched %d and %d pieces again", first.sent[key], next.sent[key])
	}
}

// The holder's copy is sealed, so nothing but the fetcher's receipt shows that the file has cost anything.
func TestSpentSlackOutlivesEveryCoordinator(t *testing.T) {
	sent, fetcher := 0, newSite(2).members[1]
	for range 5 {
		s := newSite(2)
		s.members[1].held, s.members[1].receipt = fetcher.held, fetcher.receipt
		fetcher = s.members[1]
		s.hold(s.members[0], key, 0, pieces)
		s.want(key, fetcher)
		s.Book().Reconstruct()
		s.silence(s.members[0])
		s.pass(time.Minute)
		sent += s.sent[key]
	}
	if sent == 0 || sent > pieces*3/10 {
		t.Errorf("five coordinators fetched %d of %d pieces again", sent, pieces)
	}
}

func TestABadFetcherDoesNotHoldTheSiteUp(t *testing.T) {
	for name, fail := range map[string]func(*site, *member){
		"silent":          (*site).silence,
		"hung":            func(_ *site, m *member) { m.hung = true },
		"sharing nothing": func(_ *site, m *member) { m.cutOff = true },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(20)
			s.want(key, s.members...)
			s.pass(tick)
			s.plan()
			if len(s.members[0].leases) == 0 {
				t.Fatal("the first member is no fetcher")
			}
			fail(s, s.members[0])
			s.pass(20 * time.Second)
			s.wantDone(t, s.members[1], pieces*13/10)
		})
	}
}

func TestDraftsDoNotReachAFetcherThatHasTurnedOutLate(t *testing.T) {
	reaching := func(replicaWait time.Duration) int {
		s := newSite(2)
		s.want(key, s.members...)
		s.pass(2 * tick)
		s.plan()
		late := s.members[0]
		for _, l := range late.leases[1:] { // It never finishes the first.
			s.work(late, l)
		}
		for _, l := range s.members[1].leases {
			s.work(s.members[1], l)
		}
		late.leases = nil
		s.trade()
		for range replicaWait / tick {
			s.now = s.now.Add(tick)
			s.Plan(s.now, s.Situation)
		}
		s.dispatch()
		return len(late.leases)
	}
	if soon, after := reaching(tick), reaching(2*time.Second); soon == 0 || after > 0 {
		t.Errorf("it is sent %d leases before it is late, and %d after", soon, after)
	}
}

func TestAnOriginThatSeemsSilentIsAskedForEachPieceOnce(t *testing.T) {
	s := newSite(5)
	s.want(key, s.members[0])
	s.hold(s.members[0], key, 0, pieces-2)
	s.members[0].hung = true
	s.pass(time.Minute)
	s.want(key, s.members[1:]...)
	s.trade()
	for range 5 {
		s.plan()
	}
	s.pass(time.Second)
	s.wantDone(t, s.members[1], 2)
}

func TestAQuickOriginIsNoReasonToBeginMoreThanTheBoundCovers(t *testing.T) {
	s := newSite(1)
	s.want(key, s.members...)
	s.pass(20 * time.Second)
	small := wiretest.Key(2, 20)
	s.want(small, s.members...)
	if s.plan(); len(s.members[0].leases) == 0 || len(s.members[0].leases) > 20*3/10 {
		t.Errorf("%d of 20 pieces are begun at once", len(s.members[0].leases))
	}
}

func TestASuccessorLetsRunningLeasesFinish(t *testing.T) {
	s := newSite(2)
	s.want(key, s.members...)
	running := wire.Lease{ID: 7, Key: key, First: 0, Count: 20}
	s.members[0].leases = []*wire.Lease{&running}
	s.Adopt(s.now, s.members[0].Member, []wire.Lease{running})
	s.pass(20 * time.Second)
	s.wantDone(t, s.members[1], pieces)
}

func TestASmallReleaseGoesAlongsideABigOne(t *testing.T) {
	s, big, small := newSite(4), key, wiretest.Key(2, 3)
	big.Size = 140 << 30
	s.want(big, s.members...)
	s.pass(time.Second)
	s.want(small, s.members[0])
	if s.pass(3 * tick); !s.members[0].held[small].All() || s.members[0].held[big].All() {
		t.Errorf("the small release has %v, after %d pieces of the big one", s.members[0].held[small], s.sent[big])
	}
}

func TestTheTinyFilesOfAReleaseDependOnOneFetcher(t *testing.T) {
	s := newSite(20)
	for _, m := range s.members {
		s.Tracker.SetUplink(m.Member, goodUplink)
	}
	s.want(key, s.members...)
	for n := range 5 {
		tiny := wiretest.Key(1, 1)
		tiny.Size -= int64(n)
		s.want(tiny, s.members...)
	}
	s.plan()
	var tiny []int
	for _, m := range s.members {
		if n := len(slices.DeleteFunc(m.leases, func(l *wire.Lease) bool { return l.Key == key })); n > 0 {
			tiny = append(tiny, n)
		}
	}
	if !slices.Equal(tiny, []int{5}) {
		t.Errorf("the fetchers of five tiny files have %v of them", tiny)
	}
}

// In a site that has just started, no uplink is proven, and the tiny files wait for their turn.
func TestTinyFilesDependOnOneFetcherAmongUnprovenMembers(t *testing.T) {
	s := newSite(20)
	s.want(key, s.members...)
	for n := range 5 {
		tiny := wiretest.Key(1, 1)
		tiny.Size -= int64(n)
		s.want(tiny, s.members...)
	}
	fetched := map[*member]int{}
	for range 20 * time.Second / tick {
		s.plan()
		s.now = s.now.Add(tick)
		for _, m := range s.members {
			for _, l := range m.leases {
				if l.Key != key {
					fetched[m]++
				}
				s.work(m, l)
			}
			m.leases = nil
		}
		s.trade()
	}
	if tiny := slices.Collect(maps.Values(fetched)); !slices.Equal(tiny, []int{5}) {
		t.Errorf("the fetchers of five tiny files have %v of them", tiny)
	}
}

func TestAFailingOrigin(t *testing.T) {
	start := func(failure *errcode.Error) *site {
		s := newSite(4)
		s.failure = failure
		s.want(key, s.members...)
		return s
	}
	t.Run("is asked sparingly until it is back", func(t *testing.T) {
		s := start(errcode.New(errcode.Unavailable, "the hub answered 503"))
		if s.pass(time.Minute); s.asked > 120 {
			t.Errorf("%d requests in a minute", s.asked)
		}
		s.members[0].wantWaiting(t, "400 of 400 pieces (0-399): no node that answers has them, and the hub answered 503")
		s.failure = nil
		s.pass(30 * time.Second)
		s.wantDone(t, s.members[0], pieces)
	})
	t.Run("is left for as long as it asks", func(t *testing.T) {
		s := start(&errcode.Error{Kind: errcode.Throttled, RetryAfter: time.Minute})
		s.pass(tick)
		s.failure, s.asked = nil, 0
		if s.pass(59 * time.Second); s.asked > 0 {
			t.Errorf("%d requests before the retry time", s.asked)
		}
		s.pass(30 * time.Second)
		s.wantDone(t, s.members[0], pieces)
	})
	for _, kind := range []errcode.Kind{errcode.Changed, errcode.Denied} {
		t.Run("ends the pull when "+string(kind), func(t *testing.T) {
			s := start(errcode.New(kind, "no"))
			for range 100 {
				if s.pass(tick); s.members[0].notice.Problem != nil {
					return
				}
			}
			t.Errorf("the member was only told %+v", s.members[0].notice)
		})
	}
}

func TestAnOriginThatDoesNotQuiteFailIsGivenAsTheReason(t *testing.T) {
	t.Run("it crawls", func(t *testing.T) {
		s := configure(lease.Config{Site: "a", OriginRate: key.Layout().PieceLength}, 4)
		s.crawls = true
		s.want(key, s.members...)
		s.pass(5 * time.Second)
		s.members[0].wantWaiting(t, "the origin keeps stalling")
	})
	t.Run("no lease ends", func(t *testing.T) {
		s := newSite(1)
		s.members[0].hung = true
		s.want(key, s.members...)
		s.pass(time.Minute)
		s.members[0].wantWaiting(t, "the origin is sending little or nothing")
		s.members[0].hung = false
		if s.pass(3 * tick); s.members[0].notice.Waiting != "" {
			t.Errorf("after a delivery, the member is still told %q", s.members[0].notice.Waiting)
		}
	})
}

func TestOneMemberAuditsForTheSite(t *testing.T) {
	audits := func(states ...wire.State) (n int) {
		s := newSite(len(states))
		for i, m := range s.members {
			s.Tracker.Update(m.Member, wire.Holding{Key: key, State: states[i], Want: wire.Want{Release: 1, Origin: true}})
		}
		for range 100 {
			s.now = s.now.Add(tick)
			s.plan()
		}
		for _, m := range s.members {
			for _, l := range m.leases {
				if n++; !l.Audit {
					t.Errorf("lease %+v is no audit", l)
				}
			}
		}
		return n
	}
	if n := audits(wire.Doubted, wire.Doubted, wire.Doubted); n != 1 {
		t.Errorf("%d audits of a file that all doubt", n)
	}
	if n := audits(wire.Doubted, wire.Sealed); n != 0 {
		t.Errorf("%d audits of a file that a member has sealed", n)
	}
}

func TestAPieceThatAnAuditHasDroppedIsLeftToIt(t *testing.T) {
	for _, returns := range []bool{true, false} {
		s, small := newSite(2), wiretest.Key(2, 1)
		auditor := s.members[0]
		auditor.hung = true
		s.Tracker.Update(auditor.Member, wire.Holding{Key: small, State: wire.Doubted, Want: wire.Want{Release: 2, Origin: true}})
		s.plan()
		s.want(small, s.members...)
		for _, m := range s.members {
			m.Reported = s.now.Add(time.Second) // so that the piece is known to be gone, and is free
		}
		if s.pass(50 * time.Second); s.asked != 1 || !auditor.leases[0].Audit {
			t.Fatalf("%d leases, where the audit is enough", s.asked)
		}
		if returns {
			s.Return(s.now, auditor.Member, wire.Return{ID: auditor.leases[0].ID})
			if s.pass(time.Second); s.asked != 1 {
				t.Error("the audit's seal was not waited for")
			}
		}
		if s.pass(15 * time.Second); s.asked == 1 {
			t.Errorf("returns %v: an audit that brings nothing holds the piece for good", returns)
		}
	}
}

func TestMoreIsLeasedAheadWhileSuccessorsAreSlow(t *testing.T) {
	ahead := func(wait time.Duration) int {
		s := newSite(30)
		s.want(wiretest.Key(1, 512), s.members...)
		for range 2 {
			s.Plan(s.now, s.Situation)
			s.now = s.now.Add(wait)
			_, last := s.Drafts()
			s.Dispatch(s.now, last)
			s.pass(tick)
		}
		before := s.asked
		s.plan()
		return s.asked - before
	}
	if prompt, slow := ahead(0), ahead(time.Second); slow <= prompt {
		t.Errorf("%d leases at once with slow successors, and %d with prompt ones", slow, prompt)
	}
}

func TestARevivedLeaseIsNoSignThatRangesWorkAgain(t *testing.T) {
	s := newSite(4)
	s.want(key, s.members...)
	s.plan()
	late := s.members[slices.IndexFunc(s.members, func(m *member) bool { return len(m.leases) > 0 })]
	old := *late.leases[0]
	late.hung = true
	s.pass(tick)
	s.failure = errcode.New(errcode.Unranged, "the hub ignores Range")
	s.pass(time.Second)
	s.silence(late)
	s.Tracker.SetPresent(late.Member, true)
	s.pass(tick) // Nobody has taken its lease over, so that is revived.
	s.hold(late, key, old.First, old.First+old.Count)
	s.Return(s.now, late.Member, wire.Return{ID: old.ID, Bytes: old.Bytes(), Elapsed: tick})
	s.asked = 0
	if s.plan(); s.asked > 1 {
		t.Errorf("%d requests were sent at once to a hub that ignores Range", s.asked)
	}
}

func TestAnOldLeaseIsNoSignThatRangesWorkAgain(t *testing.T) {
	s := newSite(4)
	s.want(key, s.members...)
	s.pass(2 * tick)
	s.failure = errcode.New(errcode.Unranged, "the hub ignores Range")
	s.pass(5 * time.Second)
	late, old := s.members[1], wire.Lease{ID: 1 << 40, Key: key, First: pieces - 1, Count: 1}
	s.Adopt(s.now, late.Member, []wire.Lease{old})
	s.hold(late, key, old.First, pieces)
	s.Return(s.now, late.Member, wire.Return{ID: old.ID, Bytes: old.Bytes(), Elapsed: tick})
	s.asked = 0
	if s.pass(3 * time.Second); s.asked > 2 {
		t.Errorf("%d more requests were sent to a hub that ignores Range", s.asked)
	}
}

package lookup_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

var (
	blocked  = &errcode.Error{Kind: errcode.Denied, MayBeLocal: true}
	blanket  = &errcode.Error{Kind: errcode.Denied, MayBeLocal: true, Blanket: true}
	stated   = &errcode.Error{Kind: errcode.Unavailable, Answered: true}
	plainURL = wire.Question{Target: source.Target{URL: "https://server/model.bin"}}
)

func TestARefusalThatMayBeAProxysCountsUnlessAnotherIsServed(t *testing.T) {
	const proxied = "hub through proxy"
	for name, c := range map[string]struct {
		hubs   []string
		others wire.Answer
		local  bool
	}{
		"others are refused too":      {[]string{proxied, "hub", "hub"}, wire.Answer{Problem: blocked}, false},
		"others have never got there": {[]string{proxied, "hub", "hub"}, wire.Answer{Problem: down}, false},
		"one word against another":    {[]string{"hub", "hub"}, wire.Answer{Problem: stated}, false},
		"another is served":           {[]string{"hub", "hub"}, wire.Answer{Listing: commit("one", 1)}, true},
		"most find the hub failing":   {[]string{"hub", "hub", "hub"}, wire.Answer{Problem: stated}, false},
		"it fails without the proxy":  {[]string{proxied, proxied, proxied, "hub"}, wire.Answer{Problem: stated}, false},
	} {
		s := newSite()
		s.use(c.hubs...)
		s.ask(branch, 0)
		s.origin(branch, nil, blocked)
		s.origin(branch, c.others.Listing, c.others.Problem)
		if why := s.answer(0).Problem; why == nil || why.Kind != errcode.Denied || why.Local != c.local {
			t.Errorf("%s: got %#v", name, why)
		}
	}
}

func TestSilentWitnessesDoNotOutvoteARefusal(t *testing.T) {
	s := newSite()
	s.use("hub", "hub", "hub")
	for n := range 3 {
		s.hub.Reached(s.now, wiretest.Addr(n))
	}
	s.ask(branch, 0)
	s.origin(branch, nil, blocked)
	s.passUntil(5*time.Second, func() bool { return false })
	if why := s.answer(0).Problem; why == nil || why.Kind != errcode.Denied || why.Local {
		t.Errorf("got %#v", why)
	}
}

func TestABystandersRefusalKeepsMemoryFromOthers(t *testing.T) {
	for _, refusing := range []int{1, 3} {
		s := newSite()
		s.use("hub", "hub", "hub", "hub")
		s.ask(branch, 0)
		s.passUntil(time.Minute, func() bool {
			for _, agent := range s.agents() {
				answer := &wire.Answer{Question: branch, Problem: stated}
				if agent.Compare(wiretest.Addr(members-refusing)) >= 0 {
					answer.Problem = blocked
				}
				s.Answered(s.now, agent, answer)
			}
			return s.recalls > 0
		})
		s.remember(branch, commit("one", 1), nil, nil, nil)
		if got, announced := s.answer(0), len(s.refusals) > 0; got.Listing != nil || !announced {
			t.Errorf("with %d refused, the asker got %+v after %d recalls", refusing, got, s.recalls)
		}
	}
}

func TestANeighbourWithoutARouteDoesNotMakeAURLStale(t *testing.T) {
	s := newSite()
	s.ask(plainURL, 0, 1)
	s.origin(plainURL, nil, down)
	if s.passUntil(5*time.Second, func() bool { return s.recalls > 0 }) || !slices.Contains(s.agents(), wiretest.Addr(1)) {
		t.Fatal("memory was searched before the second asker had had its turn")
	}
	s.passUntil(time.Minute, func() bool { return s.recalls > 0 })
	s.remember(plainURL, &source.Listing{URL: plainURL.Target.URL}, nil, nil, nil)
	if failed, slow := s.answer(0), s.answer(1); !failed.Remembered || slow.Listing != nil {
		t.Fatalf("the one that failed got %+v, and the one that is still asking %+v", failed, slow)
	}
	s.Answered(s.now, wiretest.Addr(1), &wire.Answer{Question: plainURL, Listing: &source.Listing{URL: plainURL.Target.URL}})
	wantCommit(t, s.answer(1), "", false)
}

func TestAMemberThatCannotSecondAnAnswerIsGivenIt(t *testing.T) {
	s := newSite()
	s.use("http://hub", "http://hub")
	s.ask(branch, 0, 1)
	s.origin(branch, commit("one", 1), nil)
	s.origin(branch, nil, down)
	s.Tick(s.now)
	wantCommit(t, s.answer(1), "one", false)
}

func TestARefusalOverrulesAListingThatAFasterClockHasDated(t *testing.T) {
	s := newSite()
	s.use("hub", "hub", "hub", "hub")
	s.outage(t)
	s.remember(branch, commit("one", s.now.Add(2*time.Minute).Unix()), nil, nil)
	s.Remembered(s.now, wiretest.Addr(3), &wire.Memory{Question: branch, Access: wire.Access{Anyone: &wire.Word{Refused: true, Age: time.Minute}}})
	if got := s.answer(0); got.Listing != nil {
		t.Errorf("got %+v", got)
	}
}

// served returns a site whose hub has answered member 1.
func served(hubs ...string) *site {
	s := newSite()
	s.use(hubs...)
	s.ask(branch, 1)
	s.origin(branch, commit("one", 1), nil)
	s.now = s.now.Add(time.Minute)
	return s
}

func TestABlanketRefusalIsSetAsideOnlyForOneMachineThatWasNeverServed(t *testing.T) {
	for refused, closed := range map[[2]int]bool{{3, 3}: false, {1, 1}: true, {2, 3}: true} {
		s := served("hub", "hub", "hub", "hub")
		s.ask(branch, 0)
		s.passUntil(time.Minute, func() bool {
			for _, agent := range s.agents() {
				answer := &wire.Answer{Question: branch, Problem: stated}
				if agent == wiretest.Addr(refused[0]) || agent == wiretest.Addr(refused[1]) {
					answer.Problem = blanket
				}
				s.Answered(s.now, agent, answer)
			}
			return s.recalls > 0
		})
		s.remember(branch, commit("one", 1), nil, nil, nil)
		if got := s.answer(0); (got.Listing == nil) != closed {
			t.Errorf("with members %d refused, the asker got %+v", refused, got)
		}
	}
}

func TestAnAskersBlanketRefusalIsItsOwnOnlyBehindItsOwnProxy(t *testing.T) {
	for _, c := range []struct {
		hub    string
		others *errcode.Error
		local  bool
	}{{"hub through proxy", stated, true}, {"hub through proxy", blanket, false}, {"hub through proxy", blocked, false}, {"hub", stated, false}} {
		s := served(c.hub, "hub", "hub", "hub")
		s.ask(branch, 0)
		s.origin(branch, nil, blanket)
		s.origin(branch, nil, c.others)
		if why := s.answer(0).Problem; why == nil || why.Kind != errcode.Denied || why.Local != c.local {
			t.Errorf("%+v: got %#v", c, why)
		}
	}
}

func TestAnAskerIsToldWhichRefusalKeepsMemoryFromIt(t *testing.T) {
	refused := &wire.Word{Refused: true, Age: time.Minute}
	for advice, known := range map[string]wire.Access{"unset it": {Named: refused}, "kettle pin": {Anyone: refused}} {
		s := newSite()
		s.use("hub", "hub", "hub", "hub")
		s.outage(t)
		s.remember(branch, commit("one", 1), nil, nil)
		s.Remembered(s.now, wiretest.Addr(3), &wire.Memory{Question: branch, Access: known})
		if got := s.answer(0); got.Problem == nil || !got.Problem.Passing() || !strings.Contains(got.Problem.Message, advice) {
			t.Errorf("got %+v, and not the advice %q", got, advice)
		}
	}
}

func TestOneMachinesProxyClosesNoURL(t *testing.T) {
	s := newSite()
	s.use("hub through proxy", "hub", "hub", "hub")
	s.ask(plainURL, 0)
	s.origin(plainURL, nil, blocked)
	s.origin(plainURL, nil, stated)
	var bug error
	if !s.answer(0).Problem.Local {
		bug = errors.New("the member will report its proxy's refusal to the fleet")
	}
	knownissue.Expect(t, bug)
}

func TestARefusedTokenGetsNoPublicMemoryUntilEveryoneIsLetInAgain(t *testing.T) {
	for publicAgo, given := range map[time.Duration]bool{time.Hour: false, time.Second: true} {
		s := newSite()
		s.use("hub", "hub", "hub", "hub")
		s.outage(t)
		s.remember(branch, commit("one", 1), nil, nil)
		known := wire.Access{Anyone: &wire.Word{Age: publicAgo}, Named: &wire.Word{Refused: true, Age: time.Minute}}
		s.Remembered(s.now, wiretest.Addr(3), &wire.Memory{Question: branch, Access: known})
		if got := s.answer(0); (got.Listing != nil) != given {
			t.Errorf("public %v ago: got %+v", publicAgo, got)
		}
	}
}

func TestACrowdsRefusalIsAnnouncedOnceUnlessTheOriginHasRelented(t *testing.T) {
	s, refusal := newSite(), withToken.Refusal(wire.TokenRefused)
	for range members {
		s.Refused(s.now, refusal)
	}
	if len(s.refusals) != 1 || !s.toldSites {
		t.Fatalf("the site was told %d times, and the other sites: %v", len(s.refusals), s.toldSites)
	}
	s.ask(withToken, 0)
	s.origin(withToken, private("one"), nil)
	if len(s.refusals) != 2 || s.refusals[1].Extent != wire.RepoRefused {
		t.Fatalf("once the name is known to be private, the site has been told %+v", s.refusals)
	}
	s.Refused(s.now, refusal)
	s.Refused(s.now.Add(time.Second), refusal) // The origin may have said yes in another site.
	s.RefusedRemotely(s.now.Add(time.Second), branch.Refusal(wire.RepoRefused))
	if len(s.refusals) != 5 || s.toldSites {
		t.Errorf("the site was told %d times in all, and another site's refusal went back: %v", len(s.refusals), s.toldSites)
	}
}

func TestEverySiteIsToldOnceThatANameHasTurnedPrivate(t *testing.T) {
	s := newSite()
	for i, step := range []struct {
		listing *source.Listing
		told    int
	}{{commit("one", 1), 0}, {private("one"), 1}, {private("two"), 1}, {commit("two", 1), 1}, {private("two"), 2}} {
		s.now = s.now.Add(2 * wire.MaxAnswerAge)
		s.ask(withToken, 0)
		s.origin(withToken, step.listing, nil)
		closed := wire.Refusal{Target: withToken.Target, Hub: withToken.Hub, Extent: wire.RepoRefused}
		if len(s.refusals) != step.told || step.told > 0 && (s.refusals[step.told-1] != closed || !s.toldSites) {
			t.Errorf("after answer %d, the sites have been told %+v", i, s.refusals)
		}
	}
}

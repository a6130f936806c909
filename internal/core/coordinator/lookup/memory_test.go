package lookup_test

import (
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// use gives each member in turn a route to a hub, which is named by its host.
func (s *site) use(routes ...string) {
	for n, route := range routes {
		name, _, _ := strings.Cut(strings.TrimPrefix(route, "http://"), " ")
		s.UsesHub(wiretest.Addr(n), name, route)
	}
}

// outage has member 0 ask while the hub fails, until the broker starts a recall.
func (s *site) outage(t *testing.T) {
	t.Helper()
	s.outageOf(t, branch)
}

func (s *site) outageOf(t *testing.T, q wire.Question) {
	t.Helper()
	s.now = s.now.Add(10 * time.Second)
	s.recalls = 0
	s.ask(q, 0)
	if !s.passUntil(time.Minute, func() bool { s.origin(q, nil, down); return s.recalls > 0 }) {
		t.Fatal("nobody was asked what it remembers")
	}
}

// withFile returns a listing with one file, so that two listings of a commit can differ.
func withFile(l *source.Listing, path string) *source.Listing {
	l.Files = []source.Entry{{Path: path, Key: wiretest.Key(1, 2)}}
	return l
}

func TestAnOldFailureSaysNothingAboutThePresent(t *testing.T) {
	s := newSite()
	s.outage(t)
	s.remember(branch, commit("old", 1), nil, nil, nil)
	wantCommit(t, s.answer(0), "old", true)

	s.now = s.now.Add(3 * time.Second)
	s.hub.Heard() // A probe has been answered.
	s.recalls = 0
	s.ask(branch, 1)
	if s.passUntil(time.Second, func() bool { return s.recalls > 0 }) {
		t.Error("memory was searched before the hub had failed again")
	}
	s.origin(branch, commit("new", 2), nil)
	wantCommit(t, s.answer(1), "new", false)
}

func TestOnlyARateLimitPutsTheHubOffForLong(t *testing.T) {
	s := newSite()
	s.ask(branch, 0)
	s.origin(branch, nil, &errcode.Error{Kind: errcode.Unavailable, RetryAfter: time.Hour})
	if !s.passUntil(10*time.Second, func() bool { return len(s.agents()) > 0 }) {
		t.Error("one 503 keeps the site from the hub")
	}
}

func TestALookupThatMakesProgressIsNotFailing(t *testing.T) {
	s := newSite()
	s.ask(branch, 0, 1)
	agent := s.agents()[0]
	for range 60 {
		s.passUntil(time.Second, func() bool { return false })
		s.Progressed(s.now, agent, branch)
	}
	if others := s.agents(); s.recalls > 0 || len(others) > 0 {
		t.Errorf("%d recalls, and %v were sent to ask too", s.recalls, others)
	}
	if !s.passUntil(10*time.Second, func() bool { return s.recalls > 0 }) {
		t.Error("a lookup that has stalled is still waited for")
	}
}

func TestALateAnswerReplacesMemory(t *testing.T) {
	s := newSite()
	s.use("hub", "hub", "hub", "other")
	s.ask(branch, 0)
	agent := s.agents()[0]
	s.passUntil(time.Minute, func() bool { return s.recalls > 0 })
	s.remember(branch, commit("old", 1), nil, nil, nil)
	wantCommit(t, s.answer(0), "old", true)

	// The agent has looked at the branch a second time, as it does after a long listing.
	s.Answered(s.now, agent, &wire.Answer{Question: branch, Listing: commit("new", 2), Age: -6 * time.Second})
	for n, want := range []int{1, 1, 1, 0} {
		if got := wiretest.Take[wire.Correction](s.links[wiretest.Addr(n)]); len(got) != want {
			t.Errorf("member %d got %d corrections, want %d", n, len(got), want)
		}
	}
	s.ask(branch, 1)
	wantCommit(t, s.answer(1), "new", false)
}

func TestOnlyTheUsersOfAHubShareItsAnswers(t *testing.T) {
	s := newSite()
	s.use("hub", "hub", "other", "hub")
	odd := wire.Question{Target: branch.Target, Hub: "other"}
	s.ask(odd, 2)
	s.origin(odd, commit("odd", 1), nil)
	s.ask(branch, 0, 1, 3)
	if lookups := s.origin(branch, commit("true", 1), nil); lookups != 1 {
		t.Errorf("three members with one hub made %d lookups", lookups)
	}
	for n, want := range []string{"true", "true", "odd", "true"} {
		wantCommit(t, s.answer(n), want, false)
	}
	if w := s.Warnings(s.now); len(w) != 1 || !strings.Contains(w[0], wiretest.Addr(2).String()) {
		t.Errorf("the warnings are %q", w)
	}
	s.Forget(wiretest.Addr(2))
	if w := s.Warnings(s.now); len(w) != 0 {
		t.Errorf("after the odd member has left, the warnings are %q", w)
	}
}

func TestAMemberWhoseHubsNameLeadsElsewhereAnswersForNobodyElse(t *testing.T) {
	s := newSite()
	s.use("http://hub", "http://hub", "http://hub", "http://hub")
	s.ask(branch, 2, 0)
	s.origin(branch, commit("odd", 1), nil)
	s.ask(branch, 1, 3)
	lookups := 0
	for range members {
		lookups += s.origin(branch, commit("true", 1), nil)
	}
	if lookups != 2 {
		t.Errorf("three members made %d lookups", lookups)
	}
	for n, want := range []string{"true", "true", "odd", "true"} {
		wantCommit(t, s.answer(n), want, false)
	}
}

func TestAFileListIsHandedOnOnlyWhileTwoMembersConfirmIt(t *testing.T) {
	s := newSite()
	s.use("hub", "hub", "hub", "hub")
	for i, step := range []struct {
		after  time.Duration
		member int
		reads  string
		handed bool
	}{
		{member: 0, reads: "false"},
		{member: 0, reads: "false"}, // Saying it again confirms nothing.
		{member: 1, reads: "true"},
		{member: 2, reads: "true"},
		{member: 3, handed: true},
		{member: 0, handed: true, after: 40 * time.Second},
		{member: 3, reads: "true", after: 20 * time.Second},
		{member: 0, handed: true},
	} {
		s.now = s.now.Add(6*time.Second + step.after)
		s.ask(branch, step.member)
		agent := wiretest.Addr(step.member)
		listing := wiretest.Take[wire.Lookup](s.links[agent])[0].Confirmed
		if (listing != nil) != step.handed || step.handed && listing.Files[0].Path != "true" {
			t.Fatalf("at step %d the agent was handed %+v", i, listing)
		}
		if !step.handed {
			listing = withFile(commit("one", 1), step.reads)
		}
		s.Answered(s.now, agent, &wire.Answer{Question: branch, Listing: listing, Handed: step.handed})
	}
}

func TestAnAnswerToAnotherQuestionIsNotPassedOn(t *testing.T) {
	pinned := branch
	pinned.Target.Revision = strings.Repeat("a", 40)
	for _, l := range []*source.Listing{
		commit(strings.Repeat("b", 40), 1),
		{Repo: "org/other", Commit: pinned.Target.Revision},
	} {
		s := newSite()
		s.ask(pinned, 0, 1)
		s.origin(pinned, l, nil)
		s.passUntil(time.Minute, func() bool { return s.recalls > 0 })
		s.remember(pinned, l, l, l, l)
		if a := s.answer(0); a.Listing != nil {
			t.Errorf("asked for %s, and got %s@%s", pinned.Target, l.Repo, l.Commit)
		}
	}
}

func TestWhoseMemoryStandsIn(t *testing.T) {
	const future = 2e9
	type listings = []*source.Listing
	for name, c := range map[string]struct {
		earlier *source.Listing // what the hub said before it failed
		local   listings
		remote  wire.Memory
		want    *source.Listing
	}{
		"another site's, if it is newer": {
			local: listings{commit("old", 1)}, remote: wire.Memory{Listing: commit("new", 2)},
			want: commit("new", 2),
		},
		"this site's files for a commit that both know": {
			local:  listings{withFile(commit("one", 1), "true")},
			remote: wire.Memory{Listing: withFile(commit("one", 2), "false")},
			want:   withFile(commit("one", 1), "true"),
		},
		"not files that the hub has contradicted": {
			earlier: withFile(commit("one", 1), "true"), local: listings{nil, withFile(commit("one", 2), "false")},
		},
		"not one from the future": {
			local: listings{commit("old", future), commit("new", 2)}, want: commit("new", 2),
		},
		"the hub's last word, whatever the clocks said": {
			earlier: commit("new", 1), local: listings{commit("old", 9), commit("new", 1)}, want: commit("new", 1),
		},
	} {
		s := newSite()
		s.use("hub", "hub", "hub", "hub")
		if c.earlier != nil {
			s.ask(branch, 0)
			s.origin(branch, c.earlier, nil)
		}
		s.outage(t)
		if c.remote.Listing != nil {
			c.remote.Question = branch
			s.RememberedRemotely(s.now, "far", wiretest.Addr(9), &c.remote)
		}
		s.remember(branch, c.local...)
		s.passUntil(3*time.Second, func() bool { return false })
		got := s.answer(0).Listing
		if (got == nil) != (c.want == nil) || got != nil && (got.Commit != c.want.Commit || got.Sum() != c.want.Sum()) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestWhichRefusalsOverruleMemory(t *testing.T) {
	const listed = time.Hour // ago
	refused := func(age time.Duration) *wire.Word { return &wire.Word{Refused: true, Age: age} }
	yes := func(name string, age time.Duration) wire.Access {
		return wire.Access{Caller: &wire.Word{Age: age}, Grants: []wire.Grant{{Scope: private(name).Scope(), Age: age}}}
	}
	type byMember = map[int]wire.Access
	for name, c := range map[string]struct {
		private, pinned, standsIn bool
		access                    byMember
	}{
		"a later refusal":            {access: byMember{1: {Anyone: refused(listed / 2)}}},
		"a revision that is gone":    {access: byMember{1: {Revision: refused(listed / 2)}}},
		"not one before the listing": {access: byMember{1: {Anyone: refused(2 * listed), Revision: refused(2 * listed)}}, standsIn: true},
		"not a pin":                  {access: byMember{1: {Anyone: refused(listed / 2)}}, pinned: true, standsIn: true},
		"one that the holder missed": {access: byMember{1: yes("one", 3*listed), 2: {Caller: refused(2 * listed)}}, private: true},
		"the lack of any grant":      {private: true},
		"a grant for another source": {access: byMember{1: yes("two", listed)}, private: true},
		"not one that was taken back": {
			access: byMember{1: yes("one", listed), 2: {Caller: refused(2 * listed)}}, private: true, standsIn: true,
		},
	} {
		s := newSite()
		s.use("hub", "hub", "hub", "other")
		s.outageOf(t, withToken)
		s.hub.Reached(s.now, wiretest.Addr(0)) // Its probe is answered, so the failure is the hub's.
		listing := commit("one", s.now.Add(-listed).Unix())
		listing.Private = c.private
		s.Remembered(s.now, wiretest.Addr(0), &wire.Memory{Question: withToken, Listing: listing, Pinned: c.pinned})
		for n := 1; n < members; n++ {
			s.Remembered(s.now, wiretest.Addr(n), &wire.Memory{Question: withToken, Access: c.access[n]})
		}
		if got := s.answer(0); (got.Listing != nil) != c.standsIn {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestASiteWithAnotherHubNameIsNamedWhileItSaysSo(t *testing.T) {
	s := newSite()
	s.use("hub", "hub through proxy", "http://hub")
	s.SiteUsesHub(s.now, "near", wiretest.Addr(8), "hub")
	s.SiteUsesHub(s.now, "far", wiretest.Addr(9), "other")
	if w := s.Warnings(s.now); len(w) != 1 || !strings.Contains(w[0], "site far") || !strings.Contains(w[0], "--hub-name") {
		t.Errorf("the warnings are %q", w)
	}
	if w := s.Warnings(s.now.Add(time.Hour)); len(w) != 0 {
		t.Errorf("long after that site has gone, the warnings are %q", w)
	}
}

package lookup_test

import (
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/lookup"
	"github.com/kettle-swarm/kettle/internal/core/coordinator/uplink"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const members = 4

var (
	branch = wire.Question{Target: source.Target{Repo: "org/model", Revision: "main"}, Hub: "hub"}
	down   = errcode.New(errcode.Unavailable, "the hub is down")
)

// site is a broker, and members that do only what a test has them do.
type site struct {
	*lookup.Broker
	hub       uplink.Contact
	now       time.Time
	links     map[wire.Addr]*wiretest.Link
	stamps    map[wire.Addr]int64 // of the last Lookup that each member was sent
	recalls   int
	refusals  []wire.Refusal
	toldSites bool // of the last refusal
	probes    int  // of an object store
	everyone  bool

	// granted is when the askers were last let into the private listings that members remember.
	granted  time.Time
	minority bool
	away     int // of the last members
}

func newSite() *site {
	s := &site{now: time.Unix(1e9, 0), links: map[wire.Addr]*wiretest.Link{}, everyone: true}
	s.stamps, s.granted = map[wire.Addr]int64{}, s.now.Add(-time.Hour)
	for n := range members {
		s.links[wiretest.Addr(n)] = new(wiretest.Link)
	}
	s.Broker = lookup.New(s, &s.hub)
	return s
}

func (s *site) Send(to wire.Addr, m wire.Message) {
	if order, ok := m.(*wire.Lookup); ok {
		s.stamps[to] = order.Stamp
	}
	s.links[to].Send(m)
}

// Answered has an agent answer the last order that it was sent.
func (s *site) Answered(now time.Time, from wire.Addr, answer *wire.Answer) {
	answer.Stamp = s.stamps[from]
	s.Broker.Answered(now, from, answer)
}

func (s *site) Unreached() []string { return nil }

func (s *site) Founded() bool { return true }

func (s *site) Announce(r *wire.Refusal, remote bool) {
	s.refusals = append(s.refusals, *r)
	s.toldSites = remote
}

func (s *site) Split() bool { return false }

func (s *site) Attendance() (quorum, all bool) { return !s.minority, s.away == 0 }

func (s *site) WallTime(now time.Time) time.Time { return now }

func (s *site) Broadcast(*wire.Recall, bool) (int, bool) {
	s.recalls++
	return members, s.everyone
}

func (s *site) ask(question wire.Question, askers ...int) {
	for _, n := range askers {
		s.Ask(s.now, wiretest.Addr(n), &wire.Lookup{Question: question})
	}
}

// agents returns who has been told to ask the origin since the last call.
func (s *site) agents() (agents []wire.Addr) {
	for n := range members {
		for range wiretest.Take[wire.Lookup](s.links[wiretest.Addr(n)]) {
			agents = append(agents, wiretest.Addr(n))
		}
	}
	return agents
}

// origin answers the lookups under way, and returns how many there were.
func (s *site) origin(question wire.Question, l *source.Listing, why *errcode.Error) int {
	agents := s.agents()
	for _, agent := range agents {
		s.Answered(s.now, agent, &wire.Answer{Question: question, Listing: l, Problem: why})
	}
	return len(agents)
}

// answer returns the last thing that a member was told since the last call.
func (s *site) answer(n int) *wire.Answer {
	answers := wiretest.Take[wire.Answer](s.links[wiretest.Addr(n)])
	return append([]*wire.Answer{{}}, answers...)[len(answers)]
}

// passUntil lets up to a limit of time pass, and reports whether done came true.
func (s *site) passUntil(limit time.Duration, done func() bool) bool {
	for end := s.now.Add(limit); s.now.Before(end); s.Tick(s.now) {
		if done() {
			return true
		}
		s.now = s.now.Add(50 * time.Millisecond)
	}
	return false
}

func (s *site) remember(question wire.Question, listings ...*source.Listing) {
	for n, l := range listings {
		m := &wire.Memory{Question: question, Listing: l}
		if l != nil && l.Private && !s.granted.IsZero() {
			m.Access.Grants = []wire.Grant{{Scope: l.Scope(), Age: s.now.Sub(s.granted)}}
		}
		s.Remembered(s.now, wiretest.Addr(n), m)
	}
}

func commit(name string, taken int64) *source.Listing {
	return &source.Listing{Repo: branch.Target.Repo, Commit: name, Taken: time.Unix(taken, 0)}
}

func wantCommit(t *testing.T, a *wire.Answer, name string, remembered bool) {
	t.Helper()
	if a.Listing == nil || a.Listing.Commit != name || a.Remembered != remembered {
		t.Errorf("got %+v, want commit %q, remembered: %v", a, name, remembered)
	}
}

func TestACrowdCostsOneLookup(t *testing.T) {
	s := newSite()
	s.ask(branch, 0, 1, 2)
	lookups := s.origin(branch, commit("one", 1), nil)
	s.ask(branch, 3) // just too late
	if lookups += len(s.agents()); lookups != 1 {
		t.Errorf("%d lookups", lookups)
	}
	for n := range members {
		wantCommit(t, s.answer(n), "one", false)
	}
}

func TestAMovedBranchIsNoticed(t *testing.T) {
	s := newSite()
	s.ask(branch, 0)
	s.origin(branch, commit("one", 1), nil)
	s.ask(branch, 0) // again, at once
	s.origin(branch, commit("two", 2), nil)
	wantCommit(t, s.answer(0), "two", false)

	s.now = s.now.Add(30 * time.Second)
	s.ask(branch, 1)
	s.origin(branch, commit("three", 3), nil)
	wantCommit(t, s.answer(1), "three", false)
}

func TestEachTokenIsProvenByItsOwnHolder(t *testing.T) {
	s, private := newSite(), branch
	private.Credential[0] = 1
	s.ask(private, 0)
	s.origin(private, commit("secret", 1), nil)
	s.ask(branch, 1)
	if agents, a := s.agents(), s.answer(1); len(agents) != 1 || agents[0] != wiretest.Addr(1) || a.Listing != nil {
		t.Errorf("a member with no token got %+v, and %v were sent to ask", a, agents)
	}
	s.Answered(s.now, wiretest.Addr(2), &wire.Answer{Question: branch, Listing: commit("forged", 1)})
	if a := s.answer(1); a.Listing != nil {
		t.Error("a member that was not sent to ask was believed")
	}
}

func TestALostAgentIsReplaced(t *testing.T) {
	for name, lose := range map[string]func(*site, wire.Addr){
		"slow":      func(*site, wire.Addr) {},
		"silent":    func(s *site, a wire.Addr) { s.Silent(a) },
		"withdrawn": func(s *site, a wire.Addr) { s.Withdraw(a, branch) },
		"dead":      func(s *site, a wire.Addr) { s.Forget(a) },
	} {
		s := newSite()
		s.ask(branch, 0, 1)
		first := s.agents()[0]
		lose(s, first)
		if !s.passUntil(time.Minute, func() bool {
			agents := s.agents()
			return len(agents) > 0 && agents[len(agents)-1] != first
		}) {
			t.Errorf("nobody took over from a %s agent", name)
		}
	}
}

func TestARetryTimeIsKept(t *testing.T) {
	s := newSite()
	s.ask(branch, 0, 1)
	s.origin(branch, nil, &errcode.Error{Kind: errcode.Throttled, RetryAfter: time.Minute})
	if a := s.answer(1); a.Problem == nil || !a.Problem.Passing() {
		t.Errorf("a waiting member was told %+v", a)
	}
	retried := func() bool { return len(s.agents()) > 0 }
	if s.passUntil(59*time.Second, retried) || !s.passUntil(5*time.Second, retried) {
		t.Error("the origin was not asked again when it said")
	}
}

func TestTheNewestMemoryStandsInForADeadHub(t *testing.T) {
	s := newSite()
	s.ask(branch, 0)
	if !s.passUntil(time.Minute, func() bool { s.origin(branch, nil, down); return s.recalls > 0 }) {
		t.Fatal("nobody was asked what it remembers")
	}
	s.remember(branch, commit("old", 1), commit("new", 3), nil, commit("middle", 2))
	wantCommit(t, s.answer(0), "new", true)
}

func TestASilentHubIsWaitedForOnlyOnce(t *testing.T) {
	s, question := newSite(), branch
	recalledWithin := func(repo string, limit time.Duration) bool {
		question.Target.Repo, s.recalls = repo, 0
		s.ask(question, 0)
		defer s.Withdraw(wiretest.Addr(0), question)
		return s.passUntil(limit, func() bool { return s.recalls > 0 })
	}
	if recalledWithin("org/first", 5*time.Second) {
		t.Error("a hub that may only be slow was not waited for")
	}
	s.now = s.now.Add(time.Hour)
	if !recalledWithin("org/second", time.Second) {
		t.Error("a hub that has answered nothing for an hour was waited for again")
	}
	s.agents()
	s.ask(branch, 1)
	s.origin(branch, commit("back", 1), nil)
	wantCommit(t, s.answer(1), "back", false)
	if recalledWithin("org/third", 5*time.Second) {
		t.Error("a hub that has come back was not waited for")
	}
}

func TestMemoryDoesNotOverruleTheHubOnAccess(t *testing.T) {
	for _, why := range []errcode.Kind{errcode.Denied, errcode.RepoNotFound} {
		s := newSite()
		s.ask(branch, 0)
		s.origin(branch, nil, errcode.New(why, "no"))
		s.remember(branch, &source.Listing{Repo: branch.Target.Repo, Commit: "one", Private: true}, nil, nil, nil)
		if a := s.answer(0); a.Problem == nil || a.Problem.Kind != why {
			t.Errorf("after %s, got %+v", why, a)
		}
	}
}

func TestAnIdentifier(t *testing.T) {
	entry := source.Entry{Path: "f", Key: wiretest.Key(1, 2), Root: manifest.Hash{9}}
	question := wire.Question{Target: source.Target{ID: manifest.FileID(entry.Key.Size, entry.Key.Digest, entry.Root)}}
	truth := &source.Listing{Commit: "true", Files: []source.Entry{entry}}
	entry.Root[0]++
	wrong := &source.Listing{Files: []source.Entry{entry}}
	entry.Key.Kind = source.GitBlob
	unprovable := &source.Listing{Commit: "git", Files: []source.Entry{entry}}

	for name, c := range map[string]struct {
		replies []*source.Listing
		absent  bool // some member is silent
		commit  string
		problem errcode.Kind
	}{
		"the first proof will do":          {replies: []*source.Listing{truth}, commit: "true"},
		"lies are passed over":             {replies: []*source.Listing{{}, wrong, unprovable, truth}, commit: "true"},
		"bytes can settle the rest":        {replies: []*source.Listing{unprovable, nil, wrong, nil}, commit: "git"},
		"unknown to all":                   {replies: []*source.Listing{nil, {}, wrong, nil}, problem: errcode.FileNotFound},
		"unknown to all who can be asked":  {replies: make([]*source.Listing, members), absent: true, problem: errcode.Unavailable},
		"unknown to all who reply in time": {replies: make([]*source.Listing, 1), problem: errcode.Unavailable},
	} {
		s := newSite()
		s.everyone = !c.absent
		s.ask(question, 0)
		for range members { // Saying it again is not another member's word.
			s.remember(question, c.replies[0])
		}
		s.remember(question, c.replies...)
		var a *wire.Answer
		s.passUntil(time.Minute, func() bool { a = s.answer(0); return a.Listing != nil || a.Problem != nil })
		if a.Listing != nil && a.Listing.Commit != c.commit || a.Problem != nil && a.Problem.Kind != c.problem || reflect.DeepEqual(*a, wire.Answer{}) {
			t.Errorf("%s: got %+v", name, a)
		}
		if len(s.agents()) > 0 {
			t.Errorf("%s: the origin was asked", name)
		}
	}
}

func TestOneMemberCannotUseUpTheBroker(t *testing.T) {
	s, question := newSite(), branch
	for i := range 5000 {
		question.Credential[0], question.Credential[1] = byte(i), byte(i>>8)+1
		s.ask(question, 0)
	}
	s.agents()
	s.ask(branch, 1)
	s.origin(branch, commit("one", 1), nil)
	wantCommit(t, s.answer(1), "one", false)
}

func TestTheHubsRefusalOfAHelperIsNoReasonToUseMemory(t *testing.T) {
	s := newSite()
	question := branch
	question.Credential[0] = 1
	asker, helper := wiretest.Addr(0), wiretest.Addr(1)
	for _, member := range []wire.Addr{asker, helper} {
		s.UsesHub(member, "hub", "hub")
		s.Helps(member)
	}
	s.ask(question, 0)
	s.passUntil(time.Minute, func() bool { s.origin(question, nil, down); return s.recalls > 0 })
	s.remember(question, commit("old", 1), nil, nil, nil)
	wantCommit(t, s.answer(0), "old", true)
	// The outage ends. The asker has ignored a probe, so it counts as cut off.
	for range 3 {
		s.now = s.now.Add(5 * time.Second)
		s.hub.Reached(s.now, helper)
		s.hub.Review(s.now, true, func() []wire.Addr { return []wire.Addr{asker, helper} })
	}
	s.agents()
	s.recalls = 0
	s.ask(question, 0)
	if agents := s.agents(); !slices.Equal(agents, []wire.Addr{helper}) {
		t.Fatalf("%v were sent, want the helper", agents)
	}
	s.Answered(s.now, helper, &wire.Answer{Question: question, Problem: errcode.New(errcode.Denied, "no")})
	if s.passUntil(time.Second, func() bool { return s.recalls > 0 }) || !slices.Contains(s.agents(), asker) {
		t.Errorf("%d searches of memory began, or the asker was not sent to the hub", s.recalls)
	}
	// The asker does fail. What is remembered as public is no answer even then.
	s.Answered(s.now, asker, &wire.Answer{Question: question, Problem: down})
	s.passUntil(time.Minute, func() bool { return s.recalls > 0 })
	if s.remember(question, commit("old", 1), nil, nil, nil); s.recalls == 0 || s.answer(0).Listing != nil {
		t.Errorf("after %d searches, any token is given a release that is no longer public", s.recalls)
	}
}

func TestASiteSaysWhenSomeOfItsMembersDidNotAnswer(t *testing.T) {
	question := wire.Question{Target: source.Target{ID: manifest.FileID(1, manifest.Hash{1}, manifest.Hash{2})}}
	there := newSite()
	var reply *wire.Memory
	there.Recall(there.now, question, func(m *wire.Memory) { reply = m })
	there.remember(question, make([]*source.Listing, members-1)...)
	// This answers a search of the site's own, and does not stand for the last member.
	there.RememberedRemotely(there.now, "far", wiretest.Addr(99), &wire.Memory{Question: question})
	there.passUntil(time.Minute, func() bool { return reply != nil })

	here := newSite()
	here.ask(question, 0)
	here.RememberedRemotely(here.now, "far", wiretest.Addr(98), reply)
	here.remember(question, make([]*source.Listing, members-1)...)
	if a := here.answer(0); a.Problem == nil || a.Problem.Kind != errcode.Unavailable {
		t.Errorf("got %+v, want to go on waiting", a.Problem)
	}
}

func TestMemoryWaitsForAHelperWhileTheHubAnswersOthers(t *testing.T) {
	s := newSite()
	s.ask(branch, 0)
	if s.passUntil(uplink.LostAfter-time.Second, func() bool {
		s.origin(branch, nil, down)
		s.hub.Reached(s.now, wiretest.Addr(1))
		return s.recalls > 0
	}) {
		t.Error("one machine's failure to reach the hub was taken for an outage")
	}
}

package lookup_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

var withToken = wire.Question{Target: branch.Target, Hub: branch.Hub, Credential: [16]byte{1}, Grace: source.DefaultAccessGrace}

func private(name string) *source.Listing {
	l := commit(name, 1)
	l.Private = true
	return l
}

// network plays the members of a site for up to a minute, or until member 0 has a listing, which it returns. Those in
// routed reach the hub, which answers their probes, and their lookups as hub says. Every member remembers saved.
func (s *site) network(q wire.Question, saved *source.Listing, routed []int, hub func(*wire.Lookup) *wire.Answer,
	unrouted *errcode.Error,
) (got *wire.Answer) {
	var all []wire.Addr
	for n := range members - s.away {
		all = append(all, wiretest.Addr(n))
	}
	hasRoute := func(member wire.Addr) bool { return slices.Contains(routed, slices.Index(all, member)) }
	s.passUntil(time.Minute, func() bool {
		for _, member := range s.hub.Review(s.now, true, func() []wire.Addr { return all }) {
			if hasRoute(member) {
				s.hub.Reached(s.now, member)
			}
		}
		s.remember(q, saved, saved, saved, saved) // Memory is quicker than the hub.
		for _, member := range all {
			for _, order := range wiretest.Take[wire.Lookup](s.links[member]) {
				if hasRoute(member) {
					s.stamps[member] = order.Stamp
					s.Answered(s.now, member, hub(order))
				} else if unrouted != nil {
					s.Answered(s.now, member, &wire.Answer{Question: q, Problem: unrouted})
				}
			}
		}
		got = s.answer(0)
		return got.Listing != nil
	})
	return got
}

func failing(why *errcode.Error) func(*wire.Lookup) *wire.Answer {
	return func(order *wire.Lookup) *wire.Answer { return &wire.Answer{Question: order.Question, Problem: why} }
}

func TestPrivateMemoryStandsInOnlyWhenTheHubFailsTheWholeSite(t *testing.T) {
	refusal := errcode.New(errcode.Denied, "no")
	exhausted := &errcode.Error{Kind: errcode.Unavailable, Exhausted: true}
	throttled := &errcode.Error{Kind: errcode.Throttled, RetryAfter: time.Hour}
	for name, c := range map[string]struct {
		routed          []int
		hub, unrouted   *errcode.Error
		helps, standsIn bool
	}{
		"the hub answers 503":          {routed: []int{0, 1, 2, 3}, hub: down, standsIn: true},
		"the hub refuses connections":  {unrouted: down, standsIn: true},
		"the hub is silent":            {standsIn: true},
		"a gateway gets 503":           {routed: []int{3}, hub: down, unrouted: down, helps: true, standsIn: true},
		"a gateway is answered":        {routed: []int{3}, hub: refusal, unrouted: down, helps: true},
		"its firewall drops the rest":  {routed: []int{3}, hub: refusal, helps: true},
		"the gateway helps nobody":     {routed: []int{3}, hub: refusal, unrouted: down},
		"the token's quota is spent":   {routed: []int{0, 1, 2, 3}, hub: throttled},
		"the asker has no descriptors": {unrouted: exhausted},
	} {
		s := newSite()
		s.use("hub", "hub", "hub", "hub")
		if c.helps {
			s.Helps(wiretest.Addr(3))
		}
		s.ask(withToken, 0)
		if got := s.network(withToken, private("one"), c.routed, failing(c.hub), c.unrouted); (got.Listing != nil) != c.standsIn {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAGrantLastsThroughAnOutageForTheGraceAndNoLonger(t *testing.T) {
	for name, c := range map[string]struct {
		grace, age time.Duration
		standsIn   bool
	}{
		"within the grace": {grace: 24 * time.Hour, age: 23 * time.Hour, standsIn: true},
		"beyond it":        {grace: 24 * time.Hour, age: 24*time.Hour + time.Second},
		"with none":        {},
	} {
		s, q := newSite(), withToken
		s.granted, q.Grace = s.now.Add(-c.age), c.grace
		s.ask(q, 0)
		if got := s.network(q, private("one"), []int{0, 1, 2, 3}, failing(down), nil); (got.Listing != nil) != c.standsIn {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAMinorityMayNotCallTheHubDownThoughItAnswers503(t *testing.T) {
	s := newSite()
	s.minority, s.away = true, 2
	s.ask(withToken, 0)
	if got := s.network(withToken, private("one"), []int{0, 1}, failing(down), nil); got.Listing != nil {
		t.Errorf("got %+v", got)
	}
}

func TestAYesOnAGatewayServesTheMachinesBehindItBriefly(t *testing.T) {
	s := newSite()
	s.use("hub", "hub", "hub", "hub")
	s.Helps(wiretest.Addr(3))
	granted := s.now
	s.granted = granted
	s.ask(withToken, 3)
	s.origin(withToken, private("one"), nil)
	refused := failing(errcode.New(errcode.Denied, "no"))

	s.now = s.now.Add(10 * time.Second)
	asked := s.now
	s.ask(withToken, 0)
	got := s.network(withToken, private("one"), []int{3}, refused, down)
	if early := granted.Sub(asked.Add(got.Lasted - got.Age)); got.Listing == nil || early < 0 || early > time.Second {
		t.Errorf("got %+v, want a permission that dates from the gateway's", got)
	}
	s.now = granted.Add(45 * time.Second)
	s.ask(withToken, 0)
	if got := s.network(withToken, private("one"), []int{3}, refused, down); got.Listing != nil {
		t.Error("an old permission was passed on")
	}
}

func TestOtherMachinesLostRoutesAreNoOutage(t *testing.T) {
	s := newSite()
	s.ask(branch, 1, 0, 2, 3) // Member 0 is the last to have its turn.
	hub := func(*wire.Lookup) *wire.Answer { return &wire.Answer{Question: branch, Listing: commit("new", 2)} }
	wantCommit(t, s.network(branch, commit("old", 1), []int{0}, hub, nil), "new", false)
}

func TestMemoryThatServedACutOffMachineIsNotReusedForAHealthyOne(t *testing.T) {
	s := newSite()
	s.ask(branch, 0)
	wantCommit(t, s.network(branch, commit("old", 1), []int{1, 2, 3}, failing(down), down), "old", true)
	s.ask(branch, 1)
	if got := s.answer(1); got.Listing != nil {
		t.Errorf("a machine that reaches the hub got %+v", got)
	}
}

func TestOneMachinesProxyIsNotTheHub(t *testing.T) {
	for name, saved := range map[string]*source.Listing{"private": private("one"), "once public": commit("one", 1)} {
		s := newSite()
		s.use("hub through proxy", "hub", "hub", "hub")
		s.ask(withToken, 0)
		hub := func(order *wire.Lookup) *wire.Answer {
			if order.ForOthers {
				return failing(errcode.New(errcode.RepoNotFound, "no"))(order)
			}
			return failing(down)(order)
		}
		if got := s.network(withToken, saved, []int{0, 1, 2, 3}, hub, nil); got.Listing != nil {
			t.Errorf("%s: memory stood in while the hub answered the other machines", name)
		}
	}
}

func TestNoYesIsReusedOnceItsTokenIsInvalid(t *testing.T) {
	for _, local := range []bool{false, true} {
		s, other := newSite(), withToken
		other.Target.Repo = "org/other"
		s.ask(withToken, 0)
		s.origin(withToken, private("one"), nil)
		s.ask(other, 0)
		s.origin(other, nil, &errcode.Error{Kind: errcode.Denied, BadToken: true, MayBeLocal: local})
		s.ask(withToken, 1)
		if got := s.answer(1); got.Listing != nil {
			t.Errorf("got %+v", got)
		}
	}
}

func TestAnOrderThatWaitedInACutIsNoStalledLookup(t *testing.T) {
	s, member := newSite(), wiretest.Addr(0)
	s.ask(withToken, 0)
	s.Silent(member)
	s.passUntil(10*time.Second, func() bool { return false })
	s.Returned(s.now, member)
	s.hub.Reached(s.now, member) // A probe is quicker than a listing.
	s.passUntil(3*time.Second, func() bool {
		s.remember(withToken, private("one"), nil, nil, nil)
		return false
	})
	if got := s.answer(0); got.Listing != nil {
		t.Errorf("got %+v", got)
	}
}

func TestPartOfASiteCannotDeclareAnOutage(t *testing.T) {
	for name, c := range map[string]struct{ minority, behindGateway, standsIn bool }{
		"a minority":                      {minority: true},
		"those whose gateway is away":     {behindGateway: true},
		"a majority that has had its hub": {standsIn: true},
	} {
		s := newSite()
		s.ask(withToken, 0)
		if c.behindGateway {
			s.network(withToken, nil, []int{3}, failing(down), down)
			s.hub.Silent(wiretest.Addr(3))
			s.Withdraw(wiretest.Addr(0), withToken)
			s.passUntil(2*time.Minute, func() bool { return false })
			s.ask(withToken, 0)
		}
		s.minority, s.away = c.minority, 1
		if got := s.network(withToken, private("one"), nil, nil, down); (got.Listing != nil) != c.standsIn {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestAMemberWithAnotherHubHidesNoOutage(t *testing.T) {
	s := newSite()
	s.use("hub", "hub", "hub", "other")
	s.ask(withToken, 0)
	wantCommit(t, s.network(withToken, private("one"), []int{3}, failing(down), down), "one", true)
}

func TestAHubThatFailsOneTokenIsNotFailing(t *testing.T) {
	s := newSite()
	s.use("hub")
	s.ask(withToken, 0)
	hub := func(order *wire.Lookup) *wire.Answer {
		if order.ForOthers {
			return failing(errcode.New(errcode.RepoNotFound, "no"))(order)
		}
		return failing(down)(order)
	}
	if got := s.network(withToken, private("one"), []int{0}, hub, nil); got.Listing != nil {
		t.Errorf("got %+v", got)
	}
}

func TestALateAnswerToNoTokenIsNotTheAnswerToOne(t *testing.T) {
	s, member := newSite(), wiretest.Addr(1)
	s.use("hub", "hub")
	s.ask(withToken, 0)
	s.passUntil(3*time.Second, func() bool { return false })
	opinion := wiretest.Take[wire.Lookup](s.links[member])[0]
	s.Withdraw(wiretest.Addr(0), withToken)
	s.ask(withToken, 1)
	refusal := &wire.Answer{Question: withToken, Stamp: opinion.Stamp, Problem: errcode.New(errcode.RepoNotFound, "no")}
	if s.Broker.Answered(s.now, member, refusal); s.answer(1).Problem != nil {
		t.Error("the token was refused, and the hub had not seen it")
	}
}

func TestAPrivateListingDoesNotRefreshAPublicOne(t *testing.T) {
	s, closed := newSite(), private("one")
	s.use("hub", "hub", "hub", "hub")
	closed.Taken = time.Unix(2, 0)
	s.ask(withToken, 1)
	s.origin(withToken, closed, nil)
	s.ask(branch, 0)
	if got := s.network(branch, commit("one", 1), []int{0, 1, 2, 3}, failing(down), nil); got.Listing != nil {
		t.Errorf("a caller with no token got %+v", got)
	}
}

func TestAHealthyAskerGetsItsTurnBeforeMemoryAnswers(t *testing.T) {
	s, lost := newSite(), wiretest.Addr(1)
	s.ask(branch, 1)
	s.passUntil(5*time.Second, func() bool {
		if len(wiretest.Take[wire.Lookup](s.links[lost])) > 0 {
			s.Answered(s.now, lost, &wire.Answer{Question: branch, Problem: down})
		}
		return false
	})
	s.ask(branch, 0) // A search of memory is under way.
	old := commit("old", 1)
	if s.remember(branch, old, old, old, old); s.recalls == 0 || s.answer(0).Listing != nil {
		t.Errorf("after %d searches, memory has answered a machine that had not tried the hub", s.recalls)
	}
}

func TestAURLThatIsAskedAgainWithItsGraceDoesNotWaitTwice(t *testing.T) {
	saved := &source.Listing{URL: "https://example.com/w.bin?key=1", Private: true, Taken: time.Unix(1, 0)}
	shared := wire.Question{Target: saved.Target()}
	for name, c := range map[string]struct {
		grace, later time.Duration
		member       int
		standsIn     bool
	}{
		"at once":           {grace: 2 * time.Hour, standsIn: true},
		"past its grace":    {grace: time.Minute},
		"much later":        {grace: 2 * time.Hour, later: 10 * time.Second},
		"by another member": {grace: 2 * time.Hour, member: 1},
	} {
		s, own := newSite(), shared
		own.Grace = c.grace
		s.ask(shared, 0)
		s.origin(shared, nil, down)
		s.passUntil(time.Minute, func() bool { return s.recalls > 0 })
		s.remember(shared, saved, nil, nil, nil)
		s.Withdraw(wiretest.Addr(0), shared)
		s.now = s.now.Add(c.later)
		s.ask(own, c.member)
		s.remember(own, saved, nil, nil, nil)
		if got := s.answer(c.member); (got.Listing != nil) != c.standsIn {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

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

const storeAddress = "https://store.example/bucket"

func inStore(address string) *source.Listing {
	return &source.Listing{URL: "s3://bucket/p", Realm: source.RealmOf(address), Private: true}
}

// storeSite has many members, of which only the first few have saved listings.
func storeSite() *site {
	s := newSite()
	for n := range 20 {
		s.links[wiretest.Addr(n)] = new(wiretest.Link)
		s.UsesHub(wiretest.Addr(n), "hub", "hub")
	}
	return s
}

// letIn has a store give a member a listing, for a key of its own.
func (s *site) letIn(member int, address string) {
	q := wire.Question{Target: inStore(address).Target(), Credential: [16]byte{2, byte(member)}}
	s.ask(q, member)
	s.links[wiretest.Addr(member)].Sent = nil
	s.Answered(s.now, wiretest.Addr(member), &wire.Answer{Question: q, Listing: inStore(address)})
}

// remembersStore reports whether member 0, whose lookups fail, is answered from memory. The probes of those in routed end with
// a kind of problem, and the others are not answered.
func (s *site) remembersStore(kind errcode.Kind, routed ...int) bool {
	saved := inStore(storeAddress)
	q := wire.Question{Target: saved.Target(), Credential: [16]byte{1}, Realm: saved.Realm, Grace: source.DefaultAccessGrace}
	s.ask(q, 0)
	return s.passUntil(time.Minute, func() bool {
		s.remember(q, saved, saved, saved, saved)
		for n := range len(s.links) {
			for _, order := range wiretest.Take[wire.Lookup](s.links[wiretest.Addr(n)]) {
				answer := &wire.Answer{Question: q, Problem: down, Stamp: order.Stamp}
				if !order.ForOthers {
					answer.Store = new(storeAddress)
				} else if s.probes++; slices.Contains(routed, n) {
					answer.Problem = errcode.New(kind, "the store's answer")
				}
				s.Broker.Answered(s.now, wiretest.Addr(n), answer)
			}
		}
		return s.answer(0).Listing != nil
	})
}

func TestAMinorityMayNotCallAStoreDown(t *testing.T) {
	if !storeSite().remembersStore(errcode.Denied) {
		t.Error("memory does not stand in for a store that answers nobody")
	}
	for _, routed := range [][]int{nil, {0}} {
		s := storeSite()
		if s.minority = true; s.remembersStore(errcode.Throttled, routed...) {
			t.Errorf("a minority uses memory if the store tells %v that it is failing", routed)
		}
	}
}

func TestThoseWhomAStoreHasLetInAreAskedWhetherItAnswers(t *testing.T) {
	s := storeSite()
	s.letIn(19, storeAddress)
	s.letIn(5, "https://other.example/bucket")
	s.letIn(6, "https://other.example/bucket")
	if s.remembersStore(errcode.Denied, 19) {
		t.Error("memory stands in for a store that answers its one user")
	}
	if s.probes > 30 { // That is five in each round.
		t.Errorf("%d probes were needed to find that user", s.probes)
	}
}

func TestAStoreThatAnswersOnlyAMachineThatHasNotUsedItIsNotFailing(t *testing.T) {
	if storeSite().remembersStore(errcode.Denied, 19) {
		t.Error("memory stands in for a store that would answer one member")
	}
}

func TestOnlyAFewProbeAStoreThatSaysThatItIsFailing(t *testing.T) {
	s := storeSite()
	if !s.remembersStore(errcode.Throttled, 0) || len(s.stamps) > 5 {
		t.Errorf("memory was not used, or %d members were asked", len(s.stamps))
	}
}

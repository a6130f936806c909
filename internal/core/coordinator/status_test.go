package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func (o *testSite) state(link wire.Link, news wire.MemberStatus) {
	o.Receive(o.now, link, &wire.Report{Status: news})
	o.Flush(o.now)
}

func goal(goal uint64) wire.MemberStatus {
	return wire.MemberStatus{Orders: &wire.OrderStatus{States: map[uint64]wire.OrderState{1: {Goal: goal}}}}
}

func TestAKeeperCountsOnlyWhileItIsPresent(t *testing.T) {
	o := newSite(5)
	keeper := o.members[4]
	want := func(when string, keepers int, changed bool) {
		t.Helper()
		if got := o.Keepers(); len(got) != keepers || o.TakeKeepersChanged() != changed {
			t.Fatalf("%s, the keepers are %+v, and that they have changed is not %t", when, got, changed)
		}
	}
	o.state(keeper.Link, wire.MemberStatus{Copies: &wire.CopyStatus{Copies: []wire.Copy{{Key: 1, State: wire.CopyWhole}}}})
	want("at first", 1, true)
	o.state(keeper.Link, goal(1))
	o.pass(time.Minute)
	want("after reports that say nothing of its copies", 1, false)
	keeper.silent = true
	o.pass(2 * time.Second)
	want("while it is silent", 0, true)
	keeper.silent = false
	o.pass(time.Second)
	want("once it is heard again", 1, true)
	o.election.Closed(o.now, keeper.Link, wire.Broken)
	o.Flush(o.now)
	want("once it has hung up", 0, true)
}

func TestAStatusEndsWithItsSession(t *testing.T) {
	o := newSite(3)
	old, addr := o.members[2].Link, o.members[2].Peer()
	want := func(when string, goal uint64) {
		t.Helper()
		members := o.Members()
		got, _ := members[slices.IndexFunc(members, func(m wire.Member) bool { return m.Addr == addr })].Status.Order(1)
		if got.Goal != goal {
			t.Fatalf("%s, its goal is %d", when, got.Goal)
		}
	}
	o.state(old, goal(1))
	want("at first", 1)
	next := wiretest.NewLink(addr, "a", wire.ForSite)
	o.election.Receive(o.now, next, &wire.Join{Member: addr})
	o.state(next, wire.MemberStatus{})
	want("after a restarted daemon's first report", 0)
	o.state(next, goal(2))
	o.state(old, goal(1))
	want("after a late report on its old session", 2)
}

package core_test

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAMemberForwardsAnotherSitesPolls(t *testing.T) {
	member, coordinator, boss := newPausable(), newPausable(), wiretest.Addr(2)
	larger := &wire.CoordinatorInfo{Coordinator: boss, Members: 9, Eligible: true}
	member.run(200 * time.Millisecond)
	member.Receive(wiretest.NewLink(boss, "a", wire.ForSite), larger)
	member.Receive(member.host.To(boss), larger)
	member.Receive(member.host.To(boss), &wire.Heartbeat{})

	caller := wiretest.NewLink(wiretest.Addr(9), "b", wire.ForRemote)
	member.Receive(caller, &wire.Forward{})
	member.Receive(caller, &wire.Poll{})
	onward, farEnd := member.host.To(boss), wiretest.NewLink(wiretest.Addr(1), "a", wire.ForRemote)
	forwards, polls := wiretest.Take[wire.Forward](onward), wiretest.Take[wire.Poll](onward)
	if len(forwards) != 1 || *forwards[0] != (wire.Forward{Site: "b", From: caller.Peer()}) || len(polls) != 1 {
		t.Fatalf("the coordinator was sent %v and %v", forwards, polls)
	}
	coordinator.Receive(farEnd, forwards[0])
	coordinator.Receive(farEnd, polls[0])
	for _, status := range wiretest.Take[wire.SiteStatus](farEnd) {
		member.Receive(onward, status)
	}
	if len(wiretest.Take[wire.SiteStatus](caller)) != 1 || caller.Closed {
		t.Error("the caller got no answer")
	}
	if member.Closed(onward, wire.Broken); !caller.Closed {
		t.Error("half of the link is left open")
	}
}

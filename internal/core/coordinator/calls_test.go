package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// A member does not repeat a call within its session, so a call that got no reply would wait out its deadline.
func TestACallThatCannotBeAnsweredYetIsPostponed(t *testing.T) {
	o := joinedSite(3)
	member, stranger := o.members[1].Link, wiretest.NewLink(wiretest.Addr(99), "a", wire.ForSite)
	for name, c := range map[string]struct {
		from *wiretest.Link
		call *wire.Call
	}{
		"a checkpoint before a majority knows":  {member, wiretest.Call(&wire.Checkpoint{Keeps: true, Saved: true})},
		"a search before the members report":    {member, wiretest.Call(&wire.FindHolders{Key: key})},
		"a crossing from an unknown site":       {member, wiretest.Call(&wire.Crossing{Key: key, Site: "b"})},
		"a call from a link that is no session": {stranger, wiretest.Call(&wire.Draw{})},
	} {
		o.Receive(o.now, c.from, c.call)
		if replies := wiretest.Take[wire.Reply](c.from); len(replies) != 1 || !replies[0].Again {
			t.Errorf("%s got %+v", name, replies)
		}
	}
}

func TestASearchOfOtherSitesIsAnsweredOnceEvenIfTheyAreSilent(t *testing.T) {
	seed, holders := wiretest.Addr(99), []wire.Addr{wiretest.Addr(98)}
	for _, answers := range []bool{true, false} {
		o := joinedSiteOfFleet(3, map[string][]wire.Addr{"b": {seed}})
		o.pass(5 * time.Second)
		other, reader := o.dialer.To(seed), o.members[1].Link
		o.ReceiveRemote(o.now, other, &wire.SiteStatus{})
		o.Receive(o.now, reader, wiretest.Call(&wire.FindHolders{Key: key, NoOrigin: true}))
		if len(wiretest.Take[wire.FindHolders](other)) != 1 || len(wiretest.Take[wire.Reply](reader)) > 0 {
			t.Fatal("the reader does not wait for the other site")
		}
		var want []wire.Addr
		if answers {
			want = holders
			o.ReceiveRemote(o.now, other, &wire.Holders{Key: key, Addrs: holders})
		}
		o.pass(3 * time.Second)
		if got := wiretest.TakeResults[wire.Holders](reader); len(got) != 1 || !slices.Equal(got[0].Addrs, want) {
			t.Errorf("got %+v, want one answer with %v", got, want)
		}
	}
}

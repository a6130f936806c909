package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestAStarvedMemberIsToldOfEveryStoredCopyInTime(t *testing.T) {
	o := storingSite(20, fingerprints(key))
	asker, starved := o.members[0], wanting
	starved.Starved = true
	o.report(asker, starved)
	o.pass(30 * time.Second)
	var told []wire.Addr
	for _, intro := range wiretest.Take[wire.Introduce](asker.Link) {
		told = slices.Concat(told, intro.Peers, intro.Partners)
	}
	for _, holder := range o.members[1:] {
		if !slices.Contains(told, holder.Peer()) {
			t.Errorf("it was never told of %s", holder.Peer())
		}
	}
}

func TestAnotherSiteIsToldOfOtherSuppliersOnceSomeHaveFailed(t *testing.T) {
	o := storingSite(20, fingerprints(key))
	other := wiretest.NewLink(wiretest.Addr(99), "b", wire.ForRemote)
	var failed []wire.Addr
	for range 10 {
		o.ReceiveRemote(o.now, other, &wire.Poll{Keys: []source.Key{key}, Shunned: failed})
		for _, s := range wiretest.Take[wire.SiteStatus](other)[0].Files[0].Suppliers {
			if !slices.Contains(failed, s.Addr) && s.Held.Unpack(pieces).All() {
				failed = append(failed, s.Addr)
			}
		}
	}
	if len(failed) != 19 {
		t.Errorf("only %d of 19 holders were ever named", len(failed))
	}
}

func TestAllMembersDrawOnOneOriginRate(t *testing.T) {
	o := newSite(3)
	o.Reconfigure(nil, 1000, 0)
	for i, m := range o.members {
		o.Receive(o.now, m.Link, wiretest.Call(&wire.Draw{Bytes: 1000}))
		if wait := wiretest.TakeResults[wire.DrawReply](m.Link)[0].Wait; wait.Round(time.Second) != time.Duration(i)*time.Second {
			t.Errorf("member %d has to wait %s", i, wait)
		}
	}
}

func TestAnotherSiteIsNotToldToWaitForAHungDisk(t *testing.T) {
	o, other := newSite(3), wiretest.NewLink(wiretest.Addr(99), "b", wire.ForRemote)
	for _, stalled := range []bool{false, true} {
		o.Receive(o.now, o.members[1].Link, &wire.Report{Holdings: []wire.Holding{{Key: key, State: wire.Unproven}}, Stalled: stalled})
		o.ReceiveRemote(o.now, other, &wire.Poll{Keys: []source.Key{key}})
		if file := wiretest.Take[wire.SiteStatus](other)[0].Files[0]; file.Proving == stalled || !file.Unsure {
			t.Errorf("stalled %v: %+v", stalled, file)
		}
	}
}

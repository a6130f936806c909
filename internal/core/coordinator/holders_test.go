package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestANewCoordinatorWaitsForAHolderBeforeItNamesNone(t *testing.T) {
	o := joinedSite(3)
	reader, holder := o.members[1], o.members[2]
	find := func() []*wire.Holders {
		o.Receive(o.now, reader.Link, wiretest.Call(&wire.FindHolders{Key: key}))
		return wiretest.TakeResults[wire.Holders](reader.Link)
	}
	holder.silent = true
	o.pass(time.Second / 2)
	if got := find(); len(got) > 0 {
		t.Errorf("before the holder had reported, the answer was %+v", got[0])
	}
	holder.silent = false
	o.report(holder, sealed)
	o.pass(time.Second / 2)
	if got := find(); len(got) != 1 || !slices.Equal(got[0].Addrs, []wire.Addr{holder.Peer()}) {
		t.Errorf("afterwards, the answers were %+v", got)
	}
}

func TestAReaderIsToldOfOtherHoldersOnceSomeHaveFailed(t *testing.T) {
	o := joinedSite(10)
	for _, m := range o.members[1:] {
		o.report(m, sealed)
	}
	o.pass(time.Second / 2)
	var failed []wire.Addr
	for _, want := range []int{4, 4, 1, 4} {
		o.Receive(o.now, o.members[0].Link, wiretest.Call(&wire.FindHolders{Key: key, Failed: failed}))
		got := wiretest.TakeResults[wire.Holders](o.members[0].Link)[0].Addrs
		if len(got) != want {
			t.Fatalf("after %v had failed, it was given %v", failed, got)
		}
		failed = append(failed, got...)
	}
}

func TestAnotherSiteIsToldOfAnotherDoubtedCopyOnceOneHasFailed(t *testing.T) {
	o, other := joinedSite(3), wiretest.NewLink(wiretest.Addr(99), "b", wire.ForRemote)
	for _, m := range o.members[1:] {
		o.report(m, wire.Holding{Key: key, State: wire.Doubted})
	}
	named := func(failed ...wire.Addr) wire.Addr {
		o.ReceiveRemote(o.now, other, &wire.Poll{Keys: []source.Key{key}, Shunned: failed})
		return wiretest.Take[wire.SiteStatus](other)[0].Files[0].Doubted
	}
	if first := named(); !first.IsValid() || named(first) == first || !named(first).IsValid() {
		t.Errorf("after %v had failed, it was given %v", first, named(first))
	}
}

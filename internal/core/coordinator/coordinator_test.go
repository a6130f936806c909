package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestADiskIsCheckedBeforeTheOriginIsAsked(t *testing.T) {
	o := newSite(3)
	restarted, wanter := o.members[1], o.members[2]
	o.report(restarted, wire.Holding{Key: key, State: wire.Unproven})
	if o.pass(time.Second); len(wiretest.Take[wire.Prove](restarted.Link)) > 0 {
		t.Error("a file that nobody wants was hashed")
	}
	o.report(wanter, wanting)
	o.pass(time.Second)
	if asked := len(wiretest.Take[wire.Prove](restarted.Link)); asked != 1 || len(wanter.leases) > 0 {
		t.Errorf("it was asked %d times, and %d leases did not wait for it", asked, len(wanter.leases))
	}
	o.report(restarted, wire.Holding{Key: key, State: wire.Gone})
	if o.pass(time.Second); len(wanter.leases) == 0 {
		t.Error("the disk had nothing, and still the origin is not asked")
	}
}

func TestAFileHasOneKeeperWhoIsPresent(t *testing.T) {
	o := newSite(5)
	holders := o.members[1:]
	keepers := func() (found []*member) {
		for _, m := range holders {
			o.Receive(o.now, m.Link, wiretest.Call(&wire.Surplus{Keys: []source.Key{key}}))
			if keep := wiretest.TakeResults[wire.Keep](m.Link); !m.silent && len(keep[0].Keys) > 0 {
				found = append(found, m)
			}
		}
		return found
	}
	for _, m := range holders {
		o.report(m, sealed)
	}
	first := keepers()
	if len(first) != 1 {
		t.Fatalf("%d keepers", len(first))
	}
	first[0].silent = true
	if o.pass(2 * time.Second); len(keepers()) != 1 {
		t.Error("nobody stands in for a silent keeper")
	}
}

func TestTwoIdentifiersForOneURLEndItsPulls(t *testing.T) {
	o, h := newSite(3), wanting
	h.Key.Kind, h.State, h.ID = source.URL, wire.Sealed, manifest.Hash{1}
	o.report(o.members[1], h)
	if told := wiretest.Take[wire.Notice](o.members[1].Link); len(told) != 1 || told[0].Agreed != h.ID {
		t.Errorf("the first to seal was told %+v", told)
	}
	h.ID = manifest.Hash{2}
	o.report(o.members[2], h)
	for _, m := range o.members[1:] {
		if told := wiretest.Take[wire.Notice](m.Link); len(told) != 1 || told[0].Problem == nil || told[0].Problem.Kind != errcode.Corrupt {
			t.Errorf("%s was told %+v", m.Peer(), told)
		}
	}
	if o.pass(tick); len(o.Roster().Warnings) != 1 {
		t.Errorf("the warnings are %q", o.Roster().Warnings)
	}
}

func TestACopyOfAURLIsComparedWhileItIsHashedAgain(t *testing.T) {
	o, h := newSite(3), wanting
	h.Key.Kind, h.State, h.ID = source.URL, wire.Sealed, manifest.Hash{1}
	o.report(o.members[1], h)
	o.report(o.members[1], wire.Holding{Key: h.Key, State: wire.Partial})
	h.ID = manifest.Hash{2}
	o.report(o.members[2], h)
	if told := wiretest.Take[wire.Notice](o.members[2].Link); len(told) != 1 || told[0].Problem == nil {
		t.Errorf("the second to seal was told %+v", told)
	}
}

func TestASiteStatusNamesSuppliersAndSuccessors(t *testing.T) {
	o := newSite(5)
	holder, remote := o.members[4], wiretest.NewLink(wiretest.Addr(99), "b", wire.ForRemote)
	o.report(holder, sealed)
	o.ReceiveRemote(o.now, remote, &wire.Poll{Keys: []source.Key{key, key, wiretest.Key(2, 1)}})
	b := wiretest.Take[wire.SiteStatus](remote)[0]
	if len(b.Files) != 1 || len(b.Files[0].Suppliers) != 1 || b.Files[0].Suppliers[0].Addr != holder.Peer() {
		t.Errorf("the files are %+v, want one that %s supplies", b.Files, holder.Peer())
	}
	if want := []wire.Addr{o.members[1].Peer(), o.members[2].Peer(), o.members[3].Peer()}; !slices.Equal(b.Successors, want) {
		t.Errorf("the successors are %v, want %v", b.Successors, want)
	}
}

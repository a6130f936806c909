package coordinator_test

import (
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestANewCoordinatorWaitsForAHolderBeforeItNamesNone(t *testing.T) {
	o := joinedSite(3)
	reader, holder := o.members[1], o.members[2]
	find := func() []*wire.Holders {
		o.Receive(o.now, reader.Link, &wire.FindHolders{Key: key})
		return wiretest.Take[wire.Holders](reader.Link)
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

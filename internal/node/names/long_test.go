package names

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

func (e *wireEnd) Progress() int64 { return e.arrived.Load() }

func (e *wireEnd) InSession() bool { return e.at.tunnelled || e.other != nil && e.other.at.tunnelled }

func (e *wireEnd) Delivery() wire.Delivery {
	if e.other == nil {
		return wire.Delivery{}
	}
	return wire.Delivery{Acknowledged: e.other.arrived.Load()}
}

// deliver has a message arrive, unless it is long and the link ends first. The caller holds the fleet's mu.
func (e *wireEnd) deliver(m wire.Message) {
	var long, listed bool
	switch m := bodyOf(m).(type) {
	case *wire.SearchReply:
		long = len(m.Files) > 0
	case *wire.SyncReply:
		long = len(m.State.Records) > 0
	case *wire.NameSync:
		long = len(m.State.Records) > 0
	case *wire.KeepCopy:
		listed = m.Files != nil
	case *wire.PartCall:
		listed = m.Files != nil
	case *wire.PartReply:
		listed = m.Whole != nil
	}
	var takes time.Duration
	if long && e.Site() != e.at.config.Site {
		takes = e.at.longMessage
	} else if listed {
		takes = e.at.longList
	}
	e.post(func() {
		for ; takes > 0; takes -= retryPatience {
			if !pause(e.service.ctx, retryPatience, nil) || get(e.at, &e.ended) {
				return
			}
			if !e.InSession() {
				e.arrived.Add(2 * wire.SmallMessage)
			}
		}
		e.service.calls.Received(e, m)
	})
}

func TestATableAndAListThatTakeLongerThanACallStillReachAnotherSite(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, here, there []*machine, _ *moodyDisk) {
		for _, m := range f.machines {
			set(m, &m.longMessage, 30*time.Second)
		}
		f.mustPublish(here[0], "v2")
		time.Sleep(2 * time.Minute)
		ctx, cancel := context.WithTimeout(f.t.Context(), 2*time.Minute)
		defer cancel()
		if _, err := there[1].Resolve(ctx, tagOf("v2"), ignore); err != nil {
			f.t.Error(err)
		}
	})
}

func TestAListThatTakesLongerThanACallStillReachesItsKeeper(t *testing.T) {
	t.Parallel()
	for _, takes := range []time.Duration{3 * callTimeout, 2 * proposalLife} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 3)
			site[2].config.Rack, site[2].longList = "apart", takes
			f.boot(site...)
			ctx, cancel := context.WithTimeout(t.Context(), takes+stallTime)
			defer cancel()
			if _, err := site[1].Publish(ctx, target, release.ID, files, ignore); err != nil {
				t.Errorf("with a list that takes %v, it ends with %v", takes, err)
			}
		})
	}
}

// manyShards returns a list that is long for a message.
func manyShards(prefix string, size int64) (many []source.Entry) {
	for i := range 512 {
		many = append(many, shard(fmt.Sprintf("%s%04d", prefix, i), prefix[0]))
		many[i].Key.Size = size
	}
	return many
}

func TestTwoKeepersEachGetAListThatOutlastsAProposal(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t)
		site := f.addSite("here", 3)
		site[2].config.Spot, site[0].longList, site[1].longList = true, 2*proposalLife, 2*proposalLife
		f.boot(site...)
		ctx, cancel := context.WithTimeout(t.Context(), 20*proposalLife)
		defer cancel()
		many := manyShards("a", 1)
		id, _ := source.Listing{Files: many}.ReleaseID()
		if _, err := site[2].Publish(ctx, target, id, many, ignore); err != nil {
			t.Error(err)
		}
	})
}

func TestAMachineGetsALongListOnceForAllItsShares(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const parts = 8
		f := newFleet(t)
		site := f.addSite("here", 3)
		site[2].config.Spot, site[0].longList, site[1].longList = true, proposalLife+beatPause, proposalLife+beatPause
		var lists atomic.Int64
		site[2].onKeep = func(request wire.KeepCopy) {
			if request.Files != nil {
				lists.Add(1)
			}
		}
		f.boot(site...)
		var whole []source.Entry
		var ranks []*rank
		for i := range parts {
			own := manyShards(string(rune('a'+i)), 1<<20)
			whole, ranks = append(whole, own...), append(ranks, f.startPart(site[2], i+1, parts, own...))
		}
		for _, r := range ranks {
			r.wantWhole(whole...)
		}
		if lists.Load() > 2*longListsAtOnce {
			t.Errorf("two machines were sent %d lists", lists.Load())
		}
	})
}

func TestAWholeThatTakesLongerThanACallStillReachesTheFirstPart(t *testing.T) {
	t.Parallel()
	for _, tunnelled := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			f := newFleet(t)
			site := f.addSite("here", 3)
			site[2].config.Rack, site[2].longList, site[2].tunnelled = "apart", 2*partLife, tunnelled
			f.boot(site...)
			var many []source.Entry // So the whole is long for its keeper too.
			for i := range 512 {
				many = append(many, shard(fmt.Sprintf("b%04d", i), 'b'))
			}
			whole := append([]source.Entry{shard("a", 'a')}, many...)
			second := f.startPart(site[1], 2, 2, many...)
			f.startPart(site[2], 1, 2, whole[0]).wantWhole(whole...)
			second.wantWhole(whole...)
			id, _ := source.Listing{Files: whole}.ReleaseID()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := site[0].Publish(ctx, tagOf("v3"), id, whole, ignore); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestAWholeThatTakesLongerThanACallStillReachesAnotherSite(t *testing.T) {
	t.Parallel()
	onTwoSites(t, func(f *fleet, _, there []*machine, _ *moodyDisk) {
		set(there[0], &there[0].longList, 2*callTimeout)
		f.startPart(there[0], 2, 2, shard("b", 'b'))
		first := f.startPart(there[1], 1, 2, shard("a", 'a'))
		defer time.AfterFunc(time.Minute, first.stop).Stop()
		if <-first.done; first.err != nil {
			t.Error(first.err)
		}
	})
}

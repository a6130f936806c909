package core_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// pausable is a member whose process a test can let run, or pause.
type pausable struct {
	*core.Node
	host *strictHost
	now  time.Time
}

func newPausable(seeds ...wire.Addr) *pausable {
	p := &pausable{host: &strictHost{files: map[source.Key]*file{}}, now: time.Unix(1e9, 0)}
	site := membership.Config{Self: wiretest.Addr(0), Name: "a", Seeds: seeds, DeadAfter: time.Minute, SplitWait: time.Minute}
	p.Node = core.New(p.now, core.Config{Site: site, Rand: rand.New(rand.NewPCG(1, 1))}, p.host)
	p.host.node = p.Node
	return p
}

// run wakes the member whenever it asks to be, for a while.
func (p *pausable) run(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); {
		for _, result := range p.host.pending {
			result()
		}
		p.host.pending = nil
		p.now = p.Flush()
		p.Wake(p.now)
	}
}

func (p *pausable) pause(d time.Duration) {
	p.now = p.now.Add(d)
	p.Wake(p.now)
}

func TestOurOwnPauseIsNotHeldAgainstANeighbour(t *testing.T) {
	p, key := newPausable(), wiretest.Key(1, 4)
	p.Want(key, wire.Want{Release: 1})
	p.run(time.Second)
	link := wiretest.NewLink(wiretest.Addr(1), "a", wire.ForPieces)
	p.Receive(link, &wire.Bitfield{Key: key, Held: wire.Pack(wiretest.Run(key, 0, 4)), Sealed: true})
	p.run(time.Millisecond)
	if len(wiretest.Take[wire.Request](link)) == 0 {
		t.Fatal("the neighbour was asked for nothing")
	}
	p.pause(time.Hour)
	p.run(200 * time.Millisecond)
	if link.Closed {
		t.Fatal("the neighbour was dropped for our own pause")
	}
	p.run(2 * time.Minute)
	if !link.Closed {
		t.Error("the neighbour was never dropped for its own silence")
	}
}

func TestOurOwnPauseDoesNotCountAsStarving(t *testing.T) {
	coordinator, key := wiretest.Addr(1), wiretest.Key(1, 4)
	p := newPausable(coordinator)
	session := p.host.To(coordinator)
	p.Receive(session, &wire.CoordinatorInfo{Coordinator: coordinator})
	p.Receive(session, &wire.Heartbeat{Interval: time.Second})
	p.Want(key, wire.Want{Release: 1})
	p.run(100 * time.Millisecond)
	link := wiretest.NewLink(wiretest.Addr(2), "a", wire.ForPieces)
	p.Receive(link, &wire.Bitfield{Key: key, Held: wire.Pack(wiretest.Run(key, 0, 4)), Sealed: true})
	p.run(time.Millisecond)
	starves := func(d time.Duration) (starved bool) {
		wiretest.Take[wire.Report](session)
		for range d / (100 * time.Millisecond) {
			p.Receive(session, &wire.Heartbeat{Interval: time.Second})
			p.run(100 * time.Millisecond)
		}
		for _, report := range wiretest.Take[wire.Report](session) {
			starved = starved || slices.ContainsFunc(report.Holdings, func(h wire.Holding) bool { return h.Starved })
		}
		return starved
	}
	p.pause(30 * time.Second)
	if starves(200 * time.Millisecond) {
		t.Error("it asks for another neighbour after its own pause")
	}
	if !starves(30 * time.Second) {
		t.Error("it never asks, though the neighbour sends nothing")
	}
}

func TestAPausedCoordinatorHoldsItsOwnSilenceAgainstNobody(t *testing.T) {
	p := newPausable()
	session := wiretest.NewLink(wiretest.Addr(1), "a", wire.ForSite)
	p.Receive(session, &wire.Join{Member: wiretest.Addr(1)})
	p.Receive(session, &wire.Report{})
	p.pause(time.Hour)
	p.run(200 * time.Millisecond)
	if session.Closed {
		t.Error("the member was declared dead")
	}
}

func TestAPauseDoesNotPutOffTheNextReport(t *testing.T) {
	coordinator := wiretest.Addr(1)
	p := newPausable(coordinator)
	session := p.host.To(coordinator)
	p.Receive(session, &wire.CoordinatorInfo{Coordinator: coordinator})
	p.Receive(session, &wire.Heartbeat{Interval: time.Second})
	p.Want(wiretest.Key(1, 4), wire.Want{Release: 1})
	p.run(100 * time.Millisecond)
	wiretest.Take[wire.Report](session)
	p.pause(2 * time.Second)
	if next := p.Flush(); !next.After(p.now) {
		t.Errorf("it asks to be woken %s in the past", p.now.Sub(next))
	}
	if len(wiretest.Take[wire.Report](session)) == 0 {
		t.Error("no report was sent on waking")
	}
}

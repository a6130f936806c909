package courier_test

import (
	"bytes"
	"context"
	"fmt"
	"reflect"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/courier"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// fault is what is wrong with a node's links, other than its session.
type fault int

const (
	healthy fault = iota
	silent
	lying
)

// site is some couriers, of which the first is the coordinator's.
type site struct {
	nodes []*node

	mu sync.Mutex // guards the nodes' records
}

type node struct {
	*courier.Courier
	site  *site
	addr  wire.Addr
	fault fault

	delivered []wire.Message
	// supplied counts the bytes of its parts, and longest is the weight of the heaviest message that it sent on a session.
	supplied, longest int
	hungUp            bool // a session
}

type link struct {
	wire.Link
	from, to *node
	purpose  wire.Purpose
	back     *link
}

func connect(from, to *node, purpose wire.Purpose) *link {
	l := &link{from: from, to: to, purpose: purpose}
	l.back = &link{from: to, to: from, purpose: purpose, back: l}
	return l
}

func (l *link) Peer() wire.Addr       { return l.to.addr }
func (l *link) Site() string          { return "a" }
func (l *link) Purpose() wire.Purpose { return l.purpose }

func (l *link) Close() {
	l.from.site.mu.Lock()
	defer l.from.site.mu.Unlock()
	l.from.hungUp = l.from.hungUp || l.purpose == wire.ForSite
}

func (l *link) Send(m wire.Message) {
	part, isPart := m.(*wire.Part)
	if l.purpose == wire.ForParcels && l.to.fault == silent {
		return
	}
	if isPart && l.from.fault == lying {
		m = &wire.Part{Digest: part.Digest, Bytes: bytes.ReplaceAll(part.Bytes, []byte("shard"), []byte("wrong"))}
	}
	l.from.site.mu.Lock()
	if isPart {
		l.from.supplied += len(part.Bytes)
	}
	if l.purpose == wire.ForSite {
		l.from.longest = max(l.from.longest, wire.Weight(m))
	}
	l.from.site.mu.Unlock()
	if !l.to.Received(l.back, m) {
		l.to.deliver(l.back, m)
	}
}

func (n *node) Dial(peer wire.Addr, _ string, purpose wire.Purpose) wire.Link {
	return connect(n, n.site.nodes[slices.IndexFunc(n.site.nodes, func(other *node) bool { return other.addr == peer })], purpose)
}

func (n *node) deliver(_ wire.Link, m wire.Message) {
	n.site.mu.Lock()
	defer n.site.mu.Unlock()
	n.delivered = append(n.delivered, m)
}

// run starts a site, acts, and returns the nodes once they have had a minute and stopped.
func run(t *testing.T, size int, faults map[int]fault, act func(nodes []*node)) []*node {
	t.Helper()
	s := &site{}
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithTimeout(t.Context(), time.Minute)
		defer stop()
		var running sync.WaitGroup
		for i := range size {
			n := &node{site: s, addr: wiretest.Addr(i), fault: faults[i]}
			n.Courier = courier.New(ctx, courier.Config{Self: n.addr, Site: "a", Post: func(f func()) { f() }, Deliver: n.deliver})
			n.Start(n)
			running.Go(n.Wait)
			s.nodes = append(s.nodes, n)
		}
		act(s.nodes)
		running.Wait()
	})
	return s.nodes
}

func listing(files int) *source.Listing {
	l := &source.Listing{Repo: "org/many", Commit: "c0ffee", Info: []byte("{}")}
	for i := range files {
		key := source.Key{Kind: source.SHA256, Digest: manifest.Hash{1, byte(i), byte(i >> 8)}, Size: 512}
		l.Files = append(l.Files, source.Entry{Path: fmt.Sprintf("shard-%01000d", i), Key: key})
	}
	return l
}

func TestEveryMemberGetsTheListing(t *testing.T) {
	for name, faults := range map[string]map[int]fault{
		"in health":                        nil,
		"below a silent member":            {1: silent, 5: silent},
		"below one that changes the bytes": {1: lying},
		"with no way to dial the sender":   {0: silent},
	} {
		t.Run(name, func(t *testing.T) {
			answer := &wire.Answer{Listing: listing(600), Stamp: 7}
			nodes := run(t, 24, faults, func(nodes []*node) {
				for _, n := range nodes {
					nodes[0].Send(connect(nodes[0], n, wire.ForSite), answer)
					synctest.Wait()
				}
			})
			total := 0
			for i, n := range nodes {
				total += n.supplied
				if len(n.delivered) != 1 || !reflect.DeepEqual(n.delivered[0], answer) {
					t.Errorf("node %d got %d messages, and not the answer alone", i, len(n.delivered))
				}
			}
			if sender := nodes[0]; sender.longest > wire.SmallMessage || faults == nil && sender.supplied > total/5 {
				t.Errorf("the coordinator supplied %d bytes of %d, and put %d at once on a session", sender.supplied, total, sender.longest)
			}
		})
	}
}

func TestEqualMemoriesAreFetchedOnce(t *testing.T) {
	nodes := run(t, 6, nil, func(nodes []*node) {
		for _, n := range nodes[1:] {
			n.Send(connect(n, nodes[0], wire.ForSite), &wire.Memory{Listing: listing(100)})
		}
	})
	suppliers := slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return n.supplied == 0 })
	if len(nodes[0].delivered) != 5 || len(suppliers) != 1 {
		t.Errorf("%d memories came, from %d suppliers", len(nodes[0].delivered), len(suppliers))
	}
}

func TestAShortListingGoesAsItIs(t *testing.T) {
	answer := &wire.Answer{Listing: listing(10)}
	nodes := run(t, 2, nil, func(nodes []*node) { nodes[0].Send(connect(nodes[0], nodes[1], wire.ForSite), answer) })
	if !slices.Equal(nodes[1].delivered, []wire.Message{answer}) {
		t.Errorf("got %v", nodes[1].delivered)
	}
}

func TestAParcelThatNobodySuppliesEndsTheSession(t *testing.T) {
	nodes := run(t, 2, nil, func(nodes []*node) {
		parcel := wire.Wrap(&wire.Answer{Listing: listing(100)})
		parcel.Size, parcel.Holders = 1000, []wire.Addr{nodes[0].addr}
		connect(nodes[0], nodes[1], wire.ForSite).Send(parcel)
	})
	if n := nodes[1]; !n.hungUp || len(n.delivered) > 0 {
		t.Errorf("hung up: %v; delivered: %v", n.hungUp, n.delivered)
	}
}

func TestAParcelOfAnEndedSessionHoldsUpNoLaterOne(t *testing.T) {
	answer := &wire.Answer{Listing: listing(100)}
	nodes := run(t, 3, map[int]fault{0: silent}, func(nodes []*node) {
		lost := connect(nodes[0], nodes[2], wire.ForSite)
		nodes[0].Send(lost, answer)
		synctest.Wait()
		nodes[2].Ended(lost.back)
		nodes[1].Send(connect(nodes[1], nodes[2], wire.ForSite), answer)
		if synctest.Wait(); len(nodes[2].delivered) != 1 {
			t.Error("the next coordinator's answer has to wait")
		}
	})
	if n := nodes[2]; n.hungUp || len(n.delivered) != 1 {
		t.Errorf("hung up: %v; delivered %d", n.hungUp, len(n.delivered))
	}
}

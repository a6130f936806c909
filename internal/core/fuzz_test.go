package core_test

import (
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/core/swarm"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// FuzzReceive gives a member, as coordinator or follower, any message that the
// decoder lets through, on any link, between inputs from its own host. It must not
// panic, misuse its host, or send what a peer would find garbled.
//
// The script steers each choice, and the seed takes over when the script runs out.
func FuzzReceive(f *testing.F) {
	for seed := range uint64(100) {
		f.Add(seed, []byte(nil))
	}
	f.Fuzz(func(_ *testing.T, seed uint64, script []byte) {
		a := newAdversary(seed, script)
		for range 400 {
			a.step()
		}
		a.host.node.Leave()
	})
}

// Values come from small pools, so that messages speak of the same things.
var (
	self  = wiretest.Addr(1)
	addrs = []wire.Addr{self, wiretest.Addr(2), wiretest.Addr(3), wiretest.Addr(4), {}}
	keys  = []source.Key{
		wiretest.Key(1, 3), wiretest.Key(1, 3), wiretest.Key(2, 70), wiretest.Key(3, 0),
		{Kind: source.URL, Size: 1},
		{Kind: source.GitBlob, Size: 20 << 30},
		{},
	}
	questions = []wire.Question{
		{}, {Target: source.Target{Repo: "a/b"}}, {Target: source.Target{URL: "u"}}, {Target: source.Target{ID: manifest.Hash{1}}},
	}
	kinds   = []errcode.Kind{errcode.Unavailable, errcode.Throttled, errcode.Unranged, errcode.Denied, errcode.Changed, errcode.FileNotFound}
	numbers = []int64{0, 0, 0, 1, 1, 1, 2, 2, 3, 4, 69, 1 << 20, 1e9, -1, math.MaxInt64, math.MinInt64}
	sites   = []string{"a", "a", "a", "b", ""}
)

type adversary struct {
	script []byte
	rand   *rand.Rand
	now    time.Time
	host   *strictHost
	// loops are the member's links to itself, each to its other end.
	loops [][2]*wiretest.Link
	seen  int // how many of the host's links have been looked at
}

func newAdversary(seed uint64, script []byte) *adversary {
	a := &adversary{script: script, rand: rand.New(rand.NewPCG(seed, 0)), now: time.Unix(1e9, 0)}
	a.host = &strictHost{files: map[source.Key]*file{}, wrongDigest: func() bool { return a.choose(2) == 0 }}
	cfg := core.Config{
		Site:    membership.Config{Self: self, Name: "a", DeadAfter: time.Minute, SplitWait: time.Minute, RestartGrace: time.Second},
		Remotes: map[string][]wire.Addr{"b": {addrs[3]}}, HelperCache: 1 << 20, WANRate: int64(a.choose(2)) << 20, Rand: rand.New(rand.NewPCG(seed, 1)),
	}
	if seed%3 == 0 {
		cfg.Site.Seeds = addrs[1:2]
	}
	a.host.node = core.New(a.now, cfg, a.host)
	if cfg.Site.Seeds != nil {
		a.host.node.Receive(a.host.To(addrs[1]), &wire.CoordinatorInfo{Coordinator: addrs[1], Members: 2})
	}
	return a
}

func (a *adversary) choose(n int) int {
	if len(a.script) == 0 {
		return a.rand.IntN(n)
	}
	choice := int(a.script[0]) % n
	a.script = a.script[1:]
	return choice
}

func pick[T any](a *adversary, from []T) T { return from[a.choose(len(from))] }

func (a *adversary) step() {
	m := a.host.node
	a.now = a.now.Add(pick(a, []time.Duration{0, 0, 0, 1e6, 3e7, 1e8, 1e8, 15e7}))
	m.Wake(a.now)
	switch key := pick(a, keys[:len(keys)-1]); a.choose(16) {
	case 0:
		m.Want(key, wire.Want{Release: uint64(a.choose(3)), Origin: a.choose(4) > 0, Unranged: a.choose(8) == 0})
	case 1:
		m.Ask(pick(a, questions))
	case 2:
		a.connect()
	case 3:
		if link := a.link(); link != nil && a.choose(4) == 0 {
			link.Close()
		}
	case 4, 5, 6, 7:
		a.answer()
	default:
		a.babble()
	}
	for range min(a.choose(4), len(a.host.pending)) {
		result := a.host.pending[0]
		a.host.pending = a.host.pending[1:]
		result()
	}
	m.Flush()
	a.carry()
	m.View()
	m.Waiting(pick(a, keys))
}

// link returns any link but the member's own to itself, or nil.
func (a *adversary) link() *wiretest.Link {
	links := slices.DeleteFunc(slices.Clone(a.host.Links), func(l *wiretest.Link) bool { return a.otherEnd(l) != nil })
	if len(links) == 0 {
		return nil
	}
	return pick(a, links)
}

func (a *adversary) otherEnd(l *wiretest.Link) *wiretest.Link {
	for _, loop := range a.loops {
		if i := slices.Index(loop[:], l); i >= 0 {
			return loop[1-i]
		}
	}
	return nil
}

// connect opens a link to the member, as an honest peer would.
func (a *adversary) connect() {
	link := wiretest.NewLink(pick(a, addrs[1:4]), pick(a, sites), wire.Purpose(1+a.choose(3)))
	a.host.Links, a.seen = append(a.host.Links, link), a.seen+1
	if link.Purpose() == wire.ForSite {
		a.send(link, &wire.Join{Member: link.Peer()})
		a.send(link, &wire.Report{})
	} else {
		a.send(link, a.arbitrary(&wire.Bitfield{}))
	}
}

// carry delivers what the member says to itself, and the ends of closed links.
func (a *adversary) carry() {
	for _, l := range slices.Clone(a.host.Links[a.seen:]) {
		if l.Peer() == self {
			far := wiretest.NewLink(self, l.Site(), l.Purpose())
			a.loops, a.host.Links = append(a.loops, [2]*wiretest.Link{l, far}), append(a.host.Links, far)
		}
	}
	a.seen = len(a.host.Links)
	for _, l := range slices.Clone(a.host.Links) {
		if far := a.otherEnd(l); far != nil {
			sent := l.Sent
			l.Sent, far.Closed = nil, far.Closed || l.Closed
			for _, m := range sent {
				if slices.Contains(a.host.Links, far) {
					a.host.node.Receive(far, m)
				}
			}
		}
		if l.Closed {
			a.host.Links, a.seen = slices.DeleteFunc(a.host.Links, func(o *wiretest.Link) bool { return o == l }), a.seen-1
			a.host.node.Closed(l, pick(a, []wire.Cause{wire.Broken, wire.Broken, wire.Broken, wire.Refused, wire.Garbled}))
		}
	}
}

// answer gives replies of the right type and ID, and otherwise arbitrary. Chance
// alone would seldom get a conversation that far.
func (a *adversary) answer() {
	link := a.link()
	if link == nil {
		return
	}
	sent := link.Sent
	link.Sent = nil
	for _, m := range sent {
		switch m := m.(type) {
		case *wire.Request:
			a.deliver(link, m)
		case *wire.Bitfield:
			if m.Ask {
				a.send(link, &wire.Bitfield{Key: m.Key, Held: wire.Bits{math.MaxUint64, 0}, Sealed: a.choose(2) == 0, Wants: true})
			}
		case *wire.Layer:
			a.send(link, &wire.Layer{Key: m.Key, Hashes: make([]manifest.Hash, m.Key.Layout().Pieces())})
		case *wire.Lease:
			a.send(link, &wire.Report{Returns: []wire.Return{{ID: m.ID, Bytes: pick(a, numbers), Problem: arbitrary[*errcode.Error](a)}}})
		case *wire.ReplicateBudget:
			a.send(link, &wire.ReplicateAck{Round: m.Round})
		case *wire.Poll:
			a.send(link, a.arbitrary(&wire.SiteStatus{}))
		case *wire.Heartbeat:
			a.send(link, &wire.Report{Holdings: arbitrary[[]wire.Holding](a)})
		case *wire.Report:
			a.send(link, &wire.Heartbeat{Interval: 1e8})
			lease := pick(a, []wire.Lease{{}, {From: addrs[3], Site: "b"}})
			lease.ID, lease.Key, lease.Count = wire.LeaseID(a.choose(4)), pick(a, keys), 1+a.choose(3)
			a.send(link, &lease)
		}
	}
}

func (a *adversary) deliver(link *wiretest.Link, r *wire.Request) {
	outcome := pick(a, []swarm.Outcome{swarm.Stored, swarm.Stored, swarm.Stored, swarm.Unused, swarm.Wrong})
	if f := a.host.files[r.Key]; f == nil || !f.loaded {
		outcome = swarm.Unused
	} else if outcome == swarm.Stored {
		f.held.Set(uint(r.Index))
	}
	a.host.node.Arrived(link, &wire.Piece{ID: r.ID, Key: r.Key, Index: r.Index}, outcome)
}

func (a *adversary) babble() {
	var known []byte
	for frame := range 256 {
		if wire.Known(byte(frame)) {
			known = append(known, byte(frame))
		}
	}
	if link := a.link(); link != nil {
		a.send(link, a.arbitrary(wire.New(pick(a, known))))
	}
}

func (a *adversary) send(link *wiretest.Link, m wire.Message) {
	if decoded, err := wiretest.RoundTrip(m); err == nil {
		a.host.node.Receive(link, decoded)
	}
}

func (a *adversary) arbitrary(m wire.Message) wire.Message {
	a.fill(reflect.ValueOf(m).Elem())
	return m
}

func arbitrary[T any](a *adversary) (v T) {
	a.arbitrary(&v)
	return v
}

func (a *adversary) fill(v reflect.Value) {
	switch p := v.Addr().Interface().(type) {
	case *source.Key:
		*p = pick(a, keys)
	case *wire.Addr:
		*p = pick(a, addrs)
	case *wire.Question:
		*p = pick(a, questions)
	case *errcode.Kind:
		*p = pick(a, kinds)
	case *wire.State:
		*p = wire.State(a.choose(int(wire.Sealed) + 1))
	case *manifest.Hash:
		p[0] = byte(a.choose(3))
	case *string:
		*p = pick(a, sites)
	case *bool:
		*p = a.choose(2) == 0
	case *time.Time:
	default:
		a.fillByKind(v)
	}
}

func (a *adversary) fillByKind(v reflect.Value) {
	switch kind := v.Kind(); {
	case v.CanInt():
		v.SetInt(pick(a, numbers))
	case v.CanUint():
		v.SetUint(uint64(pick(a, numbers)))
	case kind == reflect.Pointer && a.choose(2) == 0:
		v.Set(reflect.New(v.Type().Elem()))
		a.fill(v.Elem())
	case kind == reflect.Slice:
		n := a.choose(3)
		v.Set(reflect.MakeSlice(v.Type(), n, n))
		for i := range n {
			a.fill(v.Index(i))
		}
	case kind == reflect.Struct:
		for i := range v.NumField() {
			a.fill(v.Field(i))
		}
	}
}

package sim

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This is the rival to leases: each piece is fetched by its owner, the wanter with
// the highest rendezvous hash in the node's own view. Peers still trade through the
// real swarm. The rival is flattered: its views cost no messages, and it knows at
// once what every node in its view holds.

const (
	// newsDelay is how long a wish takes to reach every view.
	newsDelay  = 250 * time.Millisecond
	ownerPause = 20 * time.Millisecond
	ownerSlots = 8
)

// owner is one process's part in hash ownership.
type owner struct {
	*process
	seen   map[*machine]time.Duration
	wished map[source.Key]time.Duration
}

func (p *process) own() {
	p.owner = &owner{process: p, seen: map[*machine]time.Duration{}, wished: map[source.Key]time.Duration{}}
	p.later(ownerPause, p.owner.tick)
}

func (o *owner) tick() {
	w := o.world
	o.later(ownerPause, o.tick)
	for _, m := range o.site.machines {
		switch joined := w.network.joins(o.machine, m); {
		case joined && m.process == nil:
			delete(o.seen, m) // It refuses connections.
		case joined && m.process.running():
			o.seen[m] = w.now
		}
	}
	for _, pull := range o.pulls {
		for _, key := range pull.lacks {
			if sl := o.slots[key]; pull.wishing && sl != nil && sl.loaded {
				o.pursue(sl.file)
			}
		}
	}
}

func (o *owner) pursue(f *file) {
	w := o.world
	if _, ok := o.wished[f.key]; !ok {
		o.wished[f.key] = w.now
	}
	var wanters []*machine
	lacking := f.held.Complement()
	for _, m := range o.site.machines {
		if at, ok := o.seen[m]; !ok || w.now-at > w.OwnerTimeout {
			continue
		}
		if theirs := m.disk.file(f.key); theirs != nil {
			lacking.InPlaceDifference(theirs.held)
		}
		wants := slices.ContainsFunc(m.pulls, func(p *pull) bool { return slices.Contains(p.lacks, f.key) })
		if at, ok := m.owner.wished[f.key]; wants && ok && w.now-at >= newsDelay {
			wanters = append(wanters, m)
		}
	}
	if !slices.Contains(wanters, o.machine) {
		return
	}
	for piece := range lacking.EachSet() {
		if len(o.fetches) > ownerSlots/len(wanters)+1 {
			return
		}
		score := func(m *machine) uint64 {
			x := (uint64(piece)<<32 | uint64(f.key.Digest[0])<<24 | uint64(m.addr.Addr().As4()[3])) * 0x9e3779b97f4a7c15
			x = (x ^ x>>29) * 0xbf58476d1ce4e5b9
			return x ^ x>>32
		}
		outbid := slices.ContainsFunc(wanters, func(m *machine) bool { return score(m) > score(o.machine) })
		running := slices.ContainsFunc(o.fetches, func(r *fetch) bool { return r.Key == f.key && r.First == int(piece) })
		if !outbid && !running {
			o.Fetch(wire.Lease{ID: wire.LeaseID(w.rand.Uint64()), Key: f.key, First: int(piece), Count: 1})
		}
	}
}

package sim

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// fetch is a lease from the origin, worked as package fetch works it.
type fetch struct {
	*process
	wire.Lease
	file    *file
	began   time.Duration
	latency time.Duration // until its first byte

	// The hub has sent so much, of which the process has read the whole pieces
	// in received, of which it needed kept.
	sent, received, kept int64
	abandoned            int64
	streaming, returned  bool
	excused              bool           // it cannot help reading what the site holds
	atHand               *bitset.BitSet // see ownSide
	copyOfSide           *side          // see excusedBy
}

// Fetch implements core.Host.
func (p *process) Fetch(lease wire.Lease) {
	f := &fetch{process: p, Lease: lease, file: p.slots[lease.Key].file, began: p.world.now}
	p.fetches, f.excused = append(p.fetches, f), f.unavoidable()
	f.atHand, f.copyOfSide = f.ownSide(), f.excusedBy()
	f.checkSide()
	if lease.Audit {
		f.audit()
		return
	}
	f.request(lease.First, lease.Count, f.keep, func(why *errcode.Error) {
		if why != nil {
			f.excuseUnstored()
		}
		f.finish(why)
	})
}

// Abort implements core.Host.
func (p *process) Abort(id wire.LeaseID) {
	if i := slices.IndexFunc(p.fetches, func(f *fetch) bool { return f.ID == id }); i >= 0 {
		f := p.fetches[i]
		if f.streaming && !f.Audit {
			f.abandoned += min(f.Bytes()-f.sent, wire.InFlight)
		}
		f.finish(nil)
	}
}

func (f *fetch) over() bool { return f.returned || f.ended }

func (f *fetch) keep(piece int, c content) {
	if !f.file.held.Test(uint(piece)) {
		f.kept += f.Key.Layout().Length(piece)
		f.store(f.file, piece, c)
		f.core.Fetched(f.Key, piece)
		f.checkCache()
	}
}

func (f *fetch) finish(why *errcode.Error) {
	f.returned = true
	f.fetches = slices.DeleteFunc(f.fetches, func(other *fetch) bool { return other == f })
	ret := wire.Return{ID: f.ID, Elapsed: f.world.now - f.began, Latency: f.latency, Problem: why}
	if why != nil && why.Kind == errcode.Throttled {
		ret.Credential = f.credential
	}
	if !f.Audit {
		ret.Bytes, ret.Wasted = f.sent, f.sent-f.kept+f.abandoned
	}
	f.later(0, func() {
		if sl := f.slots[f.Key]; f.Audit && sl != nil && sl.loaded {
			f.Seal(f.Key)
		}
		f.core.Returned(ret)
	})
}

// excuseUnstored writes off what was on its way when a crash or the hub broke the response.
func (f *fetch) excuseUnstored() { f.site.bill(f.Key).excused += f.sent - f.received }

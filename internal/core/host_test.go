package core_test

import (
	"fmt"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/core/membership"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// strictHost panics where a daemon would: on any use of a file that is not loaded.
// Its results wait in pending until the test lets them happen.
type strictHost struct {
	wiretest.Dialer
	node    *core.Node
	files   map[source.Key]*file
	pending []func()
	answers []*wire.Answer
	aborted []wire.LeaseID
	// wrongDigest decides how each seal ends.
	wrongDigest func() bool
	// roster is the latest to be saved. With slowDisk, the test says when that is done.
	roster   membership.Record
	slowDisk bool
}

type file struct {
	held   *bitset.BitSet
	loaded bool
	cached bool
}

func (h *strictHost) loaded(key source.Key) *file {
	if f := h.files[key]; f != nil && f.loaded {
		return f
	}
	panic(fmt.Sprintf("%s is not loaded", key))
}

// later queues a result, which is lost if the file is closed meanwhile.
func (h *strictHost) later(key source.Key, result func(*file)) {
	f := h.files[key]
	h.pending = append(h.pending, func() {
		if h.files[key] == f {
			result(f)
		}
	})
}

func (h *strictHost) load(key source.Key, state wire.State, proven bool) {
	h.node.Loaded(key, state, h.files[key].held.Clone(), manifest.Hash{1}, proven)
}

func (h *strictHost) Open(key source.Key, _ bool) {
	if f := h.files[key]; f != nil && f.cached {
		f.cached = false
	} else {
		h.add(key)
	}
	h.later(key, func(f *file) {
		f.loaded = true
		h.load(key, wire.Partial, false)
	})
}

func (h *strictHost) add(key source.Key) *file {
	if h.files[key] != nil {
		panic(fmt.Sprintf("%s is open already", key))
	}
	h.files[key] = &file{held: wiretest.Run(key, 0, 0)}
	return h.files[key]
}

func (h *strictHost) OpenCache(key source.Key) {
	f := h.add(key)
	f.loaded = true
	f.cached = true
}

func (h *strictHost) DropCached(key source.Key, pieces *bitset.BitSet) {
	if !h.loaded(key).cached {
		panic(fmt.Sprintf("%s is not cached", key))
	}
	h.files[key].held.InPlaceDifference(pieces)
}

func (h *strictHost) Locate(key source.Key) {
	h.pending = append(h.pending, func() { h.node.Send(&wire.Source{Key: key, Repo: "org/model"}) })
}

func (h *strictHost) Close(key source.Key) {
	if h.files[key] == nil {
		panic(fmt.Sprintf("%s is not open", key))
	}
	delete(h.files, key)
}

func (h *strictHost) Seal(key source.Key) {
	h.loaded(key)
	h.later(key, func(f *file) {
		switch {
		case !f.held.All():
			h.load(key, wire.Partial, true)
		case h.wrongDigest():
			h.load(key, wire.Doubted, true)
		default:
			h.load(key, wire.Sealed, true)
			h.node.AwaitAgreement(key, func() {})
		}
	})
}

func (h *strictHost) Adopt(key source.Key, layer []manifest.Hash) {
	h.loaded(key)
	h.later(key, func(f *file) {
		f.held.Clear(uint(len(layer) - 1))
		h.load(key, wire.Partial, false)
	})
}

func (h *strictHost) Fetch(l wire.Lease) {
	h.loaded(l.Key)
	h.later(l.Key, func(f *file) {
		for piece := l.First; piece < l.First+min(l.Count, 8); piece++ {
			f.held.Set(uint(piece))
			h.node.Fetched(l.Key, piece)
		}
	})
	h.pending = append(h.pending, func() { h.node.Returned(wire.Return{ID: l.ID, Bytes: l.Bytes(), Elapsed: 1e8}) })
}

func (h *strictHost) Upload(_ wire.Link, piece wire.Piece) { h.loaded(piece.Key) }

func (h *strictHost) Begun(key source.Key, _ int) int64 {
	h.loaded(key)
	return 0
}

func (h *strictHost) Lookup(m *wire.Lookup) {
	answer := &wire.Answer{Question: m.Question, Stamp: m.Stamp, Listing: &source.Listing{}}
	h.pending = append(h.pending, func() { h.node.Send(answer) })
}

func (*strictHost) Probe() {}

func (*strictHost) Refused(wire.Refusal) {}

func (h *strictHost) Recall(q wire.Question) {
	h.pending = append(h.pending, func() { h.node.Send(&wire.Memory{Question: q}) })
}

func (*strictHost) StopRelaying(source.Key, int)            {}
func (h *strictHost) SendLayer(_ wire.Link, key source.Key) { h.loaded(key) }
func (h *strictHost) Recheck(key source.Key, _ int)         { h.loaded(key) }
func (h *strictHost) AcceptCoded(wire.Link, source.Key)     {}
func (h *strictHost) CancelUpload(wire.Link, uint32)        {}
func (h *strictHost) Abort(id wire.LeaseID)                 { h.aborted = append(h.aborted, id) }
func (h *strictHost) Answered(a *wire.Answer)               { h.answers = append(h.answers, a) }
func (h *strictHost) Failed(source.Key, *errcode.Error)     {}
func (h *strictHost) KeepLoans([]core.Loan)                 {}
func (h *strictHost) KeepReceipts(map[source.Key]int64)     {}

func (h *strictHost) Remember(record membership.Record) bool {
	h.roster = record
	return !h.slowDisk
}

func (*strictHost) TakesManyWriters(source.Key) bool { return false }

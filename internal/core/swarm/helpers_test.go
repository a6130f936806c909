package swarm

import (
	"math/rand/v2"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

const deadAfter = time.Minute

// rig is one node's swarm for one wanted file, with a host that records.
type rig struct {
	manyWriters bool

	*Swarm
	wiretest.Dialer
	key                source.Key
	uploaded, rechecks []int
	adopted, accepted  int
	begun              map[int]int64
}

func newRig(pieces, held int, seed uint64) *rig {
	r := &rig{key: wiretest.Key(1, pieces)}
	r.Swarm = New(Config{
		Site: "a", DeadAfter: deadAfter, Host: r, Rand: rand.New(rand.NewPCG(seed, 0)),
		EnsureOpen: func(source.Key) {}, Returned: func(wire.Return) {},
	})
	r.Wake(time.Unix(1e9, 0))
	r.Add(r.key)
	r.Want(r.key, wire.Want{Release: 1})
	r.Load(r.key, wire.Partial, r.run(0, held))
	return r
}

func (r *rig) Upload(to wire.Link, piece wire.Piece) {
	r.uploaded = append(r.uploaded, piece.Index)
	to.(*wiretest.Link).Unsent += manifest.MinPieceLength
}

func (r *rig) CancelUpload(to wire.Link, _ uint32) { to.(*wiretest.Link).Unsent = 0 }
func (r *rig) TakesManyWriters(source.Key) bool    { return r.manyWriters }

func (r *rig) Begun(_ source.Key, piece int) int64 { return r.begun[piece] }
func (r *rig) Recheck(_ source.Key, piece int)     { r.rechecks = append(r.rechecks, piece) }
func (r *rig) Adopt(source.Key, []manifest.Hash)   { r.adopted++ }
func (r *rig) AcceptCoded(wire.Link, source.Key)   { r.accepted++ }
func (r *rig) StopRelaying(source.Key, int)        {}
func (r *rig) SendLayer(wire.Link, source.Key)     {}

func (r *rig) run(first, end int) *bitset.BitSet { return wiretest.Run(r.key, first, end) }

// meet has the nth node link to this one, and offer some pieces.
func (r *rig) meet(n int, has *bitset.BitSet) *wiretest.Link {
	link := wiretest.NewLink(wiretest.Addr(n), "a", wire.ForPieces)
	r.offerOn(link, has)
	return link
}

func (r *rig) offerOn(link wire.Link, has *bitset.BitSet) {
	r.Receive(link, &wire.Bitfield{Key: r.key, Held: wire.Pack(has), Sealed: has.All(), Wants: !has.All()})
}

// pass lets time go by as a member would, and calls each, if set, at every tick.
func (r *rig) pass(d time.Duration, each func()) {
	for end := r.now.Add(d); r.now.Before(end); {
		r.Wake(r.now.Add(100 * time.Millisecond))
		r.Tick()
		r.Flush()
		if each != nil {
			each()
		}
	}
}

// answer ends a link's open requests in one way, and returns their pieces.
func (r *rig) answer(link *wiretest.Link, outcome Outcome) (pieces []int) {
	for _, request := range wiretest.Take[wire.Request](link) {
		link.Bytes += manifest.MinPieceLength
		r.Arrived(link, &wire.Piece{ID: request.ID, Key: r.key, Index: request.Index}, outcome)
		pieces = append(pieces, request.Index)
	}
	return pieces
}

func (r *rig) starved() bool {
	return r.Needs(r.key).Starved
}

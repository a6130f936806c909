package swarm

import (
	"math"
	"testing"

	"github.com/bits-and-blooms/bitset"
	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/internal/core/swarm/pick"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// naivePick returns every piece that pick may choose, by counting one at a time.
func naivePick(open *bitset.BitSet, others []*bitset.BitSet, healthy bool) (rarest map[int]bool, copies int) {
	copies = math.MaxInt
	for piece := range open.EachSet() {
		count := 0
		for _, has := range others {
			if has.Test(piece) {
				count = min(count+1, pick.MaxCopies)
			}
		}
		if count > copies || (count > 0 && !healthy) {
			continue
		}
		if count < copies {
			rarest, copies = map[int]bool{}, count
		}
		rarest[int(piece)] = true
	}
	return rarest, copies
}

func TestPickAgreesWithCountingOneByOne(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		pieces := rapid.IntRange(1, 200).Draw(t, "pieces")
		set := func(label string) *bitset.BitSet {
			return wire.Bits(rapid.SliceOfN(rapid.Uint64(), 4, 4).Draw(t, label)).Unpack(pieces)
		}
		r := newRig(pieces, 0, rapid.Uint64().Draw(t, "seed"))
		f, has := r.files[r.key], set("has")
		f.held, f.asked = set("held"), set("asked")
		n := r.neighbourOn(r.meet(0, has))
		healthy := rapid.Bool().Draw(t, "sound")
		if !healthy {
			r.deprioritise(n)
		}
		var others []*bitset.BitSet
		for i := range rapid.IntRange(0, 12).Draw(t, "others") {
			theirs := set("theirs")
			if other := r.neighbourOn(r.meet(1+i, theirs)); rapid.Bool().Draw(t, "deprioritised") {
				r.deprioritise(other)
			} else {
				others = append(others, theirs)
			}
		}

		want, copies := naivePick(has.Difference(f.held).Difference(f.asked), others, healthy)
		choice, ok := r.pick(n.view(r.key))
		piece, counted := choice.Piece, choice.Copies
		if ok != (len(want) > 0) || (ok && (!want[piece] || counted != copies)) {
			t.Fatalf("picked %d (%d copies, ok %v); the rarest, with %d copies, are %v", piece, counted, ok, copies, want)
		}
	})
}

// Nodes that all picked alike would have nothing to trade.
func TestTiesAreBrokenEvenly(t *testing.T) {
	const seed, draws = 1, 6000
	r := newRig(200, 0, seed)
	has := wiretest.Run(r.key, 60, 70).Set(130).Set(199) // unevenly over four words
	v := r.neighbourOn(r.meet(0, has)).view(r.key)
	counts := map[int]int{}
	for range draws {
		choice, _ := r.pick(v)
		counts[choice.Piece]++
	}
	for piece := range has.EachSet() {
		if fair := draws / int(has.Count()); counts[int(piece)] < fair*3/4 {
			t.Errorf("seed %d: piece %d was picked %d times, where %d is fair", seed, piece, counts[int(piece)], fair)
		}
	}
}

// The whole-file hash can only follow the unbroken run of pieces at the start of
// the file, unless pieces come with their states.
func TestAFileFillsInOrderUnlessItsPiecesAreChained(t *testing.T) {
	const pieces = 1000
	for _, start := range []sha256x.State{{}, sha256x.Initial()} {
		r := newRig(pieces, 0, 1)
		link := r.meet(1, r.run(0, pieces))
		for r.Held(r.key).Count() < pieces/2 {
			r.Flush()
			for _, request := range wiretest.Take[wire.Request](link) {
				r.Arrived(link, &wire.Piece{ID: request.ID, Key: r.key, Index: request.Index, Start: start}, Stored)
			}
		}
		prefix, _ := r.Held(r.key).NextClear(0)
		if ordered := prefix > pieces/4; ordered != (start == sha256x.State{}) {
			t.Errorf("with states %x, the first of half the pieces to be missing is %d", start[:1], prefix)
		}
	}
}

// The hash here runs four times as fast as the link, and can never pass the first gap.
func TestLittleIsLeftForTheHashWhenAHugeFilesLastPieceArrives(t *testing.T) {
	const size, hashSpeed = 140e9, 4
	for seed := range uint64(5) {
		r := newRig(1, 0, seed)
		r.Remove(r.key)
		r.key.Size = size
		layout := r.key.Layout()
		r.Add(r.key)
		r.Want(r.key, wire.Want{Release: 1})
		r.Load(r.key, wire.Partial, bitset.New(uint(layout.Pieces())))
		link := r.meet(1, bitset.New(uint(layout.Pieces())).SetAll())
		hashed := 0
		for held := r.Held(r.key); !held.All(); {
			r.Flush()
			for range r.answer(link, Stored) {
				for range hashSpeed {
					if held.Test(uint(hashed)) {
						hashed++
					}
				}
			}
		}
		if left := size - layout.Offset(hashed); left > 2*maxUnhashed {
			t.Errorf("seed %d: %d MiB are left to hash", seed, left>>20)
		}
	}
}

package swarm

import (
	"math/bits"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// rarities is how many degrees of rarity are told apart. Beyond that, a piece is common enough that the exact number of
// copies does not matter.
const rarities = 4

// outOfOrderShare is the share of an unchained file's requests that may be for any piece. Those spread the newest
// pieces, and keep neighbours different enough to trade. The other requests choose within the earliest group of 64
// pieces that has any to offer, so that the whole-file hash can keep up.
const outOfOrderShare = 1.0 / 3

// maxUnhashed is how many bytes may be left for the whole-file hash when the last piece arrives.
// One core gets through them in about a quarter of a second.
const maxUnhashed = 256 << 20

// pick chooses the piece to ask a neighbour for, and says how many other healthy
// neighbours have it. The choice depends on:
//
//   - what the neighbour has, less what is held or asked for already;
//   - how many other healthy neighbours have each piece: the rarest wins, and chance
//     breaks ties, so that neighbours end up with different pieces to trade;
//   - whether the download is very fast, and no neighbour wants the file: then the earliest pieces compete, since there is
//     nobody to trade with, and disks and huge pages do best in order;
//   - whether the file is unchained: then mostly the earliest pieces compete, unless the neighbour has the whole file
//     and pieces that the others lack. Its uplink is then what all wait for, and its pieces come chained;
//   - whether the neighbour is healthy: if not, it is asked only for what nobody else has;
//   - whether the neighbour is in another rack: then only what the rack lacks will do; see rack.go;
//   - whether the file is under repair: then only its guide will do, since
//     the others may hold the same wrong piece.
func (s *Swarm) pick(v *view) (piece, copies int, ok bool) {
	f := v.file
	n := v.neighbour
	if f.held == nil || v.has == nil || !v.wanted() || v.barred() || f.state != wire.Partial {
		return 0, 0, false
	}
	if (f.repair.guided && n.link != f.repair.guide) || (n.remote && !f.repair.guided) {
		return 0, 0, false
	}
	if n.outside && !f.repair.guided {
		return s.pickOutside(v)
	}
	return s.pickExcept(v, f.asked)
}

// pickExcept is pick among the pieces that are neither held nor in a set.
func (s *Swarm) pickExcept(v *view, except *bitset.BitSet) (piece, copies int, ok bool) {
	f, n := v.file, v.neighbour
	var buffer [32][]uint64
	others := buffer[:0]
	for _, o := range f.views {
		if o.has == nil || o.neighbour.twin || o.neighbour.outside != n.outside || f.repair.guided {
			continue
		}
		if o.neighbour.link.Peer() != n.link.Peer() && s.healthy(o.neighbour) && !o.neighbour.slow {
			others = append(others, o.has.Words())
		}
	}

	best := rarities - 1
	ties := 0
	if !s.healthy(n) {
		best = 0
	}
	has := v.has.Words()
	held := f.held.Words()
	asked := except.Words()
	window := 0 // how many of the earliest pieces compete, or zero for all
	switch {
	case s.intake > fileRate && !slices.ContainsFunc(f.views, func(o *view) bool { return o.wants }):
		window = 64
	case !f.unchained:
	case v.sealed && len(others) > 0 && v.hasScarce(asked, others):
	case f.hashMayLag():
		window = int(min(maxUnhashed/f.layout.PieceLength, 64))
	case s.Rand.Float64() > outOfOrderShare:
		window = 64
	}
	for i := 0; i < len(has) && (window == 0 || ties == 0); i++ {
		open := has[i] &^ held[i] &^ asked[i]
		if open == 0 {
			continue
		}
		if window > 0 && s.healthy(n) {
			open &= (1<<window - 1) << (bits.TrailingZeros64(open) / window * window)
		}
		rarity, rarest := rarestIn(open, others, i)
		if rarity > best {
			continue
		}
		if rarity < best {
			best = rarity
			ties = 0
		}
		count := bits.OnesCount64(rarest)
		ties += count
		if draw := s.Rand.IntN(ties); draw < count {
			piece = i*64 + nthBit(rarest, draw)
		}
	}
	return piece, best, ties > 0
}

// hasScarce reports whether the neighbour has a piece to request that none of the others has.
func (v *view) hasScarce(asked []uint64, others [][]uint64) bool {
	held := v.file.held.Words()
	for i, has := range v.has.Words() {
		if copies, _ := rarestIn(has&^held[i]&^asked[i], others, i); copies == 0 {
			return true
		}
	}
	return false
}

// hashMayLag reports whether so much is held beyond the first gap that no more requests should roam. The hash
// has to read all that back. While half of what lies ahead of it is still lacking, it keeps up by running twice as
// fast as the link. Roaming to the end would thin the gaps out until no speed was enough.
func (f *file) hashMayLag() bool {
	gap, _ := f.held.NextClear(0)
	held := f.held.Count()
	ahead := held - gap
	return ahead > f.held.Len()-held && int64(ahead)*f.layout.PieceLength > maxUnhashed
}

// rarestIn counts copies for 64 pieces at once. It returns the fewest copies that
// any of the open pieces in word i has among the others, and those pieces.
func rarestIn(open uint64, others [][]uint64, i int) (copies int, pieces uint64) {
	var more [rarities - 1]uint64 // more[k] are the pieces with more than k copies
	for _, words := range others {
		for k := len(more) - 1; k > 0; k-- {
			more[k] |= more[k-1] & words[i]
		}
		more[0] |= words[i]
	}
	for k, common := range more {
		if rare := open &^ common; rare != 0 {
			return k, rare
		}
	}
	return len(more), open
}

func nthBit(word uint64, n int) int {
	for range n {
		word &= word - 1
	}
	return bits.TrailingZeros64(word)
}

package swarm

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/swarm/pick"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Each piece should enter a rack once. So most nodes trade only with their mates, the nodes of their own rack, and the
// coordinator appoints a few gateways, which also take pieces from outside. A rack's gateways are all neighbours, and
// divide the work with no leader:
//
//   - none asks outside for a piece that a sound mate has, or that another has said it is bringing;
//   - each has a share of the pieces, for which it asks at once;
//   - when a link has nothing more of its share to offer, it bids for another piece, and asks for that once the others have
//     answered (bid.go). So no two ask at once, however slow their messages, and the work goes to those that are fast;
//   - if a piece takes much longer to come than is usual, another steps in.

// rack decides which pieces cross the link between the node's rack and the rest of its site.
type rack struct {
	*neighbourhood
	up     *uplink
	down   *downlink
	slots  *slots
	picker *picker

	// promising are the files whose entries have changed, and entryTime is how long a piece usually takes to enter the rack.
	bids      []*bid
	promising []*file
	entryTime time.Duration
	// mateLost is when a link inside the rack last ended. A gateway then asks again who has most, or it might import that.
	mateLost time.Time
	// These are for hoard.go. FromMate is when a mate last supplied a piece.
	hoards   hoardWatch
	fromMate time.Time
	// These are for export.go and owner.go.
	lead                  lead
	roundBegan, unclogged time.Time
	ownership             ownership
	// These are for holder.go. HolderExported is when a holder in the rack last sent a piece to another.
	outlet         outlet
	holderExported time.Time
}

// entry is a gateway's state for bringing one file into its rack.
type entry struct {
	// share are its own pieces, as the given one of so many gateways.
	share           *bitset.BitSet
	place, gateways uint
	serial          uint32 // as in wire.Bringing
	hoard           hoard
	// Until appointed, the coordinator has made this node the only exporter in its rack, or else another machine.
	appointed time.Time
	exporter  bool
	// abroad are the pieces that have crossed the rack's link; see export.go.
	abroad  bitset.BitSet
	rounds  int  // how often an exporter has begun again
	exports bool // as in wire.Bitfield
	// changed is set if the other gateways have yet to hear which pieces the node is bringing now, and listed while the
	// file is in Swarm.promising.
	changed, listed bool
}

// partnership is what a view knows of another gateway.
type partnership struct {
	// gateway is set if the neighbour takes the file from other racks, and promises are the pieces that it is bringing.
	gateway  bool
	promises []promise
	// serial and heard are as in its last Bringing, and answered is the serial that it has had an answer to.
	serial, heard, answered uint32
}

// promise is a piece that another gateway is bringing.
type promise struct {
	piece int
	// firm is set once it has asked for the piece, and since is when it last did that, or else made its bid.
	firm  bool
	since time.Time
}

// gateway reports whether the node may take the file from other racks.
func (f *file) gateway() bool { return f.wants() && f.release.gateway }

// barred reports whether the neighbour is in another rack, and the node leaves the file's way in to others. A repair
// may use any sealed copy.
func (v *view) barred() bool {
	f := v.file
	return v.neighbour.outside && !f.gateway() && f.state != wire.Doubted && !f.repair.guided
}

// partner reports whether the neighbour is another gateway of the node's rack.
func (v *view) partner() bool {
	n := v.neighbour
	return v.gateway && !n.outside && !n.remote && !n.twin
}

// appoint makes the node a gateway for all of a release.
func (s *Swarm) appoint(r *release) {
	if r.gateway {
		return
	}
	r.gateway = true
	for _, f := range s.order {
		if f.release == r {
			s.announce(f)
		}
	}
}

// pickOutside is pick for a neighbour in another rack. If it finds no piece that the node may ask for, it bids for one.
func (k *rack) pickOutside(v *view) (choice pick.Choice, ok bool) {
	f := v.file
	share := k.share(f) // The node exports by it too.
	if v.has.DifferenceCardinality(f.held) == 0 || k.leavesImportsToMates(f) || k.standsBy(f) || k.outpacesMates(f) {
		return choice, false
	}
	if k.down.near(v.neighbour) {
		if choice, ok = k.pickNear(v); ok {
			return choice, true
		}
	}
	taken := k.covered(f)
	covered, own := taken.Clone(), share.Clone()
	for _, b := range k.bids {
		if b.file == f && b.won {
			own.Set(uint(b.piece))
		} else if b.file == f {
			covered.Set(uint(b.piece))
		}
	}
	if n := v.neighbour; v == n.suggested && n.exports != nil {
		if n.exports.InPlaceDifference(f.held); n.exports.DifferenceCardinality(taken) > 0 {
			covered.InPlaceUnion(n.exports.Complement())
		} else {
			n.exports = nil
		}
	}
	if choice, ok = k.picker.pickExcept(v, covered.Union(own.Complement())); !ok && k.mayBid(v) {
		if other, found := k.picker.pickExcept(v, covered.Union(own)); found {
			k.bid(v, other.Piece)
		}
	}
	return choice, ok
}

// covered returns a new set of the pieces that the node can expect without asking outside its rack again.
func (k *rack) covered(f *file) *bitset.BitSet {
	pieces := f.asked.Clone()
	for _, v := range f.views {
		n := v.neighbour
		switch {
		case n.outside || n.remote || k.slowMate(n):
			continue
		case k.up.slow() && v.partner() && !n.slow: // What this node brought in would have to come again.
			return pieces.SetAll()
		case v.has != nil && !v.exports && (k.down.crawling || k.up.slow()): // Any delay is probably this node's own.
			pieces.InPlaceUnion(v.has)
		case !k.sound(n):
			continue
		case v.has == nil && k.now.Sub(v.opened) < lateAfter: // It may have them all.
			return pieces.SetAll()
		case v.has != nil && !k.stuck(n) && !v.exports:
			pieces.InPlaceUnion(v.has)
		}
		for _, p := range v.promises {
			if k.now.Sub(p.since) < k.patience() {
				pieces.Set(uint(p.piece))
			}
		}
	}
	return pieces
}

// sound reports whether a mate passes pieces on, and answers bids.
func (k *rack) sound(n *neighbour) bool {
	return !k.slowMate(n) && (n.unanswered.IsZero() || k.now.Sub(n.unanswered) < stuckAfter)
}

// slowMate reports whether the pieces that a mate has must enter the rack again. That costs the rack's link, so the mate's
// own verdict counts only once a transfer to this node has borne it out.
func (k *rack) slowMate(n *neighbour) bool {
	crawled := n.rate > 0 && n.rate < min(lateFactor*crawlRate, k.down.usual.outside/(2*lateFactor)) && !k.healthy(n)
	keptUp := n.rate == 0 || lateFactor*n.rate > max(k.up.slowBelow, k.down.usual.outside)
	return n.hoards || crawled || (n.slow && !keptUp)
}

// share returns the node's own pieces of a file. The sound gateways take them in turn, in the order of their addresses.
// Each file starts elsewhere, since many have only one piece.
func (k *rack) share(f *file) *bitset.BitSet {
	gateways, place := uint(1), uint(binary.LittleEndian.Uint16(f.key.Digest[:]))
	for _, v := range f.views {
		if !v.partner() || !k.sound(v.neighbour) || k.ownership.carries {
			continue
		}
		if gateways++; v.neighbour.link.Peer().Compare(k.Self) < 0 {
			place++
		}
	}
	if e := &f.entry; e.gateways != gateways || e.place != place {
		e.share, e.gateways, e.place = bitset.New(f.held.Len()), gateways, place
		for piece := place % gateways; piece < f.held.Len(); piece += gateways {
			e.share.Set(piece)
		}
	}
	return f.entry.share
}

// patience returns how long a gateway may take over a piece before another steps in.
func (k *rack) patience() time.Duration { return lateAfter + lateFactor*k.entryTime }

// timeEntry takes how long a piece took to enter the rack.
func (k *rack) timeEntry(took time.Duration) {
	if k.entryTime == 0 {
		k.entryTime = took
	}
	k.entryTime += (min(took, k.patience()) - k.entryTime) / 8
}

// crowdsRackLink reports whether a transfer from a neighbour would join others that nearly crawl into the rack. Each of
// several gateways then has one at a time. With more, they would all be late, and be moved or repeated.
func (k *rack) crowdsRackLink(n *neighbour) bool {
	shared := func(v *view) bool { return v.file.entry.gateways > witnesses }
	if !n.outside || k.down.near(n) || k.down.usual.outside == 0 || k.down.usual.outside > lateFactor*crawlRate || !slices.ContainsFunc(n.views, shared) {
		return false
	}
	return slices.ContainsFunc(k.neighbours, func(other *neighbour) bool {
		return other != n && other.outside && other.supplying() && !k.stuck(other)
	})
}

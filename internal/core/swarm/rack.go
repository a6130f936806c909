package swarm

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Each piece should enter a rack once. So most nodes trade only with their mates, the nodes of their own rack, and the
// coordinator appoints a few gateways, which also take pieces from outside. A rack's gateways are all neighbours, and
// divide the work with no leader:
//
//   - none asks outside for a piece that a sound mate has, or that another has said it is bringing;
//   - when a piece first appears outside, they take turns at it, in an order that differs from piece to piece. So two
//     seldom ask at once, and one that is slow, paused or dead only misses its turn;
//   - if a piece takes much longer to come than is usual, another steps in.

// turnTime is how long each gateway leaves a new piece to those before it, beyond two round trips.
const turnTime = 50 * time.Millisecond

// entry is a gateway's state for bringing one file into its rack.
type entry struct {
	// seen are the pieces that have been on offer outside, and due those of them for which this node's turn has come.
	seen, due *bitset.BitSet
	// changed is set if the other gateways have yet to hear which pieces the node is bringing now.
	changed bool
}

// turn is some pieces that the node may ask for from a given time on.
type turn struct {
	at     time.Time
	file   *file
	pieces []int
}

// promise is a piece that another gateway is bringing.
type promise struct {
	piece int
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

// withheld returns the pieces that a gateway must not ask of a neighbour in another rack now.
func (s *Swarm) withheld(from *view) *bitset.BitSet {
	f := from.file
	s.takeTurns(from)
	pieces := f.entry.due.Complement()
	pieces.InPlaceUnion(f.asked)
	for _, v := range f.views {
		n := v.neighbour
		switch {
		case n.outside || n.slow || !s.healthy(n):
			continue
		case v.has == nil && s.now.Sub(v.opened) < lateAfter: // It may have them all.
			return pieces.SetAll()
		case v.has != nil && (!v.sealed || !n.exporting):
			pieces.InPlaceUnion(v.has)
		}
		for _, p := range v.promises {
			if s.now.Sub(p.since) < s.patience() {
				pieces.Set(uint(p.piece))
			}
		}
	}
	return pieces
}

// takeTurns works out when the node's turn comes for each piece that a neighbour in another rack is the first to offer.
func (s *Swarm) takeTurns(from *view) {
	f := from.file
	if f.entry.seen == nil {
		f.entry.seen, f.entry.due = bitset.New(f.held.Len()), bitset.New(f.held.Len())
	}
	if from.has.DifferenceCardinality(f.entry.seen) == 0 {
		return
	}
	gateways, place := uint(1), uint(binary.LittleEndian.Uint16(f.key.Digest[:]))
	for _, v := range f.views {
		if v.partner() {
			gateways++
		}
		if v.partner() && v.neighbour.link.Peer().Compare(s.Self) < 0 {
			place++
		}
	}
	later := make([][]int, gateways)
	for piece := range from.has.Difference(f.entry.seen).EachSet() {
		if ahead := (place + piece) % gateways; ahead == 0 || f.held.Test(piece) {
			f.entry.due.Set(piece)
		} else {
			later[ahead] = append(later[ahead], int(piece))
		}
	}
	f.entry.seen.InPlaceUnion(from.has)
	for ahead, pieces := range later {
		if len(pieces) > 0 {
			s.turns = append(s.turns, turn{s.now.Add(time.Duration(ahead) * (turnTime + 2*from.neighbour.roundTrip)), f, pieces})
		}
	}
}

// startTurns frees the pieces for which the node's turn has come.
func (s *Swarm) startTurns() {
	s.turns = slices.DeleteFunc(s.turns, func(t turn) bool {
		if s.now.Before(t.at) {
			return false
		}
		for _, piece := range t.pieces {
			t.file.entry.due.Set(uint(piece))
		}
		t.file.invalidatePicks()
		return true
	})
}

// nextTurn returns when the next turn starts, or zero.
func (s *Swarm) nextTurn() (due time.Time) {
	for _, t := range s.turns {
		due = sooner(due, t.at)
	}
	return due
}

// patience returns how long a gateway may take over a piece before another steps in.
func (s *Swarm) patience() time.Duration { return lateAfter + lateFactor*s.entryTime }

// timeEntry takes how long a piece took to enter the rack.
func (s *Swarm) timeEntry(took time.Duration) {
	if s.entryTime == 0 {
		s.entryTime = took
	}
	s.entryTime += (min(took, s.patience()) - s.entryTime) / 8
}

// sendPromises tells the other gateways which pieces the node is bringing, where that has changed.
func (s *Swarm) sendPromises() {
	for _, f := range s.promising {
		f.entry.changed = false
		var pieces []int
		for _, n := range s.neighbours {
			for _, r := range n.requests {
				if r.enters && r.file == f && !r.cancelled && len(pieces) < wire.MaxBringing {
					pieces = append(pieces, r.piece)
				}
			}
		}
		for _, v := range f.views {
			if v.partner() {
				v.tell() // Or a piece that has just come would seem neither here nor on its way.
				v.neighbour.link.Send(&wire.Bringing{Key: f.key, Pieces: pieces})
			}
		}
	}
	s.promising = nil
}

// notePromise is called when a request begins or ends.
func (s *Swarm) notePromise(r *request) {
	if f := r.file; r.enters && !f.entry.changed {
		f.entry.changed = true
		s.promising = append(s.promising, f)
	}
}

// hearBringing takes another gateway's promises. If both have asked for a piece at once, the one with the higher
// address gives way, and so does a node for which the other has stepped in.
func (s *Swarm) hearBringing(n *neighbour, m *wire.Bringing) {
	v := n.view(m.Key)
	if v == nil || v.has == nil || !v.partner() {
		return
	}
	v.promises = slices.DeleteFunc(v.promises, func(p promise) bool {
		over := !slices.Contains(m.Pieces, p.piece)
		if over && v.has.Test(uint(p.piece)) {
			s.timeEntry(s.now.Sub(p.since))
		} else if over {
			v.file.invalidatePicks()
		}
		return over
	})
	for _, piece := range m.Pieces {
		if slices.ContainsFunc(v.promises, func(p promise) bool { return p.piece == piece }) {
			continue
		}
		v.promises = append(v.promises, promise{piece, s.now})
		s.cancel(func(r *request) bool {
			same := r.file == v.file && r.piece == piece && r.enters && !n.slow
			return same && (n.link.Peer().Compare(s.Self) < 0 || s.now.Sub(r.sent) > s.patience())
		})
	}
}

// exports reports whether other racks are waiting for pieces that only this node has.
func (s *Swarm) exports() bool {
	return slices.ContainsFunc(s.neighbours, func(n *neighbour) bool { return n.outside && n.unsentFile() != nil })
}

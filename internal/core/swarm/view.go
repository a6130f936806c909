package swarm

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// view is one file as it stands between this node and one neighbour. It lasts
// while either of them wants the file.
type view struct {
	file      *file
	neighbour *neighbour

	has           *bitset.BitSet // nil until the neighbour's offer arrives
	sealed, wants bool
	// offered is set once the neighbour has been sent this node's pieces.
	offered bool
	// entrusted are the pieces that this node has passed on to this neighbour and to no other.
	entrusted []int

	// untold are the pieces gained since the neighbour was last told. The first
	// weighed of them are known to be of no use to it.
	untold  []int
	weighed int
	// useless counts the pieces that it sent in place of those asked for, to no use.
	useless int
	// exhausted is set when there was nothing to ask for, until that may have changed.
	exhausted bool
}

func (n *neighbour) view(key source.Key) *view {
	for _, v := range n.views {
		if v.file.key == key {
			return v
		}
	}
	return nil
}

func (s *Swarm) addView(n *neighbour, f *file) *view {
	v := &view{file: f, neighbour: n}
	n.views, f.views = append(n.views, v), append(f.views, v)
	return v
}

func (s *Swarm) dropView(v *view) {
	this := func(other *view) bool { return other == v }
	v.neighbour.views = slices.DeleteFunc(v.neighbour.views, this)
	v.neighbour.used = s.now
	v.file.views = slices.DeleteFunc(v.file.views, this)
	v.file.invalidatePicks()
}

// invalidatePicks has every view of the file looked at again.
func (f *file) invalidatePicks() {
	for _, v := range f.views {
		v.exhausted = false
	}
}

// wanted reports whether this node wants the file from this neighbour. Another
// site's nodes are asked for pieces only on links that a lease opened.
func (v *view) wanted() bool {
	return v.file.wants() && (!v.neighbour.foreign || v.neighbour.outbound)
}

// offer tells the neighbour all that this node has, once that is known.
func (s *Swarm) offer(v *view, ask bool) {
	f := v.file
	if f.held == nil {
		return
	}
	v.untold, v.weighed, v.exhausted = nil, 0, false
	v.offered = true
	v.neighbour.link.Send(&wire.Bitfield{
		Key: f.key, Held: wire.Pack(f.held), Sealed: f.state == wire.Sealed, Wants: v.wanted(), Ask: ask,
	})
	if !v.wanted() && !v.wants {
		s.dropView(v)
	}
}

// announce tells every neighbour concerned of a change other than a gained piece.
func (s *Swarm) announce(f *file) {
	if f.wants() {
		for _, n := range s.neighbours {
			if !n.foreign && n.view(f.key) == nil {
				s.addView(n, f)
			}
		}
	} else {
		s.abandon(f)
	}
	for _, v := range slices.Clone(f.views) {
		s.offer(v, v.has == nil)
	}
}

func (s *Swarm) hearBitfield(n *neighbour, m *wire.Bitfield) {
	if s.files[m.Key] == nil && m.Wants && m.Key.Valid() {
		s.EnsureOpen(m.Key)
	}
	f := s.files[m.Key]
	if f == nil {
		if m.Wants {
			n.link.Send(&wire.Decline{Key: m.Key})
		}
		return
	}
	v := n.view(m.Key)
	fresh := v == nil
	if fresh {
		v = s.addView(n, f)
	}
	// Where the two first offers have crossed, ours is the answer to its question.
	answered := v.has == nil && v.offered
	v.has, v.sealed, v.wants = m.Held.Unpack(f.layout.Pieces()), m.Sealed, m.Wants
	f.invalidatePicks()
	switch {
	case !v.wanted() && !v.wants:
		s.dropView(v)
		return
	case fresh || (m.Ask && !answered):
		s.offer(v, false)
	}
	s.shareRates(n)
	s.pursueRepair(f)
}

func (s *Swarm) hearHave(n *neighbour, m *wire.Have) {
	v := n.view(m.Key)
	if v == nil || v.has == nil {
		return
	}
	for _, piece := range m.Pieces {
		v.has.Set(uint(piece))
		if held := v.file.held; held == nil || !held.Test(uint(piece)) {
			v.exhausted = false
		}
	}
}

// gain records a verified piece, and reports whether it is new.
func (s *Swarm) gain(f *file, piece int) bool {
	if f.held.Test(uint(piece)) {
		return false
	}
	f.held.Set(uint(piece))
	clear(f.noProgress)
	f.news = true
	for _, v := range f.views {
		if !v.neighbour.foreign {
			v.untold = append(v.untold, piece)
		}
	}
	s.cancel(func(r *request) bool { return r.file == f && r.piece == piece && r.job == nil })
	return true
}

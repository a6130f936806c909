package swarm

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// view is what this node and one neighbour know about each other's copy of one file. It lasts while either of them
// wants the file.
type view struct {
	file      *file
	neighbour *neighbour

	has           *bitset.BitSet // the neighbour's pieces, or nil until its bitfield arrives
	sealed, wants bool
	exports       bool // as in wire.Bitfield
	opened        time.Time
	partnership
	// offered is set once the neighbour has been sent this node's bitfield.
	offered bool

	// unannounced are the pieces gained since the last Have or Bitfield to the neighbour. needsNews has already found
	// that the neighbour has no use for unannounced[:checked].
	unannounced []int
	checked     int
	// useless counts the unneeded pieces that the neighbour sent in place of those requested.
	useless int
	// exhausted is set when pick found nothing to request, and is cleared when that may have changed.
	exhausted bool
}

func (n *neighbour) view(key source.Key) *view { return n.viewOf[key] }

func (h *neighbourhood) addView(n *neighbour, f *file) *view {
	v := &view{file: f, neighbour: n, opened: h.now}
	n.views = append(n.views, v)
	n.viewOf[f.key] = v
	f.views = append(f.views, v)
	return v
}

func (h *neighbourhood) dropView(v *view) {
	this := func(other *view) bool { return other == v }
	v.neighbour.views = slices.DeleteFunc(v.neighbour.views, this)
	delete(v.neighbour.viewOf, v.file.key)
	v.neighbour.used = h.now
	v.file.views = slices.DeleteFunc(v.file.views, this)
	v.file.invalidatePicks()
}

// decline ends the trade in a file with a neighbour.
func (h *neighbourhood) decline(v *view) {
	v.neighbour.link.Send(&wire.Decline{Key: v.file.key})
	h.dropView(v)
}

// invalidatePicks makes the next pick search every neighbour's copy of the file again.
func (f *file) invalidatePicks() {
	for _, v := range f.views {
		v.invalidatePick()
	}
}

func (v *view) invalidatePick() { v.exhausted, v.neighbour.exhausted = false, false }

// wanted reports whether this node wants the file from this neighbour. Another
// site's nodes are asked for pieces only on links that a lease opened.
func (v *view) wanted() bool {
	return v.file.wants() && (!v.neighbour.remote || v.neighbour.outbound)
}

// offer sends the neighbour this node's bitfield, unless the file is still being loaded.
func (h *neighbourhood) offer(v *view, ask bool) {
	f := v.file
	if f.held == nil {
		return
	}
	v.unannounced = nil
	v.checked = 0
	v.invalidatePick()
	v.offered = true
	v.neighbour.link.Send(&wire.Bitfield{
		Key: f.key, Held: wire.Pack(f.held), Sealed: f.state == wire.Sealed, Wants: v.wanted(), Ask: ask,
		Rack: h.rackID, Gateway: f.gateway(), Exports: f.entry.exports,
	})
	if !v.wanted() && !v.wants {
		h.dropView(v)
	}
}

// announce tells every neighbour concerned of a change other than a gained piece.
func (s *Swarm) announce(f *file) {
	if f.wants() {
		for _, n := range s.neighbours {
			if !n.remote && n.view(f.key) == nil {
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
	// If both ends sent their first bitfields at the same time, ours already answers the neighbour's Ask.
	answered := v.has == nil && v.offered
	v.has = m.Held.Unpack(f.layout.Pieces())
	v.sealed = m.Sealed
	v.wants = m.Wants
	v.gateway, v.exports = m.Gateway, m.Exports
	n.outside = s.Rack != "" && m.Rack != s.rackID && !n.remote
	n.partner = n.partner || v.partner()
	f.invalidatePicks()
	switch {
	case s.leftToExporter(v):
		s.decline(v)
		return
	case !v.wanted() && !v.wants:
		s.dropView(v)
		return
	case fresh || (m.Ask && !answered):
		s.offer(v, false)
	}
	s.pursueRepair(f)
}

func (s *Swarm) hearHave(n *neighbour, m *wire.Have) {
	v := n.view(m.Key)
	if v == nil || v.has == nil {
		return
	}
	for _, piece := range m.Pieces {
		if held := v.file.held; held == nil {
			v.invalidatePick()
		} else if !held.Test(uint(piece)) {
			v.invalidatePick()
			v.noteFresh(s.now, piece)
		}
		v.has.Set(uint(piece))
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
		if !v.neighbour.remote {
			v.unannounced = append(v.unannounced, piece)
		}
		if v.neighbour.follows.has(piece) && v.needsNews() {
			v.tell()
		}
	}
	s.cancel(func(r *request) bool { return r.file == f && r.piece == piece && r.job == nil && !r.allotted })
	s.serveParked(f, piece)
	return true
}

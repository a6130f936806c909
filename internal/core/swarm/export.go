package swarm

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A rack in which a release starts is like a lone holder: its link should carry every piece out once before it repeats
// any. So the gateways tell each other what has left. While one has pieces that have not, it meets a request for any
// other with Busy, and names them in its Ready.

// Export takes the coordinator's word on which machine of the rack sends a whole file to other racks.
func (s *Swarm) Export(m *wire.Export) {
	if m.Exporter {
		s.EnsureOpen(m.Key)
	}
	f := s.files[m.Key]
	if f == nil {
		return
	}
	f.entry.appointed, f.entry.exporter = s.now.Add(wire.ExportTerm), m.Exporter
	for _, v := range slices.Clone(f.views) {
		if !v.leftToExporter(s.now) {
			continue
		}
		if n := v.neighbour; n.last.Key == f.key && n.link.Queued() > 0 { // The exporter would not know of the piece, and send it again.
			s.Host.CancelUpload(n.link, n.last.ID)
		}
		s.decline(v)
	}
}

// leftToExporter reports whether the neighbour is in another rack, and must get the file from another machine of this one.
func (v *view) leftToExporter(now time.Time) bool {
	f := v.file
	return v.neighbour.outside && f.state == wire.Sealed && !f.entry.exporter && now.Before(f.entry.appointed)
}

// steersExports reports whether the node keeps track of what has left its rack.
func (f *file) steersExports() bool { return f.entry.share != nil || f.entry.exporter }

// noteAbroad records that a piece is outside the rack.
func (f *file) noteAbroad(piece int) { f.entry.abroad.Set(uint(piece)) }

// export is called when a piece is sent to another rack.
func (k *rack) export(f *file, piece int) {
	if f.entry.abroad.Test(uint(piece)) {
		return
	}
	f.noteAbroad(piece)
	// A lone holder sends each piece once, so its mates must take back from outside what it sends there.
	if f.state == wire.Sealed && f.entry.share == nil && f.unsent.Test(uint(piece)) && !f.entry.exports {
		f.entry.exports = true
		for _, v := range slices.Clone(f.views) {
			k.offer(v, v.has == nil)
		}
	}
	for _, n := range k.neighbours {
		if n.partner {
			n.link.Send(&wire.Exported{Key: f.key, Index: piece})
		}
	}
}

func (k *rack) hearExported(n *neighbour, f *file, m *wire.Exported) {
	if f != nil {
		f.noteAbroad(m.Index)
	}
	if v := n.view(m.Key); v != nil && v.exports {
		k.holderExported = k.now
	}
}

// unexported returns a new set of the held pieces that may be nowhere outside its rack.
func (f *file) unexported() *bitset.BitSet {
	pieces := f.held.Clone()
	pieces.InPlaceDifference(&f.entry.abroad)
	for _, v := range f.views {
		if v.has != nil && v.neighbour.outside && !v.neighbour.slow {
			pieces.InPlaceDifference(v.has)
		}
	}
	return pieces
}

// exportsFor returns the first file that a neighbour in another rack wants, and of which pieces have yet to leave this
// one, with those pieces. It returns nil if there is none.
func (n *neighbour) exportsFor() (*file, *bitset.BitSet) {
	for _, v := range n.views {
		if !n.outside || !v.wants || !v.file.steersExports() || v.file.route() != nil {
			continue
		}
		if pieces := v.file.unexported(); pieces.Any() {
			return v.file, pieces
		}
	}
	return nil, nil
}

// wastesExport reports whether a request would use the rack's link for a piece that can wait.
func (n *neighbour) wastesExport(f *file, piece int) bool {
	if !n.outside || !f.steersExports() || f.unexported().Test(uint(piece)) {
		return false
	}
	first, _ := n.exportsFor()
	return first != nil
}

// lacksExportSlot reports whether a neighbour in another rack must wait for the rack's link. The gateways divide between
// them as many slots as one node has, since every upload more makes each piece take longer to cross.
func (k *rack) lacksExportSlot(n *neighbour) bool {
	if !n.outside {
		return false
	}
	v := n.view(n.asked)
	if v == nil || v.file.entry.gateways < 2 || v.file.entry.exporter {
		return false
	}
	free := max(minSlots/2, k.slots.allSlots()/float64(v.file.entry.gateways))
	for _, other := range k.neighbours {
		if other.outside && other != n {
			free -= k.slots.slotsTaken(other)
		}
	}
	waits := func(other *neighbour) bool { return other.outside && !other.slow && !other.queued.IsZero() }
	return free < 0.5 || (n.queued.IsZero() && slices.ContainsFunc(k.neighbours, waits))
}

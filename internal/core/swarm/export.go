package swarm

import (
	"math"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A rack in which a release starts is like a lone holder: its link should carry every piece out once before it repeats
// any. So the gateways tell each other what has left. While one has pieces that have not, it meets a request for any
// other with Busy, and names them in its Ready.

// linkSlots is the least number of uploads that keep a rack's link full, where transfers stall on lost packets.
const linkSlots = 8

// Export takes the coordinator's word on which machine of the rack sends a whole file to other racks.
func (s *Swarm) Export(m *wire.Export) {
	if m.Exporter {
		s.EnsureOpen(m.Key)
	}
	f := s.files[m.Key]
	if f == nil {
		return
	}
	if m.Ended {
		f.entry.appointed, f.entry.exporter = time.Time{}, false
		s.announce(f)
		return
	}
	if !s.now.Before(f.entry.appointed) {
		f.entry.rounds = 0
	}
	f.entry.appointed, f.entry.exporter = s.now.Add(wire.ExportTerm), m.Exporter
	for _, v := range slices.Clone(f.views) {
		if !s.leftToExporter(v) {
			continue
		}
		if n := v.neighbour; n.last.Key == f.key && n.link.Queued() > 0 { // Dozens of uploads would hold up each other and the exporter's.
			s.Host.CancelUpload(n.link, n.last.ID)
		}
		s.decline(v)
	}
}

// leftToExporter reports whether the neighbour is in another rack, and must get the file from another machine of this one.
func (h *neighbourhood) leftToExporter(v *view) bool {
	return v.neighbour.outside && h.leavesExports(v.file)
}

// leavesExports reports whether another machine of the rack exports a file, and the node needs none of it from outside.
func (h *neighbourhood) leavesExports(f *file) bool {
	return !f.entry.exporter && h.now.Before(f.entry.appointed) && (f.state == wire.Sealed || h.wholeInRack(f))
}

// wholeInRack reports whether a sound mate has all of a file that the node is downloading.
func (h *neighbourhood) wholeInRack(f *file) bool {
	return f.state == wire.Partial && slices.ContainsFunc(f.views, func(v *view) bool {
		return v.sealed && !v.neighbour.outside && !v.neighbour.slow && h.healthy(v.neighbour)
	})
}

// lead compares the pieces that a gateway gains from a holder in its rack with those that leave the rack meanwhile.
type lead struct {
	// Since began, other racks have been waiting. The counts are of that moment.
	began            time.Time
	held, unexported int
	sent, received   int64
	until            time.Time // when the verdict ends
	told             bool      // the verdict as of the last tick
}

// outruns reports whether the rack's link is the limit for a release that starts in the rack.
func (k *rack) outruns() bool { return k.now.Before(k.lead.until) }

// reviewClog watches a whole copy, which gains nothing that could show a lead. Its uploads to several racks wait for the network,
// although they take a small part of what its port has lately sent.
func (k *rack) reviewClog() {
	waiting := 0
	for _, n := range k.neighbours {
		if v := n.view(n.asked); n.outside && n.delivery.Backlogged && v != nil && v.file.state == wire.Sealed && v.file.unexported().Any() {
			waiting++
		}
	}
	if waiting < minOutsiders || 2*lateFactor*k.up.latest > k.up.rate {
		k.unclogged = k.now
	}
}

// reviewLead is called at each tick.
func (k *rack) reviewLead(files []*file) {
	held, unexported, awaited := 0, 0, false
	for _, f := range files {
		if f.gateway() && f.held != nil && f.route() == nil && k.wholeInRack(f) {
			held, unexported = held+int(f.held.Count()), unexported+int(f.unexported().Count())
			awaited = awaited || slices.ContainsFunc(f.views, func(v *view) bool {
				n := v.neighbour
				return n.outside && v.wants && !n.slow && (n.uploading || !n.queued.IsZero())
			})
		}
	}
	l := &k.lead
	defer func() { k.urgent, l.told = k.urgent || k.outruns() != l.told, k.outruns() }()
	if k.reviewClog(); k.now.Sub(k.unclogged) >= lateAfter {
		l.until = k.now.Add(2 * stuckAfter)
	}
	gained, stayed := held-l.held, unexported-l.unexported
	switch {
	case !awaited, l.began.IsZero(), gained < 0:
	case k.now.Sub(l.began) < lateAfter || gained < 2*wellAhead:
		return
	case 2*stayed > gained && float64(k.up.sent-l.sent)*float64(gained) >= float64(k.down.received-l.received)*float64(gained-stayed):
		// The node has also sent as much as left the whole rack, so its uplink could carry that.
		l.until = k.now.Add(2 * max(stuckAfter, k.now.Sub(l.began)))
	}
	*l = lead{held: held, unexported: unexported, sent: k.up.sent, received: k.down.received, until: l.until, told: l.told}
	if awaited {
		l.began = k.now
	}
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
	if k.ownership.carries && !k.wholeInRack(f) {
		return
	}
	for _, n := range k.neighbours {
		if n.partner || (!n.outside && !n.remote && n.hasSealed(f)) { // A holder may yet become the exporter.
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
	var once bitset.BitSet
	for _, v := range f.views {
		switch {
		case v.has == nil || !v.neighbour.outside || v.neighbour.slow:
		case f.entry.rounds < 2:
			pieces.InPlaceDifference(v.has)
		default:
			pieces.InPlaceDifference(once.Intersection(v.has))
			once.InPlaceUnion(v.has)
		}
	}
	return pieces
}

// reviewRounds is called at each tick. A piece that has been sent may never have arrived, or its receiver may have stopped. Few
// would ask for just that piece. So once an exporter has sent all, it begins again with the pieces that no neighbour is known to
// have, and then with those that only one has.
func (k *rack) reviewRounds(files []*file) {
	exports := func(f *file) bool {
		return f.entry.exporter && f.state == wire.Sealed && k.now.Before(f.entry.appointed) &&
			slices.ContainsFunc(f.views, func(v *view) bool { return v.wants && v.neighbour.outside })
	}
	if k.now.Sub(k.roundBegan) < sampleTime || slices.ContainsFunc(files, func(f *file) bool { return exports(f) && f.unexported().Any() }) {
		return
	}
	for _, f := range files {
		if exports(f) {
			f.entry.abroad.ClearAll()
			f.entry.rounds++
			k.roundBegan = k.now
		}
	}
}

// exportsFor returns the first file that a neighbour in another rack wants, and of which pieces have yet to leave this
// one, with those pieces. It returns nil if there is none.
func (n *neighbour) exportsFor() (*file, *bitset.BitSet) {
	for _, v := range n.views {
		if !n.outside || !v.wants || v.file.held == nil || !v.file.steersExports() || v.file.route() != nil {
			continue
		}
		pieces := v.file.unexported()
		if pieces.InPlaceDifference(v.has); pieces.Any() {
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
// them as many slots as one node has, since every upload more makes each piece take longer to cross. On a thin link an upload takes
// next to nothing of the port, so the link's only user counts each as a whole slot.
func (k *rack) lacksExportSlot(n *neighbour) bool {
	v := n.view(n.asked)
	if !n.outside || v == nil {
		return false
	}
	e := &v.file.entry
	alone := k.ownership.carries || (e.exporter && k.now.Before(e.appointed))
	if !alone && e.gateways < 2 {
		return false
	}
	free := max(minSlots/2, k.slots.allSlots()/float64(max(e.gateways, 1)))
	if alone {
		free = max(linkSlots, k.slots.allSlots())
	}
	for _, other := range k.neighbours {
		if taken := k.slots.slotsTaken(other); other.outside && other != n && alone && !other.slow {
			free -= math.Ceil(taken)
		} else if other.outside && other != n {
			free -= taken
		}
	}
	waits := func(other *neighbour) bool { return other.outside && !other.slow && !other.queued.IsZero() }
	return free < 0.5 || (n.queued.IsZero() && slices.ContainsFunc(k.neighbours, waits))
}

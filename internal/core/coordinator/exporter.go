package coordinator

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Where the link of a holder's rack is slower than its ports, that rack has a release long before the others. Its machines
// would then all send through that one link, overrun it, and send the same pieces. So while few racks have a release that
// many wait for, the link of each gets one owner, the exporter. It sends each piece once before it repeats any, as a lone holder does.

const (
	// A file has exporters while its whole copies are in at most fewHolders racks, and leastImporters wait for it elsewhere.
	leastImporters = 8
	// An appointment lasts for wire.ExportTerm, and is renewed after exportRenewal.
	exportRenewal = wire.ExportTerm / 3
	// If no new piece leaves a rack for exportPatience, beyond the time that reports take, all its machines may export again.
	exportPatience = 3 * time.Second
	// importersPerExporter is how many gateways are sent to a new exporter.
	importersPerExporter = 8
)

// outlet is the way of one release out of one rack.
type outlet struct {
	rack    string
	release uint64
}

// export is an outlet's appointment. The release's files leave one after another, so they are judged together.
type export struct {
	outlet
	// files are the rack's holdings of the wanted files that it has whole.
	files    []*availability.Rack
	exporter *availability.Member
	// told has when each holding was last told who exports.
	told map[*availability.Holding]time.Time
	// abroad is how many pieces were outside the rack, as of moved. Failed is set if that stopped changing.
	abroad uint
	moved  time.Time
	failed bool
}

// reviewExports is called at each tick, with the time between a member's reports. A plan sends each piece out once by itself.
func (w *mesh) reviewExports(now time.Time, reports time.Duration, wanted []*availability.File, planned func(release uint64) bool) {
	var exports []*export
	for _, f := range wanted {
		tally := f.Tally()
		if len(tally.Wanters) < leastImporters || !wire.Plannable(f.Key) || planned(tally.Wants[0].Release) {
			continue
		}
		for _, h := range oneInEachRack(tally.Sealed) {
			if len(tally.Wanters)-count(h.Rack().Holdings, (*availability.Holding).Wants) < leastImporters {
				continue
			}
			way := outlet{h.Member.Rack, tally.Wants[0].Release}
			at := func(e *export) bool { return e.outlet == way }
			i := slices.IndexFunc(exports, at)
			if i < 0 {
				e := &export{outlet: way}
				if old := slices.IndexFunc(w.exports, at); old >= 0 {
					e, w.exports[old].files = w.exports[old], nil
				}
				i, exports = len(exports), append(exports, e)
			}
			exports[i].files = append(exports[i].files, h.Rack())
		}
	}
	w.exports, w.exporters = exports, map[*availability.Rack]*availability.Member{}
	for _, e := range exports {
		if e.exporter != nil || e.needed() {
			w.reviewExport(now, exportPatience+2*reports, e)
		}
	}
}

func count(holdings []*availability.Holding, match func(*availability.Holding) bool) (n int) {
	for _, h := range holdings {
		if match(h) {
			n++
		}
	}
	return n
}

func sealed(h *availability.Holding) bool { return h.State == wire.Sealed }

// oneInEachRack returns one of the holdings of each rack. It returns nil if they are in more than fewHolders, or if one is in none.
func oneInEachRack(holdings []*availability.Holding) (firsts []*availability.Holding) {
	for _, h := range holdings {
		known := slices.ContainsFunc(firsts, func(first *availability.Holding) bool { return first.Rack() == h.Rack() })
		if h.Rack() == nil || (!known && len(firsts) == fewHolders) {
			return nil
		}
		if !known {
			firsts = append(firsts, h)
		}
	}
	return firsts
}

// needed reports whether several of the rack's machines are far ahead of the other racks. A rack that has merely been the first to
// finish a file goes on as it was.
func (e *export) needed() bool {
	return slices.ContainsFunc(e.files, func(r *availability.Rack) bool {
		outruns := slices.ContainsFunc(r.Gateways, func(h *availability.Holding) bool { return h.Member.Uplink.Outruns })
		return outruns || (count(r.Holdings, sealed) > 1 && farToGo(r))
	})
}

// farToGo reports whether most of a sample of those that wait for a file outside a rack lack over a quarter of it.
func farToGo(r *availability.Rack) bool {
	wanters, far, near := r.Holdings[0].File().Tally().Wanters, 0, 0
	for i := 0; i < len(wanters); i += len(wanters)/leastImporters + 1 {
		if held := wanters[i].Held(); wanters[i].Rack() != r && 4*held.Count() < 3*held.Len() {
			far++
		} else if wanters[i].Rack() != r {
			near++
		}
	}
	return far > near
}

// reviewExport keeps one of a rack's machines appointed, and the others told.
func (w *mesh) reviewExport(now time.Time, patience time.Duration, e *export) {
	var abroad uint
	complete := true
	for _, r := range e.files {
		beyond := r.Holdings[0].File().Beyond(r)
		abroad, complete = abroad+beyond.Count(), complete && beyond.All()
	}
	if abroad != e.abroad || complete || e.exporter == nil {
		e.abroad, e.moved = abroad, now
	}
	if e.failed = e.failed || now.Sub(e.moved) > patience; e.failed {
		return
	}
	if best := e.choose(); best != e.exporter {
		e.exporter, e.told, e.moved = best, nil, now
		if best != nil {
			w.sendImporters(e.files[0].Holdings[0].File(), best)
		}
	}
	told := map[*availability.Holding]time.Time{}
	for _, r := range e.files {
		if !e.serves(e.exporter, r) {
			continue
		}
		w.exporters[r] = e.exporter
		for _, h := range r.Holdings {
			if !sealed(h) && !h.Gateway() {
				continue
			}
			if told[h] = e.told[h]; now.Sub(told[h]) >= exportRenewal {
				told[h] = now
				w.send(h.Member.Addr, &wire.Export{Key: h.File().Key, Exporter: h.Member == e.exporter})
			}
		}
	}
	e.told = told
}

// serves reports whether a member, which may be nil, has a file or is getting it.
func (*export) serves(m *availability.Member, r *availability.Rack) bool {
	if m == nil {
		return false
	}
	h := m.Holding(r.Holdings[0].File().Key)
	return h != nil && h.Usable() && (sealed(h) || h.Downloads())
}

// choose returns the exporter, or nil. The present one stays while it is sound, since it knows what has left. A gateway that is ahead
// of the other racks knows that too, and has links to them.
func (e *export) choose() (best *availability.Member) {
	if m := e.exporter; m != nil && !m.Uplink.Slow && !m.Uplink.Choked && e.serves(m, e.files[0]) {
		return m
	}
	for _, h := range e.files[0].Holdings {
		switch m := h.Member; {
		case m.Uplink.Slow || m.Uplink.Choked:
		case m.Uplink.Outruns && e.serves(m, e.files[0]):
			return m
		case sealed(h) && best == nil:
			best = m
		}
	}
	return best
}

// sendImporters has some gateways of different racks dial an exporter: their owners, if they have any.
func (w *mesh) sendImporters(f *availability.File, exporter *availability.Member) {
	wanters, racks := f.Tally().Wanters, []string{exporter.Rack}
	for i, start := 0, w.rand.IntN(len(wanters)); i < len(wanters) && len(racks) <= importersPerExporter && exporter.Neighbours < holderNeighbours; i++ {
		h := wanters[(start+i)%len(wanters)]
		if m := h.Member; h.Gateway() && (h.Owner() || !slices.ContainsFunc(h.Rack().Gateways, (*availability.Holding).Owner)) && !m.Uplink.Slow && !slices.Contains(racks, m.Rack) {
			racks = append(racks, m.Rack)
			exporter.Neighbours++
			w.send(m.Addr, &wire.Introduce{Key: f.Key, Partners: []wire.Addr{exporter.Addr}})
		}
	}
}

// reserved reports whether a holding is in another rack than the member, and leaves its export to another machine.
func (w *meeting) reserved(h *availability.Holding) bool {
	exporter := w.exporters[h.Rack()]
	return exporter != nil && h.Member != exporter && !w.inside(h)
}

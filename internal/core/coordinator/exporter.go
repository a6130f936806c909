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
	// An exporter is judged over exportSample, beyond the time that reports take, and over no fewer than samplePieces.
	exportSample = time.Second
	samplePieces = 8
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
	told     []telling
	// recruited is when importers were last sent to the exporter.
	recruited time.Time
	// replaced are the exporters that have fallen off. When none is left to try, all the machines export.
	replaced []*availability.Member
	// abroad has how many pieces of each file were outside the rack at the last review. Left is how many have left since sampled,
	// and best the most that have left in a second.
	abroad  map[*availability.Rack]uint
	left    uint
	sampled time.Time
	best    float64
}

// telling is when a holding was last told who exports.
type telling struct {
	*availability.Holding
	at time.Time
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
		w.reviewExport(now, exportSample+2*reports, e)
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

// needed reports whether several of the rack's machines are far ahead of the other racks with a file. A rack that has merely been
// the first to finish goes on as it was. So does one that is still downloading, unless its link is the limit.
func (e *export) needed(r *availability.Rack) bool {
	outruns := func(h *availability.Holding) bool { return h.Member.Uplink.Outruns }
	_, exported := e.abroad[r]
	return slices.ContainsFunc(r.Gateways, outruns) ||
		(count(r.Holdings, sealed) > 1 && (exported || slices.ContainsFunc(r.Holdings, outruns) || heldUp(r)))
}

// heldUp reports whether most of a sample of those that wait for a file outside a rack lack over a quarter of it, while their
// ports have room. Where ports are the limit, one exporter could only do less than several.
func heldUp(r *availability.Rack) bool {
	wanters, far, near := r.Holdings[0].File().Tally().Wanters, 0, 0
	for i := 0; i < len(wanters); i += len(wanters)/leastImporters + 1 {
		if held := wanters[i].Held(); wanters[i].Rack() != r && wanters[i].Member.Uplink.Roomy && 4*held.Count() < 3*held.Len() {
			far++
		} else if wanters[i].Rack() != r {
			near++
		}
	}
	return far > near
}

// reviewExport keeps one of a rack's machines appointed, and the others told.
func (w *mesh) reviewExport(now time.Time, sample time.Duration, e *export) {
	e.files = slices.DeleteFunc(e.files, func(r *availability.Rack) bool { return !e.needed(r) })
	if e.exporter != nil && e.fallsOff(now, sample) {
		e.replaced = append(e.replaced, e.exporter)
	}
	if best := e.choose(); best != e.exporter {
		e.exporter, e.left, e.sampled, e.best = best, 0, now, 0
		for i := range e.told {
			e.told[i].at = time.Time{}
		}
		e.recruited = time.Time{}
	}
	// A new coordinator may know only a few of the askers at first.
	if e.exporter != nil && e.left == 0 && e.best == 0 && now.Sub(e.recruited) >= spreadTime {
		e.recruited = now
		w.sendImporters(e.files[0].Holdings[0].File(), e.exporter)
	}
	w.tellExporter(now, e)
}

// tellExporter renews the appointment for the machines that other racks may ask, and ends it for the files that no longer need one.
func (w *mesh) tellExporter(now time.Time, e *export) {
	earlier := map[*availability.Holding]time.Time{}
	for _, t := range e.told {
		if earlier[t.Holding] = t.at; e.exporter == nil || !slices.Contains(e.files, t.Rack()) {
			w.send(t.Member.Addr, &wire.Export{Key: t.File().Key, Ended: true})
		}
	}
	e.told = nil
	for _, r := range e.files {
		if !serves(e.exporter, r) {
			continue
		}
		w.exporters[r] = e.exporter
		for _, h := range r.Holdings {
			if !sealed(h) && !h.Gateway() {
				continue
			}
			if now.Sub(earlier[h]) >= exportRenewal {
				earlier[h] = now
				w.send(h.Member.Addr, &wire.Export{Key: h.File().Key, Exporter: h.Member == e.exporter})
			}
			e.told = append(e.told, telling{h, earlier[h]})
		}
	}
}

// fallsOff reports whether pieces have stopped leaving the rack, or leave at under half of the exporter's best rate.
func (e *export) fallsOff(now time.Time, sample time.Duration) bool {
	abroad, complete := map[*availability.Rack]uint{}, true
	for _, r := range e.files {
		beyond := r.Holdings[0].File().Beyond(r)
		abroad[r], complete = beyond.Count(), complete && beyond.All()
		if before, known := e.abroad[r]; known && abroad[r] > before {
			e.left += abroad[r] - before
		}
	}
	e.abroad = abroad
	took := now.Sub(e.sampled)
	expected := e.best * took.Seconds()
	if !complete && (took < sample || (max(float64(e.left), expected) < samplePieces && (e.best > 0 || took < 2*sample))) {
		return false
	}
	fell := !complete && float64(2*e.left) <= expected
	if !complete {
		e.best = max(e.best, float64(e.left)/took.Seconds())
	}
	e.left, e.sampled = 0, now
	return fell
}

// serves reports whether a member, which may be nil, has a file or is getting it.
func serves(m *availability.Member, r *availability.Rack) bool {
	if m == nil {
		return false
	}
	h := m.Holding(r.Holdings[0].File().Key)
	return h != nil && h.Usable() && (sealed(h) || h.Downloads())
}

// choose returns the exporter, or nil. The present one stays while it is sound, since it knows what has left. A gateway that is ahead
// of the other racks knows that too, and has links to them. Otherwise the whole copy with the best uplink does.
func (e *export) choose() (best *availability.Member) {
	sound := func(m *availability.Member) bool {
		return serves(m, e.files[0]) && !m.Uplink.Slow && !m.Uplink.Choked && !slices.Contains(e.replaced, m)
	}
	if len(e.files) == 0 {
		return nil
	}
	if sound(e.exporter) {
		return e.exporter
	}
	for _, h := range e.files[0].Holdings {
		switch m := h.Member; {
		case !sound(m):
		case m.Uplink.Outruns && !sealed(h):
			return m
		case sealed(h) && (best == nil || m.Uplink.Rate > best.Uplink.Rate):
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

package coordinator

import (
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Where the link of a holder's rack is slower than its ports, that rack has the whole file long before the others. Its machines
// would then all send through that one link, and each would send the same pieces. So while few racks have a file that many wait for,
// one machine in each is the file's only exporter. It sends each piece once before it repeats any, as a lone holder does.

const (
	// A file has exporters while its whole copies are in at most fewHolders racks, and leastImporters wait for it.
	leastImporters = 8
	// An appointment lasts for wire.ExportTerm, and is renewed after exportRenewal.
	exportRenewal = wire.ExportTerm / 3
	// If no new piece leaves a rack for exportPatience, all its machines may export again.
	exportPatience = 4 * time.Second
	// importersPerExporter is how many gateways are sent to a new exporter.
	importersPerExporter = 8
)

// export is one rack's appointment for one file.
type export struct {
	exporter *availability.Member
	// told is when the rack's whole copies were last told, and copies how many there were.
	told   time.Time
	copies int
	// abroad is how many pieces were outside the rack, as of moved. Failed is set if that stopped growing.
	abroad uint
	moved  time.Time
	failed bool
}

// reviewExports is called at each tick. A plan sends each piece out once by itself.
func (w *mesh) reviewExports(now time.Time, wanted []*availability.File, planned func(release uint64) bool) {
	exports := map[*availability.Rack]*export{}
	chosen := map[string]*availability.Member{} // One machine exports all the files, so that one set of links serves them.
	for _, f := range wanted {
		tally := f.Tally()
		if len(tally.Wanters) < leastImporters || !wire.Plannable(f.Key) || planned(tally.Wants[0].Release) {
			continue
		}
		for _, copies := range byRack(tally.Sealed) {
			rack, name := copies[0].Rack(), copies[0].Member.Rack
			if len(copies) < 2 || len(tally.Wanters)-len(rack.Holdings) < leastImporters-len(copies) {
				continue
			}
			e := w.exports[rack]
			if e == nil {
				e = &export{moved: now}
			}
			exports[rack] = e
			w.reviewExport(now, e, copies, chosen[name])
			chosen[name] = e.exporter
		}
	}
	w.exports = exports
}

// byRack groups the holdings that are in racks. It returns nil if they are in more than fewHolders.
func byRack(holdings []*availability.Holding) (racks [][]*availability.Holding) {
	for _, h := range holdings {
		i := slices.IndexFunc(racks, func(mates []*availability.Holding) bool { return mates[0].Rack() == h.Rack() })
		switch {
		case h.Rack() == nil, i < 0 && len(racks) == fewHolders:
			return nil
		case i < 0:
			racks = append(racks, []*availability.Holding{h})
		default:
			racks[i] = append(racks[i], h)
		}
	}
	return racks
}

// reviewExport keeps one of a rack's whole copies appointed. Preferred may be nil.
func (w *mesh) reviewExport(now time.Time, e *export, copies []*availability.Holding, preferred *availability.Member) {
	f := copies[0].File()
	if abroad := f.Beyond(copies[0].Rack()); abroad.Count() != e.abroad || abroad.All() {
		e.abroad, e.moved = abroad.Count(), now
	}
	if e.failed = e.failed || now.Sub(e.moved) > exportPatience; e.failed {
		return
	}
	holds := func(m *availability.Member) bool {
		return slices.ContainsFunc(copies, func(h *availability.Holding) bool { return h.Member == m })
	}
	changed := !holds(e.exporter) || (e.exporter.Uplink.Slow && now.Sub(e.told) >= exportRenewal)
	if changed {
		sound := slices.IndexFunc(copies, func(h *availability.Holding) bool { return !h.Member.Uplink.Slow })
		if e.exporter = copies[max(sound, 0)].Member; holds(preferred) && !preferred.Uplink.Slow {
			e.exporter = preferred
		}
	}
	if !changed && e.copies == len(copies) && now.Sub(e.told) < exportRenewal {
		return
	}
	e.told, e.copies = now, len(copies)
	for _, h := range copies {
		w.send(h.Member.Addr, &wire.Export{Key: f.Key, Exporter: h.Member == e.exporter})
	}
	if changed && e.exporter != preferred && e.exporter.Neighbours < holderNeighbours {
		w.sendImporters(f, e.exporter)
	}
}

// sendImporters has some gateways of different racks dial an exporter.
func (w *mesh) sendImporters(f *availability.File, exporter *availability.Member) {
	wanters, racks := f.Tally().Wanters, []string{exporter.Rack}
	for i, start := 0, w.rand.IntN(len(wanters)); i < len(wanters) && len(racks) <= importersPerExporter; i++ {
		h := wanters[(start+i)%len(wanters)]
		if m := h.Member; h.Gateway() && !m.Uplink.Slow && !slices.Contains(racks, m.Rack) {
			racks = append(racks, m.Rack)
			exporter.Neighbours++
			w.send(m.Addr, &wire.Introduce{Key: f.Key, Partners: []wire.Addr{exporter.Addr}})
		}
	}
}

// reserved reports whether a holding is in another rack than the member, and leaves its export to another machine.
func (w *meeting) reserved(h *availability.Holding) bool {
	e := w.exports[h.Rack()]
	return e != nil && !e.failed && h.State == wire.Sealed && h.Member != e.exporter && !w.inside(h)
}

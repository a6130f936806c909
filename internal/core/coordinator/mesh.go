package coordinator

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// introductions is how many peers are named to a member that has too few neighbours.
	introductions = 4
	// gatewaysPerRack is how many members of a rack bring a file in. One has the bandwidth for that, but with a few the
	// loss of one costs nothing, and other racks take little of any one uplink.
	gatewaysPerRack = 6
	// maxPartners bounds the other gateways that one is introduced to.
	maxPartners = 15
	// Gateways are sent to the holders of a file while it has at most fewHolders, until those have holderNeighbours.
	fewHolders       = 4
	holderNeighbours = 40
	// farBehind is how many more pieces than a gateway its mate must have, to show that it does not keep up.
	farBehind = 64
	// rejoinTime is how long most members take to report to a new coordinator.
	rejoinTime = 3 * time.Second
)

// mesh introduces the members that want a file to those that hold or want it. A member of a rack meets its mates, and
// only the rack's gateways meet others too. Package swarm has them bring each piece in once.
type mesh struct {
	rand *rand.Rand
	send func(wire.Addr, wire.Message)
	// began is when this coordinator took over.
	began time.Time

	// These are for rescue.go.
	files   map[*availability.File]*spread // for each wanted file of which the site had pieces at the last sample
	sampled time.Time
	// These are for exporter.go.
	exports   []*export
	exporters map[*availability.Rack]*availability.Member
}

// meeting is the mesh's answer to one report. A link carries every file that its ends have in common, so the member is
// introduced once for all the files that the same peers can serve.
type meeting struct {
	*mesh
	now    time.Time
	member *availability.Member
	// named are the peers that it has been told of, and partners and rescuers those that it has been told to dial.
	named, partners, rescuers []*availability.Member
	// appointed are the releases for which it has been made a gateway, and owned those for which it is its rack's first.
	appointed, owned []uint64
}

// introduce answers the report of one holding. Joined is set if the report is the first to call it a gateway's.
func (w *meeting) introduce(h *availability.Holding, report wire.Holding, joined bool) {
	if !h.Downloads() {
		return
	}
	intro := wire.Introduce{Key: report.Key}
	rack := h.Rack()
	if rack != nil && !report.Gateway {
		if slices.Contains(w.appointed, h.Want.Release) {
			h.Appoint(slices.Contains(w.owned, h.Want.Release))
			joined = true
		} else if report.First && (h.Gateway() || (needsGateway(h) && !w.mayHaveGateways(h))) {
			w.appoint(h, &intro)
		}
	}
	if rack != nil && (joined || (report.Lonely && h.Gateway())) { // After a pause it may have lost its links.
		w.addPartners(h, &intro)
	}
	switch {
	case !report.Lonely:
	case rack == nil:
		intro.Peers = w.name(h.File(), h.File().Holdings, anyone)
	case h.Gateway() && !intro.Gateway:
		intro.Outside = w.nameOutside(h)
		fallthrough
	default:
		intro.Peers = w.name(h.File(), rack.Holdings, w.inside)
	}
	if intro.Gateway || len(intro.Peers)+len(intro.Outside)+len(intro.Partners) > 0 {
		w.send(w.member.Addr, new(intro))
	}
}

func anyone(*availability.Holding) bool { return true }

func (w *meeting) inside(h *availability.Holding) bool { return h.Member.Rack == w.member.Rack }

// outside reports whether a holding is in another rack, and is the way out of it. Where there are gateways, only they can
// see to it that each piece leaves once before any leaves twice.
func (w *meeting) outside(h *availability.Holding) bool {
	return !w.inside(h) && (h.Rack() == nil || h.Gateway() || len(h.Rack().Gateways) == 0)
}

// nameOutside draws peers in other racks for a gateway. An owner meets other owners first, since those may be all that trade, and the
// other gateways first meet each other.
func (w *meeting) nameOutside(h *availability.Holding) []wire.Addr {
	f := h.File()
	alike := func(other *availability.Holding) bool {
		return w.outside(other) && (other.Owner() == h.Owner() || !other.Gateway())
	}
	return append(w.name(f, f.Exporters(), alike), w.name(f, f.Exporters(), w.outside)...)
}

// mayHaveGateways reports whether a holding is being supplied by gateways that have yet to report to this coordinator.
func (w *meeting) mayHaveGateways(h *availability.Holding) bool {
	return w.now.Sub(w.began) < rejoinTime && h.Held().Any()
}

// needsGateway reports whether a holding's rack has too few gateways that can be expected to keep it supplied.
func needsGateway(h *availability.Holding) bool {
	sound := 0
	for _, g := range h.Rack().Gateways {
		if up := g.Member.Uplink; !up.Slow && !up.Choked && g.Held().Count()+farBehind > h.Held().Count() {
			sound++
		}
		if sound == gatewaysPerRack {
			return false
		}
	}
	return true
}

// appoint makes the member a gateway for a holding's release, and adds to an introduction what it needs for that.
func (w *meeting) appoint(h *availability.Holding, intro *wire.Introduce) {
	h.Appoint(h.Owner() || (len(h.Rack().Gateways) == 0 && h.Held().None())) // Otherwise its rack may have yet to report.
	w.appointed = append(w.appointed, h.Want.Release)
	if h.Owner() {
		w.owned = append(w.owned, h.Want.Release)
	}
	intro.Gateway, intro.Owner = true, h.Owner()
	intro.Outside = w.nameOutside(h)
	w.addPartners(h, intro)
	w.addHolder(h, intro)
}

// addHolder has a gateway dial one of the few machines at which a release starts, unless its own rack has one. Such a holder
// can supply other racks sooner than its mates could.
func (w *meeting) addHolder(h *availability.Holding, intro *wire.Introduce) {
	sealed := h.File().Tally().Sealed
	if len(sealed) > fewHolders || slices.ContainsFunc(sealed, w.inside) {
		return
	}
	hasRoom := func(holder *availability.Holding) bool { return holder.Member.Neighbours < holderNeighbours }
	if holder := w.draw(sealed, hasRoom); holder != nil {
		holder.Neighbours++
		intro.Partners = append(intro.Partners, holder.Addr)
	}
}

// addPartners has a gateway dial the others of its rack, and the mate that has most of the file. It then knows what the
// rack has, and what is on its way.
func (w *meeting) addPartners(h *availability.Holding, intro *wire.Introduce) {
	rack := h.Rack()
	richest, most := h, h.Held().Count()
	for _, mate := range rack.Holdings {
		if held := mate.Held().Count(); held > most && !mate.Member.Uplink.Slow {
			richest, most = mate, held
		}
	}
	for _, partner := range append(slices.Clip(rack.Gateways[:min(len(rack.Gateways), maxPartners)]), richest) {
		if partner != h && !slices.Contains(w.partners, partner.Member) && len(w.partners) <= maxPartners {
			w.partners = append(w.partners, partner.Member)
			intro.Partners = append(intro.Partners, partner.Member.Addr)
		}
	}
}

// name draws peers for a file from some of its holdings. Those that have been named for other files count, and are not
// named again.
func (w *meeting) name(f *availability.File, from []*availability.Holding, suits func(*availability.Holding) bool) (peers []wire.Addr) {
	short := introductions
	for _, other := range w.named {
		if h := other.Holding(f.Key); short > 0 && h != nil && h.Usable() && suits(h) {
			short--
		}
	}
	for range short {
		other := w.draw(from, func(h *availability.Holding) bool { return suits(h) && !slices.Contains(w.named, h.Member) })
		if other == nil {
			break
		}
		other.Neighbours++
		peers = append(peers, other.Addr)
		w.named = append(w.named, other)
	}
	return peers
}

// draw picks two other members at random whose holdings are usable and suit, and returns the one with fewer neighbours, or
// nil. With one pick, the members that arrived early would collect too many neighbours. With the least busy of all,
// those that arrive late would form a chain.
func (w *meeting) draw(from []*availability.Holding, suits func(*availability.Holding) bool) (best *availability.Member) {
	for range min(2, len(from)) {
		start := w.rand.IntN(len(from))
		for i := range from {
			if h := from[(start+i)%len(from)]; h.Member != w.member && h.Usable() && !w.reserved(h) && suits(h) {
				if best == nil || h.Member.Neighbours < best.Neighbours {
					best = h.Member
				}
				break
			}
		}
		if best == nil {
			break
		}
	}
	return best
}

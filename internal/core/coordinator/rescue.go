package coordinator

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member is starved of a file while none of its neighbours has a piece that it lacks. That is usual, since it may be
// waiting for the origin. But if the site has had such a piece for a while, the member is introduced to a holder.

const (
	// spreadTime is how long a new piece is given to spread before a member that lacks it is sent to its holders.
	spreadTime = 500 * time.Millisecond
	// rescuesPerSample bounds the searches for one file in each spreadTime, in the site and in each rack. Otherwise, when
	// pieces are merely spreading slowly, every member would be sent to the few that are ahead. One link is enough to join
	// two groups that have no connection.
	rescuesPerSample = 8
	// rescuesPerReport bounds the files for which one report leads to a search.
	rescuesPerReport = 16
	// crowded is more neighbours than a member looks for by itself.
	crowded = 20
	// stallTime is how long a member of a rack may gain none of the pieces that the site has, before it is made a gateway
	// whatever its mates are doing. It is as long again for each gateway that the rack has.
	stallTime = 1500 * time.Millisecond
	// Once a file has been wanted for reserveWait, a starved member is sent to reservesPerReport more of its stored copies.
	reserveWait       = 2 * time.Second
	reservesPerReport = 2
)

// spread has the last two samples of the pieces that the site holds of one file. Expected is the older one: those
// pieces have had time to spread, so every member ought to be able to get them.
type spread struct {
	expected, latest *bitset.BitSet
	began            time.Time
	// searches counts those since the last sample, by rack. Nil stands for the whole site.
	searches map[*availability.Rack]int
	resorted map[*availability.Rack]bool
	stalls   map[*availability.Rack]stall
}

// stall is a starved member that is watched for its rack, and how many pieces it has had since when.
type stall struct {
	holding *availability.Holding
	held    uint
	since   time.Time
}

// sample records which pieces the site holds, once every spreadTime. It reports whether a sample was due.
func (w *mesh) sample(now time.Time, wanted []*availability.File) bool {
	if now.Sub(w.sampled) < spreadTime {
		return false
	}
	files := map[*availability.File]*spread{}
	for _, f := range wanted {
		once := f.Tally().Once
		if once.None() {
			continue
		}
		s := w.files[f]
		if s == nil {
			s = &spread{began: now, latest: f.None(), stalls: map[*availability.Rack]stall{}}
		}
		s.expected, s.latest = s.latest.Intersection(once), once
		s.searches, s.resorted = map[*availability.Rack]int{}, map[*availability.Rack]bool{}
		files[f] = s
	}
	w.files = files
	w.sampled = now
	return true
}

// rescueAll looks for holders of the files that the member is starved of. It runs at each report, since only then is
// it certain what the member holds.
func (w *meeting) rescueAll() {
	var searched []*availability.Holding
	for _, h := range w.member.Starved() {
		s := w.files[h.File()]
		if s == nil || (h.State != wire.Doubted && s.expected.DifferenceCardinality(h.Held()) == 0) {
			continue
		}
		if w.rescue(h, s) {
			searched = append(searched, h)
		}
		if len(searched) == rescuesPerReport {
			break
		}
	}
	w.tryReserves(searched)
}

// tryReserves has a member that gets nothing from the holders of some files dial others that merely store one of them.
// Only a few stored copies are made holdings, and it may be cut off from just those.
func (w *meeting) tryReserves(starved []*availability.Holding) {
	starved = slices.DeleteFunc(starved, func(h *availability.Holding) bool {
		return w.member.Supplied(h.Want.Release) || w.now.Sub(w.files[h.File()].began) < reserveWait || !h.File().HasReserves()
	})
	if len(starved) == 0 {
		return
	}
	f := starved[w.rand.IntN(len(starved))].File()
	if reserves := f.DrawReserves(w.rand, reservesPerReport); len(reserves) > 0 {
		w.send(w.member.Addr, &wire.Introduce{Key: f.Key, Partners: reserves})
	}
}

// rescue introduces the member to one that has what it needs of a file, and reports whether it searched for one.
func (w *meeting) rescue(own *availability.Holding, s *spread) bool {
	f, rack := own.File(), own.Rack()
	idle := !w.member.Supplied(own.Want.Release) // Otherwise the file's turn may not have come yet.
	needed := s.expected.Difference(own.Held())
	supplies := func(h *availability.Holding) bool {
		if own.State == wire.Doubted {
			return h.State == wire.Sealed
		}
		return h.Held().IntersectionCardinality(needed) > 0
	}
	intro := &wire.Introduce{Key: f.Key, Rescue: true}
	if rack != nil && !own.Gateway() && own.State != wire.Doubted {
		if !w.stalled(s, own) && !slices.Contains(w.appointed, own.Want.Release) {
			if !s.maySearch(rack, idle) {
				return false
			}
			if w.sendRescuer(intro, supplies, rack.Holdings, s.lastResort(rack, idle, rack.Holdings)) || !idle || !needsGateway(own) {
				return true
			}
		}
		appointment := &wire.Introduce{Key: f.Key}
		w.appoint(own, appointment)
		w.send(w.member.Addr, appointment)
	}
	if !s.maySearch(nil, idle) {
		return false
	}
	intro.Gateway = own.Gateway() // The file by which it was appointed may have been finished first.
	w.sendRescuer(intro, supplies, f.Exporters(), s.lastResort(nil, idle, f.Holdings))
	return true
}

// maySearch counts a search in the site or a rack, and reports whether the sample has room for it.
func (s *spread) maySearch(rack *availability.Rack, idle bool) bool {
	s.searches[rack]++
	return s.searches[rack] <= rescuesPerSample || (idle && !s.resorted[rack])
}

// lastResort returns the holdings that may be tried whatever their state. It does so once in each sample, for the
// site or a rack, and only to a member that is idle.
func (s *spread) lastResort(rack *availability.Rack, idle bool, all []*availability.Holding) []*availability.Holding {
	if !idle || s.resorted[rack] {
		return nil
	}
	s.resorted[rack] = true
	return all
}

// sendRescuer completes and sends an introduction, if some holder supplies. A holder whose uplink is
// slow, or that has many neighbours already, could not serve another well. One such holder is still tried in each
// sample, as a last resort, in case its present neighbours are not passing pieces on.
func (w *meeting) sendRescuer(
	intro *wire.Introduce, supplies func(*availability.Holding) bool, from, lastResort []*availability.Holding,
) bool {
	var other *availability.Member
	for _, m := range w.rescuers {
		if h := m.Holding(intro.Key); h != nil && h.Usable() && !w.reserved(h) && supplies(h) && (intro.Gateway || w.inside(h)) {
			other = m
		}
	}
	if other == nil {
		other = w.draw(from, func(h *availability.Holding) bool {
			return !h.Member.Uplink.Slow && h.Member.Neighbours < crowded && (w.inside(h) || w.outside(h)) && supplies(h)
		})
	}
	if other == nil {
		other = w.draw(lastResort, supplies)
	}
	if other == nil {
		return false
	}
	if !slices.Contains(w.rescuers, other) {
		other.Neighbours++
		w.rescuers = append(w.rescuers, other)
	}
	intro.Peers = []wire.Addr{other.Addr}
	w.send(w.member.Addr, intro)
	return true
}

// stalled reports whether a starved member has gained nothing of a release for stallTime. It watches one member of each rack at a
// time, so a rack whose link is merely slow gains gateways only slowly.
func (w *meeting) stalled(s *spread, h *availability.Holding) bool {
	watched := s.stalls[h.Rack()]
	if o := watched.holding; o == nil || !o.Starved() || !o.Member.Present() || o.Gateway() || (o == h && w.progress(h) != watched.held) {
		watched = stall{h, w.progress(h), w.now}
		s.stalls[h.Rack()] = watched
	}
	return watched.holding == h && w.now.Sub(watched.since) > stallTime*time.Duration(1+len(h.Rack().Gateways))
}

// progress counts the pieces that the member has of the files that it wants with a holding's. They come one after another.
func (w *meeting) progress(of *availability.Holding) (pieces uint) {
	for f := range w.files {
		if h := w.member.Holding(f.Key); h != nil && h.Want.Release == of.Want.Release {
			pieces += h.Held().Count()
		}
	}
	return pieces
}

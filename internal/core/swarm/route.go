package swarm

import (
	"cmp"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/swarm/pick"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// While a release follows the coordinator's plan (package coordinator/plan), the node takes each stripe of its files from one
// parent, and nothing from its other neighbours. It asks for a piece as soon as the parent announces it, so a machine that
// joins late passes on at once what its children lack. It fills its own gaps when the parent has nothing new.
//
// The plan leaves each uplink room for its children, so their requests need no slots.

// planHorizon is horizon for a parent. The node has no other supplier to fill a gap, and no port has time to make one up.
const planHorizon = 50 * time.Millisecond

// maxPlanned bounds the open requests on one link to a parent.
const maxPlanned = 64

// stripeSet has a bit for each of some stripes.
type stripeSet uint8

const allStripes stripeSet = 1<<wire.Stripes - 1

func (set stripeSet) has(piece int) bool { return set>>wire.StripeOf(piece)&1 == 1 }

// pattern returns the pieces of the stripes, for pick.Offer.KeepPattern.
func (set stripeSet) pattern() uint64 { return uint64(set) * 0x5555555555555555 }

// route is the node's place in the plan for one release.
type route struct {
	parents [wire.Stripes]wire.Addr
	// feeders, if there are any, stand in for the parents; see feeders.go.
	feeders []feeder
	// edge is as in wire.Plan. Relays are the stripes that the node does not probe, and early those that it takes while
	// their pieces are still arriving at the parent.
	edge          bool
	relays, early stripeSet
	// lastOlder is the stripe of the last request for a piece that had not been announced.
	lastOlder stripeSet
	// heard is when a parent last announced a piece.
	heard time.Time
	// wide is set while one connection to a parent has fallen well behind, as it does when a core is the limit. Only then are more
	// used, since TCP shares a port by connections, and they would take from the parent's other child.
	wide bool
	// fresh are the pieces that the parents have announced, oldest first, until they are requested.
	fresh  []announcement
	watch  routeWatch
	intake intake
}

type announcement struct {
	file  *file
	piece int
	heard time.Time
}

// from returns the stripes that a neighbour supplies.
func (r *route) from(n *neighbour) (set stripeSet) {
	if r.feeds(n) {
		return allStripes
	}
	for stripe, parent := range r.parents {
		if n.is(parent) && !n.remote {
			set |= 1 << stripe
		}
	}
	return set
}

// route returns the route that the file follows, or nil if it spreads through the mesh.
func (f *file) route() *route {
	if !f.wants() || f.state != wire.Partial || f.repair.guided || !wire.Plannable(f.key) {
		return nil
	}
	return f.release.route
}

// leftToPlan reports whether the plan keeps the mesh from asking the neighbour for the file.
func (v *view) leftToPlan() bool { return v.file.route() != nil }

// Follow takes the node's place in a plan, or the end of the plan.
func (s *Swarm) Follow(m *wire.Plan) {
	release := s.releases[m.Release]
	if release == nil {
		return
	}
	if len(m.Parents) == 0 {
		s.leavePlan(release)
		return
	}
	if release.route == nil {
		release.route = &route{intake: intake{began: s.now, from: s.down.received}}
	}
	r := release.route
	r.edge, r.relays = m.Edge, allStripes&^stripeSet(m.Probes)
	s.chooseEarly(r)
	for stripe, parent := range m.Parents {
		if parent == r.parents[stripe] {
			continue
		}
		s.cancelStripe(r, stripe)
		r.parents[stripe] = parent
		r.fresh = slices.DeleteFunc(r.fresh, func(a announcement) bool { return wire.StripeOf(a.piece) == stripe })
		r.watch.restart(s.now, stripe, int(m.Depth))
		s.connectRelease(release, parent)
	}
	s.setFeeders(release, m.Feeders)
}

// connectRelease starts to trade the wanted files of a release with a peer.
func (s *Swarm) connectRelease(release *release, peer wire.Addr) {
	for _, f := range s.order {
		if f.release == release && f.wants() {
			s.connect(f, peer, true)
		}
	}
}

// cancelStripe withdraws the requests to a stripe's parent. Only at the start may the piece that is on its way come. Later the
// parent is probably being left for its slowness, and a piece that is being relayed holds up all that follows it on the links below.
func (s *Swarm) cancelStripe(r *route, stripe int) {
	for _, n := range s.neighbours {
		for i, q := range n.requests {
			coming := i == 0 && !q.ahead && r.watch.starting(s.now, stripe)
			if q.route == r && wire.StripeOf(q.piece) == stripe && !q.cancelled && !coming {
				s.withdraw(n, q)
			}
		}
	}
}

func (s *Swarm) leavePlan(r *release) {
	s.cancel(func(q *request) bool { return q.ahead && q.route == r.route })
	for _, f := range s.order {
		if f.route() != nil && f.release == r && f.held != nil && s.Rack != "" { // It may be the only one in its rack to have some.
			f.held.CopyFull(&f.entry.hoard.pieces)
		}
	}
	r.route = nil
	s.invalidatePicks()
}

func (s *Swarm) invalidatePicks() {
	for _, f := range s.order {
		f.invalidatePicks()
	}
}

// noteFresh is called when a neighbour announces a piece that the node lacks.
func (v *view) noteFresh(now time.Time, piece int) {
	r := v.file.route()
	if r == nil || len(r.feeders) > 0 || !r.from(v.neighbour).has(piece) || v.has.Test(uint(piece)) {
		return
	}
	r.fresh, r.heard = append(r.fresh, announcement{v.file, piece, now}), now
	if !v.neighbour.twin {
		r.watch.announced(piece, v.file.layout.Length(piece))
	}
	for _, q := range v.neighbour.requests {
		if q.ahead && q.file == v.file && q.piece == piece {
			q.ahead, q.announced = false, now
		}
	}
}

// followRoutes gives each parent enough requests to keep its links busy.
func (s *Swarm) followRoutes() {
	planned := s.planned()
	for _, n := range s.neighbours {
		n.tellFollowed(followed(planned, n))
	}
	for _, release := range planned {
		if s.now.Before(release.pausedUntil) {
			continue
		}
		r := release.route
		if len(r.feeders) > 0 {
			s.askFeeders(r)
			continue
		}
		var full stripeSet
		var latest [wire.Stripes]announcement
		r.fresh = slices.DeleteFunc(r.fresh, func(a announcement) bool {
			done := !full.has(a.piece) && s.askFresh(r, a)
			if done {
				latest[wire.StripeOf(a.piece)] = a
			} else {
				full |= 1 << wire.StripeOf(a.piece)
			}
			return done
		})
		r.wide = len(r.fresh) >= wellAhead || (r.wide && len(r.fresh) > 0)
		for _, a := range latest {
			if a.file != nil && r.relays.has(a.piece) && !full.has(a.piece) {
				s.askAhead(r, a.file, a.piece)
			}
		}
		for asked := true; asked; {
			asked = false
			for _, n := range s.neighbours {
				if stripes := r.from(n); stripes != 0 && s.askOlder(r, n, stripes) {
					asked = true
				}
			}
		}
	}
}

// followed returns what the node takes from a neighbour, of any release.
func followed(planned []*release, n *neighbour) (follows wire.Follows) {
	for _, release := range planned {
		stripes := release.route.from(n)
		follows.Stripes |= uint8(stripes)
		follows.Early |= uint8(stripes & release.route.early)
		follows.Edge = follows.Edge || (stripes != 0 && release.route.edge)
	}
	return follows
}

// tellFollowed tells a neighbour that it has become a parent, or has ceased to be one.
func (n *neighbour) tellFollowed(follows wire.Follows) {
	if follows != n.followed && len(n.views) > 0 && n.views[0].offered { // A link must begin with a Bitfield.
		for _, v := range n.views {
			v.tell()
		}
		n.followed = follows
		n.link.Send(&follows)
	}
}

// chooseEarly decides whether the node relays pieces as they arrive. That spares each hop the time of two pieces, and costs
// a second hash. So it stops once pieces turn out to be quick, or coded, or to come as fast as a core could take them.
func (s *Swarm) chooseEarly(r *route) {
	const quick = 10 * time.Millisecond
	gap := r.watch.gap()
	if r.early = r.relays; r.edge {
		r.early = 0
	}
	for _, n := range s.neighbours {
		if r.from(n) != 0 && (n.saved > 0 || (gap > 0 && (gap < quick || n.rate > coreRate))) {
			r.early = 0
		}
	}
}

// planned returns the releases that have routes, in an order that replays.
func (s *Swarm) planned() (releases []*release) {
	for _, r := range s.releases {
		if r.route != nil {
			releases = append(releases, r)
		}
	}
	slices.SortFunc(releases, func(a, b *release) int { return cmp.Compare(a.number, b.number) })
	return releases
}

// askFresh requests an announced piece of its parent. It reports whether the announcement has been dealt with.
func (s *Swarm) askFresh(r *route, a announcement) bool {
	f := a.file
	if f.route() != r || f.held.Test(uint(a.piece)) || f.asked.Test(uint(a.piece)) {
		return true
	}
	var best *view
	for _, v := range f.views {
		n := v.neighbour
		if r.from(n).has(a.piece) && v.has != nil && (best == nil || (r.wide && len(n.requests) < len(best.neighbour.requests))) {
			best = v
		}
	}
	if best == nil || !best.neighbour.hasRoomInStripe(a.piece) {
		return best == nil
	}
	best.tell()
	s.ask(best.neighbour, &request{file: f, piece: a.piece, route: r, announced: a.heard}, false)
	return true
}

// hasRoomInStripe reports whether a parent should be asked for another piece of some piece's stripe. Each stripe has a window
// of its own, so that two stripes take turns on a link that is behind.
func (n *neighbour) hasRoomInStripe(piece int) bool {
	const leastRequests = 3
	open, bytes := 0, int64(0)
	for _, q := range n.requests {
		if !q.ahead && wire.StripeOf(q.piece) == wire.StripeOf(piece) {
			open, bytes = open+1, bytes+q.bytes
		}
	}
	return len(n.requests) < maxPlanned && (open < leastRequests || float64(bytes) < n.window())
}

// window returns how many bytes keep the link from a parent busy.
func (n *neighbour) window() float64 { return n.rate * (planHorizon + 2*n.roundTrip).Seconds() }

// askAhead requests the pieces of a stripe that should follow one that has just been announced. They come in order, and the
// files in the order in which they were wanted. A wrong guess only leaves a request parked for longer.
func (s *Swarm) askAhead(r *route, f *file, piece int) {
	const leastAhead, mostAhead = 2, 8
	n := s.neighbourAt(r.parents[wire.StripeOf(piece)], s.Site)
	if n == nil {
		return
	}
	for range min(leastAhead+planHorizon/cmp.Or(r.watch.gap(), time.Second), mostAhead) {
		if piece += wire.Stripes; piece >= f.layout.Pieces() {
			f, piece = s.nextFile(r, f), wire.StripeOf(piece)
		}
		if f == nil || len(n.requests) >= maxPlanned/2 {
			return
		}
		v := n.view(f.key)
		if v != nil && v.wants && f.held != nil && !v.has.Test(uint(piece)) && !f.held.Test(uint(piece)) && !f.asked.Test(uint(piece)) {
			s.ask(n, &request{file: f, piece: piece, route: r, ahead: true}, false)
		}
	}
}

// nextFile returns the file of a route that was wanted after the given one, or nil.
func (s *Swarm) nextFile(r *route, after *file) (next *file) {
	for _, f := range s.order {
		if f.place > after.place && f.route() == r && (next == nil || f.place < next.place) {
			next = f
		}
	}
	return next
}

// open counts the requests that a parent can answer now.
func (n *neighbour) open() (count int) {
	for _, q := range n.requests {
		if !q.ahead {
			count++
		}
	}
	return count
}

// needsWork reports whether a parent has fewer than so many such requests, or too few to keep its link busy.
func (n *neighbour) needsWork(least int) bool {
	return len(n.requests) < maxPlanned && (n.open() < least || float64(n.owed()) < n.window())
}

// askOlder requests one more piece that a parent has not announced, if the link needs more work. It reports whether it did.
func (s *Swarm) askOlder(r *route, n *neighbour, stripes stripeSet) bool {
	const leastRequests = 2
	if !n.needsWork(leastRequests) {
		return false
	}
	if len(n.requests) > 0 && s.now.Sub(r.heard) < r.watch.patience() { // It would hold up the next announced piece, for which the children wait.
		return false
	}
	// The stripes take turns, since no link below has room for more than one stripe's share.
	v, piece := s.picker.pickOlder(r, n, stripes&^r.lastOlder)
	if v == nil {
		v, piece = s.picker.pickOlder(r, n, stripes&r.lastOlder)
	}
	if v == nil || (n.open() > 0 && !v.sealed && r.watch.gap() == 0) {
		return false
	}
	v.tell()
	r.lastOlder = 1 << wire.StripeOf(piece)
	s.ask(n, &request{file: v.file, piece: piece, route: r}, false)
	return true
}

// pickOlder chooses among the pieces that a parent had before it became one. Those that all of the node's children lack
// come first, so that a node that is put above others goes on where their last parent stopped. It returns nil if there are none.
func (p *picker) pickOlder(r *route, n *neighbour, stripes stripeSet) (best *view, piece int) {
	awaited := false
	for _, v := range n.views {
		f := v.file
		if stripes == 0 || f.route() != r || f.held == nil || v.has == nil || (awaited && f.place > best.file.place) {
			continue
		}
		offer := p.offerOf(v, f.asked)
		offer.KeepPattern(stripes.pattern())
		choice, ok := pick.Earliest{}.Choose(offer)
		if !ok {
			continue
		}
		for _, child := range f.views {
			if child.has != nil && child.neighbour.follows != 0 {
				offer.Drop(child.has.Words(), child.neighbour.follows.pattern())
			}
		}
		if first, found := (pick.Earliest{}).Choose(offer); found {
			best, piece, awaited = v, first.Piece, true
		} else if !awaited && (best == nil || f.place < best.file.place) {
			best, piece = v, choice.Piece
		}
	}
	return best, piece
}

// reviewRoutes acts on the symptoms of each route.
func (s *Swarm) reviewRoutes() {
	s.reviewChildren()
	for _, release := range s.planned() {
		s.reviewRoute(release)
	}
}

// reviewRoute tells the coordinator of a stripe that has stopped, and of an idle port. If a stop is not mended, the node leaves
// the plan, which ends it for all.
func (s *Swarm) reviewRoute(release *release) {
	r := release.route
	if s.now.Sub(release.pausedUntil) < leastPatience { // The others' pauses end a little sooner or later.
		for stripe := range r.watch.stripes {
			r.watch.restart(s.now, stripe, r.watch.stripes[stripe].depth)
		}
		return
	}
	var lacked stripeSet
	for _, f := range s.order {
		if f.route() == r && f.held != nil {
			lacked |= f.lackedStripes()
		}
	}
	s.chooseEarly(r)
	lost := s.neighbourAt(r.parents[0], s.Site) == nil || s.neighbourAt(r.parents[1], s.Site) == nil
	symptom := r.watch.review(s.now, lacked, lost)
	complain := func(m wire.PlanFailing) {
		m.Release = release.number
		s.Tell(&m)
	}
	switch {
	case symptom == abandoned:
		complain(wire.PlanFailing{Trouble: wire.LeftPlan})
		s.leavePlan(release)
	case symptom == stopped:
		complain(wire.PlanFailing{Trouble: wire.StripeStopped})
	}
	if rate := r.watch.spareRate(s.now, lacked&^r.relays); rate > 0 {
		complain(wire.PlanFailing{Trouble: wire.SlowSource, Rate: int64(rate)})
	}
}

// lackedStripes returns the stripes of which a loaded file lacks pieces.
func (f *file) lackedStripes() (set stripeSet) {
	for piece, ok := f.held.NextClear(0); ok && set != allStripes; piece, ok = f.held.NextClear(piece + 1) {
		set |= 1 << wire.StripeOf(int(piece))
	}
	return set
}

package plan

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// With fewer askers or pieces than these, or more holders, the mesh does as well.
	minAskers  = 4
	minPieces  = 16
	maxHolders = 4
	// Among more members or racks than these, trouble with some is certain, and the trees are deep.
	maxMembers = 128
	maxRacks   = 16
	// A newcomer is taken in until the others have one part in lateShare of the pieces, and latePieces.
	lateShare  = 8
	latePieces = 8
	// From one part in earlyShare on, and after rushTime, the plan ends if askers come so slowly that the whole site would need over one
	// part in trickleShare.
	earlyShare   = 24
	rushTime     = 500 * time.Millisecond
	trickleShare = 4
	// answerTime is how long a suspect has to show that it is running, beyond twice the longest that any has taken.
	answerTime = 120 * time.Millisecond
	// maxMates bounds how many of a stopped member's mates become suspects.
	maxMates = 64
	// Arranging a site takes well under a microsecond for each member. A pause of rearrangePause for each member, from
	// pausingFrom members on, keeps that a small share of the coordinator's time while a crowd arrives.
	rearrangePause = 10 * time.Microsecond
	pausingFrom    = 128
)

const allStripes = 1<<wire.Stripes - 1

type phase uint8

const (
	gathering phase = iota // too few have asked
	running
	ended
)

// broadcast is the plan for one release. It is kept, also once it has ended, for as long as anybody waits for the release.
type broadcast struct {
	release uint64
	send    func(wire.Addr, wire.Message)
	report  func(Ending) // or nil
	phase   phase
	// asked is the time of the first Flush, began is when the plan began to run, and now the time of the last Flush.
	asked, began, now time.Time
	// files are the plannable files that somebody waits for.
	files []*availability.File
	// racks are in the order in which they first asked, and none is empty.
	racks  []*rack
	places map[*availability.Member]*place
	// closed is set once a member has finished. The mesh then has whole copies to serve newcomers from.
	closed bool
	// holders are the best first. Source is the one that supplies the racks that have none.
	holders []*holder
	source  *holder
	// peak is the best pace of any holder, and port the best rate at which a member has had a piece. Pardons counts the
	// times that all holders fell short.
	peak, port float64
	pardons    int
	// slowLink is when a lagging link between racks was last put down to a machine.
	slowLink time.Time
	// looked counts the calls of reviewStragglers.
	looked int
	// changed is set if the members or the holders have, since the trees were arranged.
	changed  bool
	arranged time.Time

	// suspects have yet to answer, and are in the order in which they were asked.
	suspects []*place
	// slowestAnswer is the longest that a suspect has taken to answer. Answers queue behind data on full links.
	slowestAnswer time.Duration
}

// unplanned reports whether this coordinator has never run a plan for the broadcast, which may be nil.
func (b *broadcast) unplanned() bool { return b == nil || b.began.IsZero() }

// rack is the members that have one name of a rack, or none.
type rack struct {
	name string
	// places are those that pass pieces on. The others are at the edge (edge.go). Seated may be nil.
	places []*place
	seated *place
	fed    []*place
	// holder is one of the rack's own machines, and supplies its first member. It may be nil.
	holder *holder
}

// place is a member's, or a holder's, place in the trees.
type place struct {
	*availability.Member
	rack *rack // nil for a holder
	// parents are nil for a holder, and for a member that has yet to be arranged. Told is what the member was last sent.
	parents [wire.Stripes]*place
	told    assignment
	// children has a bit for each stripe in which the member has any.
	children uint8
	// uplink and inlinks have the complaints of the member's uplink, and of the link from each parent.
	uplink  complaints
	inlinks [wire.Stripes]complaints
	// blamed is the parent that went to the edge for its link to this member, or nil.
	blamed *place
	// convictions counts the times that it was found to lag, and convicted is the last.
	convictions int
	convicted   time.Time
	// suspected is when the machine was last asked to show that it is running.
	suspected time.Time
}

// assignment is as in wire.Plan.
type assignment struct {
	parents [wire.Stripes]wire.Addr
	edge    bool
	feeders [wire.MaxFeeders]wire.Addr
	probes  uint8
}

func sealed(m *availability.Member, f *availability.File) bool {
	h := m.Holding(f.Key)
	return h != nil && h.State == wire.Sealed && h.Usable()
}

// asks takes the report of a member that waits for a file.
func (b *broadcast) asks(h *availability.Holding) {
	if !slices.Contains(b.files, h.File()) {
		b.files = append(b.files, h.File())
	}
	switch {
	case b.phase == ended, b.closed, b.places[h.Member] != nil:
	case h.Held().None() && b.trickles(h.File().SiteSize()):
		b.end("machines are asking one by one", h.Member.Addr)
	case h.Held().None() && b.underWay():
		if p := b.admit(h.Member); b.hasSeat(p.rack) {
			b.moveToEdge(p, "a machine asked late")
		} else {
			b.end("machines asked late", p.Addr)
		}
	default:
		if b.admit(h.Member); len(b.places) > maxMembers || len(b.racks) > maxRacks {
			b.end("too many machines or racks asked", wire.Addr{})
		}
	}
}

// pieces counts those of the files that are waited for, and those of them that a member has.
func (b *broadcast) pieces(of *place) (all, held int) {
	for _, f := range b.files {
		all += f.Layout.Pieces()
		if h := of.Holding(f.Key); h != nil {
			held += int(h.Held().Count())
		}
	}
	return all, held
}

// progress counts the release's pieces, and those that the first member outside the holders' racks has.
func (b *broadcast) progress() (all, held int) {
	if len(b.racks) == 0 {
		return 0, 0
	}
	return b.pieces(b.racks[max(slices.IndexFunc(b.racks, (*rack).dependent), 0)].members()[0])
}

// underWay reports whether it is too late for a machine that has nothing to supply others. It would fill its gaps through links
// that have no room for that.
func (b *broadcast) underWay() bool {
	all, held := b.progress()
	return held > max(latePieces, all/lateShare)
}

// trickles reports whether askers will probably still be coming once the plan is under way. The sooner it ends, the less that costs.
func (b *broadcast) trickles(site int) bool {
	all, held := b.progress()
	early := b.now.Sub(b.asked) > rushTime && held > all/earlyShare && !b.underWay()
	return early && held*site*trickleShare > all*len(b.places)
}

func (r *rack) dependent() bool { return r.holder == nil }

// members returns a new list of the rack's.
func (r *rack) members() []*place {
	if r.seated != nil {
		return slices.Concat(r.places, []*place{r.seated}, r.fed)
	}
	return slices.Concat(r.places, r.fed)
}

func (b *broadcast) admit(m *availability.Member) *place {
	i := slices.IndexFunc(b.racks, func(r *rack) bool { return r.name == m.Rack })
	if i < 0 {
		i, b.racks = len(b.racks), append(b.racks, &rack{name: m.Rack})
	}
	p := &place{Member: m, rack: b.racks[i]}
	p.rack.places, b.places[m], b.changed = append(p.rack.places, p), p, true
	return p
}

// remove gives a member's place to the last of its rack, and an empty rack's to the last rack, so that few others get new
// parents. Machines often stop together, so the next in line for that place become suspects.
func (b *broadcast) remove(now time.Time, p *place) {
	if b.places[p.Member] != p {
		return
	}
	delete(b.places, p.Member)
	b.changed = true
	r := p.rack
	switch {
	case r.seated == p:
		r.seated = nil
	case p.atEdge():
		r.fed = replaceWithLast(r.fed, p)
	default:
		r.places = replaceWithLast(r.places, p)
	}
	if len(r.members()) == 0 {
		b.racks = replaceWithLast(b.racks, r)
	}
	b.suspect(now, r.places[max(len(r.places)-maxMates, 0):])
}

func replaceWithLast[T comparable](list []T, gone T) []T {
	last := len(list) - 1
	list[slices.Index(list, gone)] = list[last]
	return list[:last]
}

// members returns a new list of those that are in the trees.
func (b *broadcast) members() (places []*place) {
	for _, r := range b.racks {
		places = append(places, r.members()...)
	}
	return places
}

// end leaves the release to the mesh.
func (b *broadcast) end(cause string, machine wire.Addr) {
	if b.phase == running && b.report != nil {
		b.report(Ending{Members: len(b.places), Lasted: b.now.Sub(b.began), Cause: cause, Machine: machine})
	}
	for _, p := range b.members() {
		if p.planned() {
			b.send(p.Addr, &wire.Plan{Release: b.release})
		}
	}
	b.phase, b.racks, b.places, b.suspects, b.holders = ended, nil, nil, nil, nil
}

// worthPlanning reports whether enough members wait for enough pieces, and nobody else waits for the same files.
func (b *broadcast) worthPlanning() bool {
	pieces := 0
	for _, f := range b.files {
		if pieces += f.Layout.Pieces(); len(f.Tally().Wanters) > len(b.places) {
			return false
		}
	}
	return len(b.places) >= minAskers && pieces >= minPieces
}

// review removes the members that have stopped or given up. Those that have finished stay, to supply their children.
func (b *broadcast) review(now time.Time) {
	b.files = slices.DeleteFunc(b.files, func(f *availability.File) bool {
		return !slices.ContainsFunc(f.Tally().Wants, func(w wire.Want) bool { return w.Release == b.release })
	})
	for _, p := range b.members() {
		waits := func(f *availability.File) bool {
			h := p.Holding(f.Key)
			return h != nil && h.Wants()
		}
		lacks := func(f *availability.File) bool { return !sealed(p.Member, f) }
		waiting := slices.ContainsFunc(b.files, waits)
		switch {
		case !p.Present(), !waiting && slices.ContainsFunc(b.files, lacks):
			b.remove(now, p)
		case !b.closed:
			b.closed = !waiting
		}
	}
	if (len(b.racks) == 0 && b.phase != ended) || (b.closed && b.phase == gathering) {
		b.end("every machine has stopped", wire.Addr{})
	}
}

func (b *broadcast) mayRearrange(now time.Time) bool {
	return len(b.places) < pausingFrom || now.Sub(b.arranged) >= time.Duration(len(b.places))*rearrangePause
}

// rearrange works out the trees, and tells the members whose parents have changed. A rack that has a holder takes nothing
// from outside, and the source supplies all the others.
func (b *broadcast) rearrange(now time.Time) {
	if b.unseatSurplus(); slices.ContainsFunc(b.racks, b.overfed) {
		b.end("too few machines are left to supply those that lag or asked late", wire.Addr{})
		return
	}
	b.changed, b.arranged = false, now
	var probes []*place
	for _, h := range b.holders {
		members := b.arrangeBelow(h)
		if len(members) == 0 {
			h.supply(now, nil, nil)
			continue
		}
		h.supply(now, members[0], b.files)
		if i := slices.IndexFunc(members[1:], func(p *place) bool { return p.children != allStripes }); i >= 0 && b.pardons < maxNewTops {
			probes = append(probes, members[1+i])
		}
	}
	for _, p := range b.members() {
		next, feeders := assignment{edge: p.atEdge()}, p.feeders()
		copy(p.parents[:], feeders)
		for i, feeder := range feeders {
			next.feeders[i] = feeder.Addr
		}
		next.parents = [...]wire.Addr{p.parents[0].Addr, p.parents[1].Addr}
		if slices.Contains(probes, p) {
			next.probes = allStripes &^ p.children
		}
		if next != p.told {
			p.told = next
			b.tell(p, false)
		}
	}
}

// arrangeBelow works out one holder's trees, and returns their members, with the top first.
func (b *broadcast) arrangeBelow(h *holder) (members []*place) {
	var own, tail []*place
	var racks [][]*place
	var edge *place
	for _, r := range b.racks {
		switch {
		case r.holder == h:
			own = r.places
		case h != b.source || !r.dependent():
			continue
		case r.seated != nil:
			tail = r.places
		default:
			racks = append(racks, r.places)
		}
		edge = cmp.Or(r.seated, edge)
	}
	members = slices.Concat(own, slices.Concat(racks...), tail)
	if edge != nil {
		members = append(members, edge)
	}
	for _, p := range members {
		p.children = 0
	}
	assign := func(p *place, stripe int, parent *place) {
		p.parents[stripe] = parent
		parent.children |= 1 << stripe
	}
	if spare := arrange(&h.place, own, racks, tail, assign); edge != nil {
		assign(edge, 0, spare[0])
		assign(edge, 1, spare[1])
	}
	return members
}

// bytesOf returns how much the member has of a file.
func (p *place) bytesOf(f *availability.File) int64 {
	if h := p.Holding(f.Key); h != nil {
		return f.Bytes(h.Held())
	}
	return 0
}

func (p *place) planned() bool { return p.told.parents[0].IsValid() }

func (b *broadcast) tell(p *place, confirm bool) {
	depth := 0
	for stripe := range wire.Stripes {
		depth = max(depth, len(p.ancestors(stripe)))
	}
	b.send(p.Addr, &wire.Plan{
		Release: b.release, Parents: slices.Clone(p.told.parents[:]), Edge: p.told.edge, Probes: p.told.probes,
		Depth: uint8(min(depth, math.MaxUint8)), Confirm: confirm,
		Feeders: slices.DeleteFunc(slices.Clone(p.told.feeders[:]), func(a wire.Addr) bool { return !a.IsValid() }),
	})
}

// ancestors returns the machines above this one, of which the holder is the last.
func (p *place) ancestors(stripe int) (places []*place) {
	for p = p.parents[stripe]; p != nil; p = p.parents[stripe] {
		places = append(places, p)
	}
	return places
}

func (b *broadcast) patience() time.Duration { return answerTime + 2*b.slowestAnswer }

// suspect asks some members to show that they are running, unless they have just been asked.
func (b *broadcast) suspect(now time.Time, places []*place) {
	for _, p := range places {
		if now.Sub(p.suspected) <= 2*b.patience() || (p.rack != nil && !p.planned()) {
			continue
		}
		if p.suspected, b.suspects = now, append(b.suspects, p); p.rack == nil {
			b.send(p.Addr, &wire.Plan{Release: b.release, Confirm: true})
		} else {
			b.tell(p, true)
		}
	}
}

// judgeSuspects removes the suspects that have not answered in time. One that was only late gets a new place with its next report.
func (b *broadcast) judgeSuspects(now time.Time) {
	b.suspects = slices.DeleteFunc(b.suspects, func(p *place) bool {
		answered := p.Reported.After(p.suspected)
		if answered {
			b.slowestAnswer = max(b.slowestAnswer, p.Reported.Sub(p.suspected))
		}
		return answered
	})
	for len(b.suspects) > 0 && now.Sub(b.suspects[0].suspected) >= b.patience() {
		p := b.suspects[0]
		b.suspects = b.suspects[1:]
		b.remove(now, p)
		for _, h := range b.holders {
			if h.Member == p.Member {
				h.silent, b.changed = p.suspected, true
			}
		}
	}
}

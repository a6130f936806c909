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
	maxMembers = 512
	maxRacks   = 16
	// A newcomer is taken in until the others have one part in lateShare of the pieces.
	lateShare = 16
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
	// began is when the plan began to run, and now the time of the last Flush.
	began, now time.Time
	// files are the plannable files that somebody waits for.
	files []*availability.File
	// racks are in the order in which they first asked, and none is empty.
	racks  []*rack
	places map[*availability.Member]*place
	// closed is set once a member has finished. The mesh then has whole copies to serve newcomers from.
	closed bool
	// topChanged is set by changeTop.
	topChanged bool
	// changed is set if the members or the holders have, since the trees were arranged.
	changed  bool
	arranged time.Time

	// suspects have yet to answer, and are in the order in which they were asked.
	suspects []*place
	// slowestAnswer is the longest that a suspect has taken to answer. Answers queue behind data on full links.
	slowestAnswer time.Duration
}

// rack is the members that have one name of a rack, or none.
type rack struct {
	name   string
	places []*place
	// holder supplies the rack's first member, or is nil. Some rack has one while the plan is running.
	holder *availability.Member
}

// place is a member's, or a holder's, place in the trees.
type place struct {
	*availability.Member
	// parents are nil for a holder, and for a member that has yet to be arranged. Told is what the member was last sent.
	parents [wire.Stripes]*place
	told    assignment
	// children has a bit for each stripe in which the member has any.
	children uint8
	// leading is as in wire.Plan. Probes is set if the member waits for whole pieces where it is a leaf, to see whether its port
	// has time to spare. One below each holder does, and all do once the top of the trees has seemed slow.
	leading, probes bool
	// suspected is when the member was last asked to show that it is running.
	suspected time.Time
}

type assignment struct {
	parents [wire.Stripes]wire.Addr
	leading bool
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
	case h.Held().None() && b.underWay():
		b.end("a machine asked late", h.Member.Addr)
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

// pacer returns the member that shows how far the release has come: the first outside the holders' racks, or else the first of all.
func (b *broadcast) pacer() *place {
	return b.racks[max(slices.IndexFunc(b.racks, (*rack).dependent), 0)].places[0]
}

// underWay reports whether it is too late to take in a machine that has nothing. Such a machine fills its gaps through links
// that have no room for that, and the mesh does better.
func (b *broadcast) underWay() bool {
	if len(b.racks) == 0 {
		return false
	}
	all, held := b.pieces(b.pacer())
	return held > max(minPieces, all/lateShare)
}

// farAhead reports whether a member is so far ahead of the other racks that its own pace does not hold them up.
func (b *broadcast) farAhead(p *place) bool {
	_, own := b.pieces(p)
	_, theirs := b.pieces(b.pacer())
	return own > 3*theirs/2+2*minPieces
}

func (r *rack) dependent() bool { return r.holder == nil || r.holder.Rack != r.name }

func (b *broadcast) admit(m *availability.Member) {
	i := slices.IndexFunc(b.racks, func(r *rack) bool { return r.name == m.Rack })
	if i < 0 {
		i, b.racks = len(b.racks), append(b.racks, &rack{name: m.Rack})
	}
	p := &place{Member: m}
	b.racks[i].places, b.places[m], b.changed = append(b.racks[i].places, p), p, true
}

// remove gives a member's place to the last of its rack, and an empty rack's to the last rack, so that few others get new
// parents. Machines often stop together, so the next in line for that place become suspects.
func (b *broadcast) remove(now time.Time, p *place) {
	if b.places[p.Member] != p {
		return
	}
	delete(b.places, p.Member)
	b.changed = true
	r := b.racks[slices.IndexFunc(b.racks, func(r *rack) bool { return slices.Contains(r.places, p) })]
	if r.places = replaceWithLast(r.places, p); len(r.places) == 0 {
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
		places = append(places, r.places...)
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
	b.phase, b.racks, b.places, b.suspects = ended, nil, nil, nil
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
		case p.Uplink.Slow:
			b.end("a machine's uplink is slow", p.Addr)
			return
		case !b.closed:
			b.closed = !waiting
		}
	}
	if (len(b.racks) == 0 && b.phase != ended) || (b.closed && b.phase == gathering) {
		b.end("every machine has stopped", wire.Addr{})
	}
}

// chooseHolders gives each rack that has holders the one with the least load. If none has any, the first rack gets one from
// elsewhere. The plan ends if nobody has all the files.
func (b *broadcast) chooseHolders(load func(*availability.Member) int) {
	var holders []*availability.Member
	for _, h := range b.files[0].Tally().Sealed {
		lacks := func(f *availability.File) bool { return !sealed(h.Member, f) }
		if m := h.Member; b.places[m] == nil && !m.Uplink.Slow && !slices.ContainsFunc(b.files, lacks) {
			holders = append(holders, m)
		}
	}
	if len(holders) == 0 || len(b.racks) == 0 {
		b.end("no sound machine has all the files", wire.Addr{})
		return
	}
	slices.SortFunc(holders, func(x, y *availability.Member) int {
		return cmp.Or(cmp.Compare(load(x), load(y)), x.Addr.Compare(y.Addr))
	})
	in := func(r *rack) int {
		return slices.IndexFunc(holders, func(m *availability.Member) bool { return m.Rack == r.name })
	}
	allElsewhere := !slices.ContainsFunc(b.racks, func(r *rack) bool { return in(r) >= 0 })
	for _, r := range b.racks {
		var holder *availability.Member
		if i := in(r); i >= 0 {
			holder = holders[i]
		} else if allElsewhere && r == b.racks[0] {
			holder = holders[0]
		}
		b.changed, r.holder = b.changed || holder != r.holder, holder
	}
}

// changeTop puts other machines, and if possible another rack, at the top of the trees. If that is no faster, the limit is the
// holder or its rack's link. Otherwise the slow part now lags where it is, which ends the plan.
func (b *broadcast) changeTop(witness *availability.Member) {
	if b.topChanged {
		return
	}
	if !slices.ContainsFunc(b.racks, (*rack).dependent) { // No link between racks needs the plan.
		b.end("a machine's port was mostly idle", witness.Addr)
		return
	}
	b.topChanged, b.changed = true, true
	var dependent []int
	for i, r := range b.racks {
		if r.dependent() {
			dependent = append(dependent, i)
		} else {
			slices.Reverse(r.places)
		}
	}
	if len(dependent) > 1 {
		first, last := dependent[0], dependent[len(dependent)-1]
		b.racks[first], b.racks[last] = b.racks[last], b.racks[first]
	} else if len(dependent) == 1 {
		slices.Reverse(b.racks[dependent[0]].places)
	}
}

func (b *broadcast) mayRearrange(now time.Time) bool {
	return len(b.places) < pausingFrom || now.Sub(b.arranged) >= time.Duration(len(b.places))*rearrangePause
}

// rearrange works out the trees, and tells the members whose parents have changed. A rack that has a holder takes nothing
// from outside. The first such rack also supplies all that have none.
func (b *broadcast) rearrange(now time.Time) {
	b.changed, b.arranged = false, now
	var dependent [][]*place
	for _, r := range b.racks {
		for _, p := range r.places {
			p.children, p.probes = 0, b.topChanged
		}
		if r.holder == nil {
			dependent = append(dependent, r.places)
		}
	}
	for _, r := range b.racks {
		if r.holder == nil {
			continue
		}
		local, racks := r.holder.Rack == r.name, append([][]*place{r.places}, dependent...)
		arrange(&place{Member: r.holder}, local, racks, func(p *place, stripe int, parent *place) {
			p.parents[stripe] = parent
			parent.children |= 1 << stripe
			p.leading = (len(dependent) > 0 || !local) && parent.Rack == r.holder.Rack
		})
		below := slices.Concat(racks...)[1:]
		if i := slices.IndexFunc(below, func(p *place) bool { return p.children != allStripes }); i >= 0 {
			below[i].probes = true
		}
		dependent = nil
	}
	for _, p := range b.members() {
		next := assignment{parents: [...]wire.Addr{p.parents[0].Addr, p.parents[1].Addr}, leading: p.leading}
		if p.probes {
			next.probes = allStripes &^ p.children
		}
		if next != p.told {
			p.told = next
			b.tell(p, false)
		}
	}
}

func (p *place) planned() bool { return p.told.parents[0].IsValid() }

func (b *broadcast) tell(p *place, confirm bool) {
	depth := 0
	for stripe := range wire.Stripes {
		depth = max(depth, len(p.ancestors(stripe)))
	}
	b.send(p.Addr, &wire.Plan{
		Release: b.release, Parents: slices.Clone(p.told.parents[:]), Leading: p.told.leading, Probes: p.told.probes,
		Depth: uint8(min(depth+1, math.MaxUint8)), Confirm: confirm,
	})
}

// ancestors returns the members between a holder and this one.
func (p *place) ancestors(stripe int) (places []*place) {
	for p = p.parents[stripe]; p != nil && p.parents[stripe] != nil; p = p.parents[stripe] {
		places = append(places, p)
	}
	return places
}

func (b *broadcast) patience() time.Duration { return answerTime + 2*b.slowestAnswer }

// suspect asks some members to show that they are running, unless they have just been asked.
func (b *broadcast) suspect(now time.Time, places []*place) {
	for _, p := range places {
		if p.planned() && now.Sub(p.suspected) > 2*b.patience() {
			p.suspected, b.suspects = now, append(b.suspects, p)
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
	}
}

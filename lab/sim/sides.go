package sim

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// This file checks which sides of a site use the origin, after a Shatter or a Destroy. It works that out from the machines
// themselves, and shares no code with package membership. The site must have settled before its first such fault.

// side is some machines that reach each other, and no others.
type side struct {
	machines []*machine
	// parent is the side that this is a part of, or nil for the whole site. Agreed are the machines that it started from.
	parent *side
	agreed []*machine
	began  time.Duration

	// fetched is set once it has had a lease of its own. It may then take a copy, of which excused has the bytes so far.
	fetched bool
	excused map[source.Key]int64
}

// census is the site as it was before it was first divided.
type census struct {
	lasting, seeds, machines int
	allSpot                  bool
}

func count(machines []*machine, match func(*machine) bool) (n int) {
	for _, m := range machines {
		if match(m) {
			n++
		}
	}
	return n
}

func (m *machine) lasts() bool { return !m.spot || m.site.census.allSpot }

func (m *machine) isLastingSeed() bool { return !m.spot && slices.Contains(m.site.seeds, m.addr) }

func (m *machine) isUp() bool { return m.booted && !m.destroyed }

// divideInto makes new sides out of the one that some machines are on.
func (s *place) divideInto(now time.Duration, groups [][]*machine) (sides []*side) {
	parent := groups[0][0].side
	agreed := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return !m.isUp() || m.side != parent })
	if parent == nil {
		s.census.allSpot = count(agreed, func(m *machine) bool { return !m.spot }) == 0
		s.census.lasting, s.census.seeds, s.census.machines = count(agreed, (*machine).lasts), count(agreed, (*machine).isLastingSeed), len(agreed)
	}
	for _, group := range groups {
		d := &side{machines: group, parent: parent, agreed: agreed, began: now, excused: map[source.Key]int64{}}
		for _, m := range group {
			m.side = d
		}
		sides = append(sides, d)
	}
	s.sides = append(s.sides, sides...)
	return sides
}

// members returns the machines of a side that are up, and those of them that it started from.
func (d *side) members() (up, old []*machine) {
	up = slices.DeleteFunc(slices.Clone(d.machines), func(m *machine) bool { return !m.isUp() })
	return up, slices.DeleteFunc(slices.Clone(up), func(m *machine) bool { return !slices.Contains(d.agreed, m) })
}

// entitled returns the earliest time at which a side may use the origin, if it may. Sure is set if it also must.
func (w *world) entitled(d *side) (from time.Duration, may, sure bool) {
	_, old := d.members()
	voters, agreed := count(old, (*machine).lasts), count(d.agreed, (*machine).lasts)
	if agreed == 0 { // The parent had only spot machines, so those voted.
		voters, agreed = len(old), len(d.agreed)
	}
	parentMay := true
	if d.parent != nil {
		from, parentMay, _ = w.entitled(d.parent)
	}
	alone, mayAlone := w.goesOnAlone(d)
	if parentMay && len(old) > 0 && 2*voters >= agreed { // Only one side wins a tie.
		return from, true, d.parent == nil && (2*voters > agreed || mayAlone && w.now > alone+w.DeadAfter+w.threeCopies())
	}
	return alone, mayAlone, mayAlone && d.parent == nil
}

// goesOnAlone returns the earliest time at which a side may go on without a majority, if it may.
func (w *world) goesOnAlone(d *side) (from time.Duration, may bool) {
	site, began := d.machines[0].site.census, d.began
	if d.parent != nil { // Some machines have been missing since then.
		began = d.parent.began
	}
	up, old := d.members()
	switch lasting := count(up, (*machine).lasts); {
	case len(old) == 0:
		return 0, false
	case 2*lasting > site.lasting && len(up) > len(old):
		return began + w.RestartGrace, true
	case 3*lasting >= site.lasting, 2*count(old, (*machine).isLastingSeed) > site.seeds, 2*len(up) > site.machines:
		return began + w.GiveUpAfter, w.GiveUpAfter != 0
	default:
		return 0, false
	}
}

// checkSide fails a lease that the fetcher's side may not have. One that comes just after a cut may have been on its way.
func (f *fetch) checkSide() {
	w, d := f.world, f.side
	if d == nil || w.now-d.began < silenceMargin || f.site.givenUp {
		return
	}
	switch from, may, _ := w.entitled(d); {
	case !may:
		w.fail("%s fetches on a side of %d machines, which must wait", f.name, len(d.machines))
	case w.now < from-restartMargin:
		w.fail("%s fetches %s before its side may", f.name, from-w.now)
	case !d.fetched:
		d.fetched = true
		w.result.Sides++
	}
}

// excusedBy returns the side whose own copy a lease may be part of. Until DeadAfter a majority must not fetch what the other
// sides hold, unless one of those has gone on by itself.
func (f *fetch) excusedBy() *side {
	w := f.world
	if f.side == nil && w.now > f.site.healed+silenceMargin {
		return nil
	}
	for d := f.lastSide; d != nil; d = d.parent {
		long := w.now-d.began > w.DeadAfter-silenceMargin
		wentOn := slices.ContainsFunc(f.site.sides, func(other *side) bool {
			from, may := w.goesOnAlone(other)
			return may && w.now > from-restartMargin
		})
		if (long || wentOn) && d.excused[f.Key] < f.Key.Size {
			return d
		}
	}
	return nil
}

// shatter cuts the side that the first victim is on into groups.
func (w *world) shatter(s *place, f Fault) {
	var groups [][]*machine
	for _, numbers := range f.Groups {
		var group []*machine
		for _, node := range numbers {
			group, s.machines[node].struck = append(group, s.machines[node]), true
		}
		groups = append(groups, group)
	}
	w.say("FAULT", "%s into %v", f.Kind, f.Groups)
	sides := s.divideInto(w.now, groups)
	of := map[*machine]*side{}
	for _, d := range sides {
		for _, m := range d.machines {
			of[m], m.lastSide = d, d
		}
	}
	heal := w.cut(func(from, to *machine) bool { return of[from] != nil && of[to] != nil && of[from] != of[to] })
	w.mend(f, s.name, func() {
		heal()
		s.healed = w.now
		for _, d := range sides {
			w.checkWentOn(d)
			for _, m := range d.machines {
				if m.side == d {
					m.side = nil
				}
			}
		}
	})
}

// checkWentOn fails a side that has had the right and the time to finish its pulls, and has not.
func (w *world) checkWentOn(d *side) {
	from, _, sure := w.entitled(d)
	for _, m := range d.machines {
		if m.side != d { // It has been divided again.
			return
		}
		from = max(from, m.bootedAt)
	}
	for _, m := range d.machines {
		if sure && m.process != nil && len(m.pulls) > 0 && w.now-max(from, d.began, m.pulls[0].began) > w.DeadAfter+w.threeCopies()+10*time.Second {
			w.fail("a side of %d machines has not gone on; %s", len(d.machines), m.pulls[0].trouble())
		}
	}
}

// destroy takes machines away for good, and without a word. What is left is one side.
func (w *world) destroy(s *place, victims []*machine) {
	rest := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return slices.Contains(victims, m) })
	s.divideInto(w.now, [][]*machine{rest})
	for _, m := range victims {
		w.say("FAULT", "%s %s", Destroy, m.name)
		m.stop(PowerOff)
		m.downs, m.destroyed, m.life.disturbed = m.downs+1, true, true
	}
	for _, m := range victims {
		m.die()
	}
}

// mustGoOnAlone reports whether what is left of a site after a Destroy needs no operator.
func (w *world) mustGoOnAlone(s *place) bool {
	return slices.ContainsFunc(s.machines, func(m *machine) bool {
		if m.side == nil {
			return false
		}
		_, _, sure := w.entitled(m.side)
		return sure
	})
}

// DrawLoss returns a random scenario in which much of a settled site is destroyed, or the site is cut into several sides.
// Some machines are spot, and some boot only afterwards. The nodes have the default --split-wait.
func DrawLoss(seed uint64) Scenario {
	d := dice{rand.New(rand.NewPCG(seed, 7))}
	s := d.settings(seed)
	s.Operator, s.GiveUpAfter = true, oneOf(d, 25*time.Second, 25*time.Second, 25*time.Second, 0)
	site := d.site(1)
	old := oneOf(d, 2, 3, 4, 6, 9, 12, 18)
	site.Spares = oneOf(d, 0, 0, d.IntN(old+1), old)
	site.Nodes, site.Seeds, site.Connection = old+site.Spares, min(old, 1+d.IntN(3)), 50*MiB
	spotShare := oneOf(d, 0, 0, 0.5, 0.8, 1)
	for node := range site.Nodes {
		if d.Float64() < spotShare && (node >= site.Seeds || spotShare == 1 || d.oneIn(4)) {
			site.Spot = append(site.Spot, node)
		}
	}
	s.Sites, s.Releases = []Site{site}, [][]int64{d.release()}

	const settled = 10 * time.Second
	strike := settled + d.upTo(5*time.Second)
	for node := range site.Nodes {
		p := Pull{Node: node, At: oneOf(d, settled, settled, strike+d.upTo(s.DeadAfter))}
		if node >= old {
			p.At = strike + time.Second + d.upTo(s.DeadAfter)
		}
		s.Pulls = append(s.Pulls, p)
	}
	if d.oneIn(2) {
		s.Faults = []Fault{{Kind: Destroy, Victims: d.Perm(old)[:1+d.IntN(old-1)], Delay: strike, For: Forever}}
		return s
	}
	first := Fault{
		Kind: Shatter, Groups: d.groups(d.Perm(site.Nodes)), Delay: strike,
		For: oneOf(d, d.upTo(s.DeadAfter), d.upTo(2*s.SplitWait), 3*s.SplitWait),
	}
	s.Faults = []Fault{first}
	// Thirds of thirds must not qualify. A spare may never have heard of the first size, so these have none.
	if part := first.Groups[0]; first.For == 3*s.SplitWait && len(part) > 1 && site.Spares == 0 {
		later := s.SplitWait + 5*time.Second
		s.Faults = append(s.Faults, Fault{Kind: Shatter, Groups: d.groups(part), Delay: strike + later, For: first.For - later})
		s.Releases = append(s.Releases, d.release())
		for node := range site.Nodes {
			s.Pulls = append(s.Pulls, Pull{Node: node, Release: 1, At: strike + later + d.upTo(5*time.Second)})
		}
	}
	return s
}

// groups divides some machines into two or more groups, of equal or of random sizes.
func (d dice) groups(nodes []int) (groups [][]int) {
	groups = make([][]int, min(len(nodes), oneOf(d, 2, 3, 3, 4, len(nodes))))
	equal := d.oneIn(2)
	for i, node := range nodes {
		if i >= len(groups) && !equal {
			i = d.IntN(len(groups))
		}
		groups[i%len(groups)] = append(groups[i%len(groups)], node)
	}
	return groups
}

// WithSpot marks about half of a scenario's machines as spot, but not the seeds.
func (s Scenario) WithSpot() Scenario {
	d := dice{rand.New(rand.NewPCG(s.Seed, 8))}
	s.Sites = slices.Clone(s.Sites)
	for i, site := range s.Sites {
		for node := site.Seeds; node < site.Nodes; node++ {
			if d.oneIn(2) {
				s.Sites[i].Spot = append(s.Sites[i].Spot, node)
			}
		}
	}
	return s
}

// joinList returns what --join means as a machine boots. For a spare it is a name that lists some live machines.
func (m *machine) joinList() (addrs []wire.Addr) {
	s := m.site
	if !slices.Contains(s.machines[s.Nodes-s.Spares:], m) {
		return s.seeds
	}
	for _, other := range s.machines[:s.Nodes-s.Spares] {
		const longestAnswer = 64
		if other.isUp() && len(addrs) < longestAnswer {
			addrs = append(addrs, other.addr)
		}
	}
	return addrs
}

package registry

import (
	"cmp"
	"math"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// Copies is how many machines keep each published release.
	Copies = 2
	// maxKeepers bounds the machines that are told to keep a release, if one after another makes no progress.
	maxKeepers = 2 * Copies
	// maxLead is by how many releases a machine may keep more than the emptiest, and still be preferred for having the previous one.
	maxLead = 8
)

// CopyIndex is what the nodes that answer have said of their copies, at one moment.
type CopyIndex struct {
	nodes  []wire.Keeper // the lasting ones
	copies map[uint64][]holder
	// uncounted has the spot machines that keep each release. To the rest of the index their copies are only cached.
	uncounted map[uint64][]wire.Keeper
	// racks has those of each site's lasting machines.
	racks map[string]map[string]bool
	// busy counts the copies that each node is getting.
	busy map[wire.Addr]int
}

type holder struct {
	wire.Keeper
	state wire.CopyState
}

// NewCopyIndex indexes the reports of some nodes. It counts an address once.
func NewCopyIndex(nodes []wire.Keeper) *CopyIndex {
	c := &CopyIndex{
		copies: map[uint64][]holder{}, uncounted: map[uint64][]wire.Keeper{},
		racks: map[string]map[string]bool{}, busy: map[wire.Addr]int{},
	}
	for _, node := range nodes {
		if _, seen := c.busy[node.Addr]; seen {
			continue
		}
		c.busy[node.Addr] = 0
		for _, held := range node.Copies {
			c.Note(held.Key, node, held.State)
		}
		if node.Spot {
			continue
		}
		node.Copies = nil
		c.nodes = append(c.nodes, node)
		if c.racks[node.Site] == nil {
			c.racks[node.Site] = map[string]bool{}
		}
		c.racks[node.Site][node.Rack] = true
	}
	return c
}

// Note adds a copy to the index.
func (c *CopyIndex) Note(key uint64, node wire.Keeper, state wire.CopyState) {
	node.Copies = nil
	if node.Spot && state > wire.CopyCached {
		c.uncounted[key] = append(c.uncounted[key], node)
		if state != wire.CopyWhole {
			return
		}
		state = wire.CopyCached
	}
	c.copies[key] = append(c.copies[key], holder{node, state})
	if state == wire.CopyFilling || state == wire.CopyStalled {
		c.busy[node.Addr]++
	}
}

// Having returns the nodes whose copy of a binding is in one of some states.
func (c *CopyIndex) Having(key uint64, states ...wire.CopyState) (nodes []wire.Keeper) {
	for _, h := range c.copies[key] {
		if slices.Contains(states, h.state) {
			nodes = append(nodes, h.Keeper)
		}
	}
	return nodes
}

// keepers returns the nodes that have a copy of a binding, or have been told to get one.
func (c *CopyIndex) keepers(key uint64) []wire.Keeper {
	return c.Having(key, wire.CopyWhole, wire.CopyFilling, wire.CopyStalled)
}

// Candidates returns the lasting machines that could keep a copy of a binding beside first, the best one first.
func (c *CopyIndex) Candidates(key uint64, first wire.Keeper) []wire.Keeper {
	return c.CandidatesBy(key, first, wire.PlaceHints{})
}

// CandidatesBy is Candidates for a release that a publisher is waiting for.
func (c *CopyIndex) CandidatesBy(key uint64, first wire.Keeper, hints wire.PlaceHints) (nodes []wire.Keeper) {
	bases, turns := c.bases(first, hints), c.turns(first, hints)
	states := map[wire.Addr]wire.CopyState{}
	for _, h := range c.copies[key] {
		if _, said := states[h.Addr]; !said || h.state != wire.CopyCached {
			states[h.Addr] = h.state
		}
	}
	var ranked []candidate
	for _, node := range c.eligible(key, first, hints.Handover) {
		if state := states[node.Addr]; node.Addr != first.Addr {
			ranked = append(ranked, candidate{
				Keeper: node, failed: state == wire.CopyRefused || state == wire.CopyStalled,
				farSite: node.Site != first.Site, sameRack: SameRack(node, first),
				slow: slices.Contains(hints.Slow, node.Addr), begun: slices.Contains(hints.Begun, node.Addr), hasBase: bases[node.Addr],
				turn:  turns[node.Addr],
				state: state, busy: c.busy[node.Addr], draw: hash(key, node.Addr),
			})
		}
	}
	slices.SortFunc(ranked, candidate.compare)
	for _, r := range ranked {
		nodes = append(nodes, r.Keeper)
	}
	return nodes
}

// bases returns the machines that keep the previous release, unless they keep far more than another of the site. A name whose tags
// all stay would else fill one machine.
func (c *CopyIndex) bases(first wire.Keeper, hints wire.PlaceHints) map[wire.Addr]bool {
	bases, least := map[wire.Addr]bool{}, int64(math.MaxInt64)
	for _, node := range c.nodes {
		if node.Site == first.Site && node.Addr != first.Addr {
			least = min(least, node.Bytes)
		}
	}
	for _, node := range c.Having(hints.Previous, wire.CopyWhole, wire.CopyFilling) {
		bases[node.Addr] = (node.Bytes-least)/maxLead < hints.Size
	}
	return bases
}

// candidate is a machine, and what ranks it.
type candidate struct {
	wire.Keeper
	failed, farSite, sameRack bool
	slow, begun, hasBase      bool
	state                     wire.CopyState
	turn, busy                int
	draw                      uint64
}

func (a candidate) keepsApart() bool { return a.state >= wire.CopyFilling && !a.sameRack }

func (a candidate) compare(b candidate) int {
	return cmp.Or(
		cmp.Compare(count(a.failed), count(b.failed)),
		cmp.Compare(count(b.keepsApart()), count(a.keepsApart())), // It stays a keeper.
		cmp.Compare(count(a.farSite), count(b.farSite)),           // A copy is quick within a site.
		cmp.Compare(count(a.sameRack), count(b.sameRack)),
		cmp.Compare(b.state, a.state),
		cmp.Compare(count(b.begun), count(a.begun)),
		cmp.Compare(count(a.slow), count(b.slow)),
		cmp.Compare(a.turn, b.turn),
		cmp.Compare(count(b.hasBase), count(a.hasBase)),
		cmp.Compare(a.busy, b.busy),
		cmp.Compare(a.Bytes, b.Bytes),
		cmp.Compare(a.draw, b.draw),
	)
}

func count(so bool) int64 {
	if so {
		return 1
	}
	return 0
}

// Recruit returns a node that the coordinator of a site should tell to keep a binding, if it has too few keepers. Of the
// sites that have the files, only the first by name does that, so that they do not all add a copy.
//
// Asked says when each node was last told, as a count that rises. Those that never were come first, and the rest take
// turns. A node forgets its refusal, so the best few would otherwise be asked for ever.
func (c *CopyIndex) Recruit(key uint64, site string, asked map[wire.Addr]int) (_ wire.Keeper, ok bool) {
	keepers := c.keepers(key)
	if len(c.Having(key, wire.CopyWhole, wire.CopyFilling)) >= Copies || len(keepers) >= maxKeepers {
		return wire.Keeper{}, false
	}
	sources := c.Having(key, wire.CopyWhole)
	adopting := len(sources) == 0
	if adopting {
		sources = c.Having(key, wire.CopyCached)
	}
	if len(sources) == 0 && len(keepers) == Copies && len(c.Having(key, wire.CopyFilling)) == 0 {
		// They may lack different files, and the room for those. One more machine tries.
		sources = keepers
	}
	if len(sources) == 0 {
		return wire.Keeper{}, false
	}
	first := slices.MinFunc(sources, func(a, b wire.Keeper) int { return cmp.Compare(a.Site, b.Site) })
	unfit := slices.Concat(keepers, c.Having(key, wire.CopyRefused))
	fit := func(node wire.Keeper) bool {
		return !node.Spot && !slices.ContainsFunc(unfit, func(other wire.Keeper) bool { return other.Addr == node.Addr })
	}
	if first.Site != site || adopting && fit(first) { // One that has the files and cannot keep them still serves them.
		return first, first.Site == site
	}
	candidates := c.Candidates(key, first)
	stalled := c.Having(key, wire.CopyStalled)
	suspect := func(node wire.Keeper) int64 { // The link from its rack may be the cause.
		return count(slices.ContainsFunc(stalled, func(other wire.Keeper) bool { return SameRack(node, other) }))
	}
	slices.SortStableFunc(candidates, func(a, b wire.Keeper) int {
		return cmp.Or(cmp.Compare(asked[a.Addr], asked[b.Addr]), cmp.Compare(suspect(a), suspect(b)))
	})
	for _, node := range candidates {
		if fit(node) {
			return node, true
		}
	}
	return wire.Keeper{}, false
}

// Misplaced reports whether a site should add a copy to a binding that has enough. It should if the only two are in one of its
// racks and it has another, if it is one of the binding's homes and those have too few, or if some are on makeshifts.
func (c *CopyIndex) Misplaced(key uint64, site string, homes []string) bool {
	keepers := c.keepers(key)
	return len(keepers) == Copies && keepers[0].Site == site && SameRack(keepers[0], keepers[1]) && len(c.racks[site]) > 1 ||
		slices.Contains(homes, site) && len(within(keepers, homes...)) < Copies || c.restsOnMakeshifts(key, site)
}

func within(nodes []wire.Keeper, sites ...string) []wire.Keeper {
	return slices.DeleteFunc(slices.Clone(nodes), func(node wire.Keeper) bool { return !slices.Contains(sites, node.Site) })
}

// Better returns a machine for a binding that is Misplaced in a site. Once that has a copy, another is surplus. Asked is as in Recruit.
func (c *CopyIndex) Better(key uint64, site string, asked map[wire.Addr]int) (_ wire.Keeper, ok bool) {
	var candidates []wire.Keeper
	if c.restsOnMakeshifts(key, site) {
		candidates = c.lastingCandidates(key)
	} else {
		candidates = c.candidatesIn(key, site)
	}
	if len(candidates) == 0 {
		return wire.Keeper{}, false
	}
	return slices.MinFunc(candidates, func(a, b wire.Keeper) int { return cmp.Compare(asked[a.Addr], asked[b.Addr]) }), true
}

// candidatesIn returns the machines of a site that could keep another copy, and in another rack if the site has enough.
func (c *CopyIndex) candidatesIn(key uint64, site string) []wire.Keeper {
	keepers := within(c.keepers(key), site)
	first := wire.Keeper{Site: site}
	if len(keepers) > 0 {
		first = keepers[0]
	}
	return slices.DeleteFunc(within(c.Candidates(key, first), site), func(node wire.Keeper) bool {
		return len(keepers) >= Copies && SameRack(node, first)
	})
}

// Obstacle returns a stalled node that should give up its copy, if the stalled ones leave no place for another to try. It is the one
// that was asked last, unless that has been told so in vain. The earlier ones go on, since they may only be in a long step that shows no progress.
func (c *CopyIndex) Obstacle(key uint64, site string, asked, yielded map[wire.Addr]int) (_ wire.Keeper, ok bool) {
	stalled := c.Having(key, wire.CopyStalled)
	others := NewCopyIndex(nil)
	others.nodes = c.nodes
	for _, h := range c.copies[key] {
		if h.state == wire.CopyStalled {
			h.state = wire.CopyRefused
		}
		others.Note(key, h.Keeper, h.state)
	}
	if _, wanted := others.Recruit(key, site, asked); !wanted || len(stalled) == 0 {
		return wire.Keeper{}, false
	}
	return slices.MaxFunc(stalled, func(a, b wire.Keeper) int {
		return cmp.Or(cmp.Compare(yielded[b.Addr], yielded[a.Addr]), cmp.Compare(asked[a.Addr], asked[b.Addr]), a.Addr.Compare(b.Addr))
	}), true
}

// Surplus returns the keepers in a site that a binding can do without, and the whole ones that it then relies on.
//
// A whole copy gives way to one in another site only if it is known not to be in one of the binding's homes. A site that is cut off
// makes keepers of its own, and a release must not move there, where its operator may keep the spare. A lasting machine anywhere comes
// before a makeshift.
func (c *CopyIndex) Surplus(key uint64, site string, homes []string) (surplus, enough []wire.Keeper) {
	whole := c.Having(key, wire.CopyWhole)
	if len(whole) < Copies {
		return nil, nil
	}
	if len(homes) == 0 || slices.Contains(homes, site) {
		homes = []string{site}
	}
	away := func(k wire.Keeper) int64 { return 2*count(!lasts(k)) + count(!slices.Contains(homes, k.Site)) }
	slices.SortFunc(whole, func(a, b wire.Keeper) int {
		return cmp.Or(cmp.Compare(away(a), away(b)), compareRank(key, a.Addr, b.Addr))
	})
	// The second is the best in another rack, unless that would take it away from home.
	apart := slices.IndexFunc(whole, func(k wire.Keeper) bool { return !SameRack(k, whole[0]) })
	if apart > 1 && away(whole[apart]) == away(whole[1]) {
		whole[1], whole[apart] = whole[apart], whole[1]
	}
	surplus = within(slices.Concat(c.Having(key, wire.CopyStalled), c.uncounted[key], whole[Copies:]), site)
	return slices.DeleteFunc(surplus, func(k wire.Keeper) bool { return !StandsIn(whole[Copies-1], k) }), whole[:Copies]
}

// Spare reports whether a whole keeper may give up its copy because of some other whole ones. All nodes agree on the
// ranks, and the two that Surplus would choose among all keepers are spare beside no others. So however many are told to
// give up theirs at once, those two never do.
func Spare(key uint64, keeper wire.Keeper, others []wire.Keeper, homes []string) bool {
	all := NewCopyIndex(nil)
	for _, node := range append([]wire.Keeper{keeper}, others...) {
		all.Note(key, node, wire.CopyWhole)
	}
	surplus, _ := all.Surplus(key, keeper.Site, homes)
	return slices.ContainsFunc(surplus, func(k wire.Keeper) bool { return k.Addr == keeper.Addr })
}

// SameRack reports whether two machines share a rack.
func SameRack(a, b wire.Keeper) bool { return a.Site == b.Site && a.Rack == b.Rack }

func compareRank(key uint64, a, b wire.Addr) int {
	return cmp.Or(cmp.Compare(hash(key, a), hash(key, b)), a.Compare(b))
}

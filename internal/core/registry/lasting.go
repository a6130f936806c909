package registry

import (
	"cmp"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A spot machine never stands in for a lasting one. This file decides all that follows from that for copies.
//
// In a site of only spot machines those are makeshifts, and keep what the site publishes, since that is better than no copy. But no lasting
// machine gives up a copy on their word, and their releases move to lasting machines as soon as the fleet has any.

func lasts(node wire.Keeper) bool { return !node.Spot && !node.Makeshift }

// StandsIn reports whether a copy on one machine is as safe as that on a keeper.
func StandsIn(other, keeper wire.Keeper) bool { return lasts(other) || !lasts(keeper) }

// lasting returns those of some machines that are lasting ones.
func lasting(nodes []wire.Keeper) []wire.Keeper {
	return slices.DeleteFunc(slices.Clone(nodes), func(node wire.Keeper) bool { return !lasts(node) })
}

// eligible returns the machines that may be chosen to keep a binding beside first. Drained machines count as lasting ones here, although
// they will refuse.
func (c *CopyIndex) eligible(key uint64, first wire.Keeper, handover bool) []wire.Keeper {
	safe := lasting(c.nodes)
	switch {
	case len(safe) == 0:
		return c.nodes
	case handover, len(within(safe, first.Site)) > 0, len(lasting(c.keepers(key))) > 0:
		return safe
	}
	return append(safe, within(c.nodes, first.Site)...)
}

// restsOnMakeshifts reports whether a binding needs another lasting keeper, and a site should find that. Of the sites that have the files,
// only the first by name does.
func (c *CopyIndex) restsOnMakeshifts(key uint64, site string) bool {
	whole := c.Having(key, wire.CopyWhole)
	return len(whole) > 0 && slices.MinFunc(whole, func(a, b wire.Keeper) int { return cmp.Compare(a.Site, b.Site) }).Site == site &&
		len(lasting(c.Having(key, wire.CopyWhole, wire.CopyFilling))) < Copies && len(lasting(c.keepers(key))) < maxKeepers &&
		slices.ContainsFunc(c.nodes, lasts)
}

// lastingCandidates returns the lasting machines of any site that could take the place of a makeshift, the best one first.
func (c *CopyIndex) lastingCandidates(key uint64) []wire.Keeper {
	keepers := c.keepers(key)
	return slices.DeleteFunc(lasting(c.Candidates(key, append(lasting(keepers), keepers...)[0])), func(node wire.Keeper) bool {
		return slices.ContainsFunc(keepers, func(keeper wire.Keeper) bool { return keeper.Addr == node.Addr })
	})
}

package registry

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// The shares of a release are placed at the same moment, before any keeper has reported. So a site's machines form a ring for each name,
// and each share starts one machine further on. A share then also goes where it went for the last tag.
//
// A release is lost with the two keepers of any one share. So the machines are also paired off, and a share's second keeper is the partner of
// its first. However many shares there are, each machine is then in one fatal pair.

// turns returns how far each machine of a site is from where a share should go. It is nil for a whole release.
func (c *CopyIndex) turns(first wire.Keeper, hints wire.PlaceHints) map[wire.Addr]int {
	if hints.Share == 0 {
		return nil
	}
	ring, draws := within(c.nodes, first.Site), map[wire.Addr]uint64{}
	for _, node := range ring {
		draws[node.Addr] = hash(strings.ToLower(hints.Name), node.Addr)
	}
	slices.SortFunc(ring, func(a, b wire.Keeper) int { return cmp.Compare(draws[a.Addr], draws[b.Addr]) })
	turns := map[wire.Addr]int{}
	for turn := range ring {
		turns[ring[(hints.Share+turn)%len(ring)].Addr] = turn
	}
	if partner, paired := partnerOf(first.Addr, ring, len(c.racks[first.Site]) > 1); paired && hints.Second {
		turns[partner] = -1
	}
	return turns
}

// partnerOf pairs each machine of a ring with the earliest before it that has no partner yet, and is in another rack if that is needed.
func partnerOf(addr wire.Addr, ring []wire.Keeper, apart bool) (_ wire.Addr, paired bool) {
	var waiting []wire.Keeper // They are all in one rack.
	for _, node := range ring {
		switch {
		case len(waiting) == 0, apart && SameRack(node, waiting[0]):
			waiting = append(waiting, node)
		case node.Addr == addr:
			return waiting[0].Addr, true
		case waiting[0].Addr == addr:
			return node.Addr, true
		default:
			waiting = waiting[1:]
		}
	}
	return wire.Addr{}, false
}

package orders

import (
	"cmp"
	"slices"
	"strings"
)

// lineage is the IDs of an order's copies of one repository. Only those can stand in for each other.
type lineage struct {
	// wanted and standIns have the oldest first.
	wanted, standIns []uint64
	// finishing has the fetches that go on, although they are no longer wanted.
	finishing []uint64
}

// lineageOf names the lineage of a repository's copies.
func (g goal) lineageOf(repo string) string {
	if _, many := g.order.Organisation(); !many {
		return ""
	}
	return strings.ToLower(repo)
}

// pursue starts a goal's next fetch, and returns the IDs of the copies that it needs. Its versions are fetched one at a time, so
// that the newest has the links and the room first. The caller holds guard.
func (c *copies) pursue(g goal) (needed []uint64) {
	lineages, busy := c.lineages(g), false
	for _, task := range g.tasks {
		id, l := g.id(task), lineages[g.lineageOf(task.Target.Repo)]
		k := c.byID[id]
		if k.state.Whole {
			continue
		}
		if k.state.Due && !busy && len(l.finishing) == 0 {
			k.older, k.standIns = slices.Concat(l.standIns, l.wanted[:slices.Index(l.wanted, id)]), len(l.standIns)
			if g.unclear != nil { // No version is known to succeed another.
				k.older, k.standIns = nil, 0
			}
			for _, rival := range k.rivals() { // A fetch has to give its room back first.
				busy = c.kept.Interrupt(rival) || busy
			}
			if !busy {
				c.fetch(g.order, task, id)
			}
		}
		busy = busy || k.state.Fetching && k.state.Idle < StallTime
	}
	key := g.order.Key()
	for id, k := range c.byID {
		if k.Order == key && k.state.Recorded && (g.unclear != nil || !g.looked(k.Title.Name)) { // The site may have a new name.
			needed = append(needed, id)
		}
	}
	for _, l := range lineages {
		needed = append(needed, slices.Concat(l.wanted, l.standIns, l.finishing)...)
	}
	return needed
}

// lineages adds the copies that a goal wants, and sorts those that it needs by repository. The caller holds guard.
func (c *copies) lineages(g goal) map[string]*lineage {
	key, lineages := g.order.Key(), map[string]*lineage{}
	for _, task := range slices.Backward(g.tasks) {
		id, name := g.id(task), g.lineageOf(task.Target.Repo)
		if c.byID[id] == nil {
			c.byID[id] = &orderedCopy{state: c.kept.State(id)}
		}
		c.byID[id].Order = key
		lineages[name] = cmp.Or(lineages[name], &lineage{})
		lineages[name].wanted = append(lineages[name].wanted, id)
	}
	for id, k := range c.byID {
		if k.Order != key {
			continue
		}
		switch l := lineages[g.lineageOf(cmp.Or(k.task.Target.Repo, k.Title.Name))]; {
		case l == nil || slices.Contains(l.wanted, id):
		case !k.Arrived.IsZero(): // It counts even if it is not whole just now, since its disk may recover.
			l.standIns = append(l.standIns, id)
		case k.isComing() && g.id(k.task) == id: // The order may choose other files now.
			l.finishing = append(l.finishing, id)
		}
	}
	for _, l := range lineages {
		c.rank(l)
	}
	return lineages
}

// rank puts the wanted copies above the others, in their order. It then leaves the latest stand-ins, one for each that is not whole.
func (c *copies) rank(l *lineage) {
	var top uint64
	for _, id := range slices.Concat(l.standIns, l.finishing) {
		top = max(top, c.byID[id].Rank)
	}
	lacking := 0
	for _, id := range l.wanted {
		k := c.byID[id]
		if k.Rank <= top {
			k.Rank, k.outdated = top+1, true
		}
		if top = k.Rank; !k.state.Whole {
			lacking++
		}
	}
	slices.SortFunc(l.standIns, func(a, b uint64) int { // The records of 0.2.0 have no rank.
		return cmp.Or(cmp.Compare(c.byID[a].Rank, c.byID[b].Rank), c.byID[a].Arrived.Compare(c.byID[b].Arrived))
	})
	l.standIns = l.standIns[max(len(l.standIns)-lacking, 0):]
}

// isComing reports whether the copy is being fetched, and has made progress lately or has only to be checked.
func (k *orderedCopy) isComing() bool {
	s := k.state
	onlyChecks := s.Files != nil && s.Waiting == "" && s.Held >= s.Size
	return s.Fetching && failure(s) == nil && (s.Idle < StallTime || onlyChecks)
}

package names

import (
	"cmp"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxWarnings is how many releases are named as short of copies.
const maxWarnings = 5

// order is a request that a coordinator has for a keeper. It has either keep or trim.
type order struct {
	to   wire.Keeper
	keep *wire.KeepCopy
	trim *wire.TrimCopy
}

// lack is a binding that has too few whole copies, or has them in the wrong places.
type lack struct {
	since time.Time
	// asked has, for each node that was told to keep it, how many had been told by then.
	asked  map[wire.Addr]int
	orders int
	// ordered is when the last of them was told. Newest is that one, unless it had a whole copy already.
	ordered time.Time
	newest  wire.Addr
	// yielded counts how often each has been told to give way since then.
	yielded map[wire.Addr]int
}

func newLack() *lack {
	return &lack{since: time.Now(), asked: map[wire.Addr]int{}, yielded: map[wire.Addr]int{}}
}

// keepOrder returns the order for a node to keep a release, and notes that it is given.
func (l *lack) keepOrder(index *registry.CopyIndex, b wire.Binding, node wire.Keeper) order {
	l.orders++
	l.asked[node.Addr], l.ordered = l.orders, time.Now()
	delete(l.yielded, node.Addr)
	if l.newest = node.Addr; hasNode(index.Having(registry.CopyKey(b), wire.CopyWhole), node) {
		l.newest = wire.Addr{}
	}
	index.Note(registry.CopyKey(b), node, wire.CopyFilling)
	return order{to: node, keep: &wire.KeepCopy{Binding: b}}
}

// repair makes one round of keeping every published release at two copies. It counts only the nodes that answer. It
// warns at once, and acts when a release has been short for the grace period. Acting too early costs a spare copy, which
// is trimmed later.
func (c *coordinator) repair(index *registry.CopyIndex) {
	live, homes, unconfirmed := map[uint64]wire.Binding{}, map[uint64][]string{}, map[string]bool{}
	c.read(func(t *registry.Table) {
		for key, b := range t.All() {
			if b.Live() && b.Tentative {
				unconfirmed[b.Name] = true
			} else if b.Live() {
				sites := t.Homes(key)
				for _, share := range t.LiveShares(key) {
					live[registry.CopyKey(share)], homes[registry.CopyKey(share)] = share, sites
				}
			}
		}
	})
	for name := range unconfirmed {
		c.confirmPending(name)
	}
	var orders []order
	short, lost := map[uint64]bool{}, map[uint64]bool{} // by the keys of whole bindings
	var notice wire.NameNotice
	lacking := map[uint64]*lack{}
	fresh := map[uint64]time.Time{}
	for key, b := range live {
		until, seen := c.fresh[key]
		if !seen { // Its keepers may not have reported since the tag was bound, or to this coordinator.
			until = time.Now().Add(beatPause)
		}
		fresh[key] = until
		whole := len(index.Having(key, wire.CopyWhole))
		if whole >= registry.Copies {
			fresh[key] = time.Time{}
			orders = append(orders, c.trimOrders(index, key, homes[key])...)
			if index.Misplaced(key, c.cfg.Site, homes[key]) {
				lacking[key] = cmp.Or(c.lacking[key], newLack())
				orders = c.spread(index, b, lacking[key], orders)
			}
			continue
		}
		l := cmp.Or(c.lacking[key], newLack())
		lacking[key] = l
		if time.Now().After(until) {
			if short[registry.Key(b)] = true; whole == 0 {
				lost[registry.Key(b)] = true
			}
			notice.Warnings = append(notice.Warnings, shortage(b, whole, len(index.Having(key, wire.CopyCached)) > 0))
		}
		if time.Now().Before(until) || time.Since(l.since) < c.cfg.Grace {
			continue
		}
		if whole == 0 {
			notice.Wanted = append(notice.Wanted, key)
		}
		if len(orders) >= maxOrders {
			continue
		}
		if node, ok := index.Recruit(key, c.cfg.Site, l.asked); ok {
			if l.asked[node.Addr] == 0 { // If it refuses at once, the next need not wait for a tick.
				signal(c.wake)
			}
			c.cfg.Log.Info("restoring a copy of a published release", "name", b, "on", node.Addr)
			orders = append(orders, l.keepOrder(index, b, node))
		} else if node, ok := index.Obstacle(key, c.cfg.Site, l.asked, l.yielded); ok {
			l.yielded[node.Addr]++
			orders = append(orders, order{to: node, trim: &wire.TrimCopy{Key: key, Stalled: true}})
		}
	}
	c.lacking, c.fresh = lacking, fresh
	c.mu.Lock()
	if c.own == c {
		c.short, c.lost = len(short), len(lost)
	}
	c.mu.Unlock()
	c.post(notice.Wanted, append(abridge(notice.Warnings), c.diskWarnings()...))
	c.give(orders[:min(len(orders), maxOrders)])
}

// diskWarnings says what is wrong with the voters' disks.
func (c *coordinator) diskWarnings() (warnings []string) {
	voters := c.replica.Status()
	if voters.Full && c.inUse() {
		warnings = append(warnings, c.errFull().Error())
	}
	for _, addr := range voters.Failing {
		warnings = append(warnings, addr.String()+" votes on published names and cannot save them; make room on its disk, mend it, or add a lasting machine")
	}
	return warnings
}

// spread adds the order for a copy in a second rack, on a lasting machine, or in the release's home, as when that has been down.
// Those may stay full for long, so it tries seldom, unless the last order has been followed.
func (c *coordinator) spread(index *registry.CopyIndex, b wire.Binding, l *lack, orders []order) []order {
	followed := slices.ContainsFunc(index.Having(registry.CopyKey(b), wire.CopyWhole), func(node wire.Keeper) bool { return node.Addr == l.newest })
	if len(orders) >= maxOrders || time.Since(l.since) < c.cfg.Grace || time.Since(l.ordered) < refusalTime && !followed {
		return orders
	}
	if node, ok := index.Better(registry.CopyKey(b), c.cfg.Site, l.asked); ok {
		return append(orders, l.keepOrder(index, b, node))
	}
	return orders
}

// trimOrders returns the orders for the surplus keepers that are in this site.
func (c *coordinator) trimOrders(index *registry.CopyIndex, key uint64, homes []string) (orders []order) {
	surplus, enough := index.Surplus(key, c.cfg.Site, homes)
	for _, node := range surplus {
		orders = append(orders, order{to: node, trim: &wire.TrimCopy{Key: key, Others: enough, Spot: node.Spot}})
	}
	return orders
}

func shortage(b wire.Binding, whole int, cached bool) string {
	if whole == 0 && cached {
		return fmt.Sprintf("%s has no keeper, and is only in a cache; it is copied as soon as a machine with room answers", b)
	}
	if whole == 0 {
		return fmt.Sprintf("no machine that answers has a whole copy of %s; bring its keepers back, "+
			"or publish the same files again", b)
	}
	return fmt.Sprintf("%s has only one whole copy; a second is made as soon as a machine with room answers", b)
}

// abridge sorts warnings, and counts all but the first few.
func abridge(warnings []string) []string {
	slices.Sort(warnings)
	warnings = slices.Compact(warnings) // The shares of a release have the same words.
	if more := len(warnings) - maxWarnings; more > 0 {
		return append(warnings[:maxWarnings], fmt.Sprintf("%d more published releases are short of copies", more))
	}
	return warnings
}

// give sends orders. It then asks their receivers to report, so that the next round does not count on what they had before.
func (c *coordinator) give(orders []order) {
	var sending sync.WaitGroup
	for _, o := range orders {
		sending.Go(func() {
			var err error
			if o.keep != nil {
				_, err = ask(c.ctx, c.Service, peerOf(o.to), o.keep, siteTimeout)
			} else {
				_, err = ask(c.ctx, c.Service, peerOf(o.to), o.trim, siteTimeout)
			}
			if err != nil {
				c.cfg.Log.Debug("a keeper did not follow an order", "keeper", o.to.Addr, "error", err)
			}
			if o.to.Site == c.cfg.Site {
				c.tell(c.ctx, o.to.Addr)
			} else {
				c.pollSites(c.ctx)
			}
		})
	}
	sending.Wait()
}

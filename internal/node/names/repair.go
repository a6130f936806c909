package names

import (
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxWarnings is how many releases are named as short of copies.
const maxWarnings = 5

// order is a request that a registrar has for a keeper.
type order struct {
	to      wire.Keeper
	request wire.NameRequest
}

// lack is a binding that has too few whole copies.
type lack struct {
	since time.Time
	// asked has, for each node that was told to keep it, how many had been told by then.
	asked  map[wire.Addr]int
	orders int
	// yielded counts how often each has been told to give way since then.
	yielded map[wire.Addr]int
}

// repair makes one round of keeping every published release at two copies. It counts only the nodes that answer. It
// warns at once, and acts when a release has been short for the grace period. Acting too early costs a spare copy, which
// is trimmed later.
func (r *registrar) repair(index *registry.CopyIndex) {
	live := map[uint64]wire.Binding{}
	r.read(func(t *registry.Table) {
		for key, b := range t.All() {
			if b.Live() {
				live[key] = b
			}
		}
	})
	var orders []order
	var notice wire.NamePoll
	lacking := map[uint64]*lack{}
	fresh := map[uint64]time.Time{}
	for key, b := range live {
		until, seen := r.fresh[key]
		if !seen && r.fresh != nil { // Its keepers may not have been polled since the tag was bound.
			until = time.Now().Add(2 * pollPause)
		}
		fresh[key] = until
		whole := len(index.Having(key, wire.CopyWhole))
		if whole >= registry.Copies {
			fresh[key] = time.Time{}
			orders = append(orders, r.trimOrders(index, key)...)
			continue
		}
		short := r.lacking[key]
		if short == nil {
			short = &lack{since: time.Now(), asked: map[wire.Addr]int{}, yielded: map[wire.Addr]int{}}
		}
		lacking[key] = short
		if time.Now().After(until) {
			notice.Warnings = append(notice.Warnings, shortage(b, whole, len(index.Having(key, wire.CopyCached)) > 0))
		}
		if time.Since(short.since) < r.cfg.Grace {
			continue
		}
		if whole == 0 {
			notice.Wanted = append(notice.Wanted, key)
		}
		if len(orders) >= maxOrders {
			continue
		}
		if node, ok := index.Recruit(key, r.cfg.Site, short.asked); ok {
			if short.asked[node.Addr] == 0 { // If it refuses at once, the next need not wait for a tick.
				signal(r.wake)
			}
			short.orders++
			short.asked[node.Addr] = short.orders
			delete(short.yielded, node.Addr)
			r.cfg.Log.Info("restoring a copy of a published release", "name", b, "on", node.Addr)
			index.Note(key, node, wire.CopyFilling)
			orders = append(orders, order{node, wire.NameRequest{Keep: &wire.KeepCopy{Binding: b}}})
		} else if node, ok := index.Obstacle(key, r.cfg.Site, short.asked, short.yielded); ok {
			short.yielded[node.Addr]++
			orders = append(orders, order{node, wire.NameRequest{Trim: &wire.TrimCopy{Key: key, Stalled: true}}})
		}
	}
	r.lacking, r.fresh = lacking, fresh
	r.announce(notice)
	r.give(orders[:min(len(orders), maxOrders)])
}

// endBeaten unpublishes the bindings that have lost their tags, in case their publishers have died. One of them may have been
// confirmed in a site that has yet to say so. So every site must first hear of the winner, and answer.
func (r *registrar) endBeaten() {
	beaten := func() (bindings []wire.Binding) {
		r.read(func(t *registry.Table) {
			for _, b := range t.All() {
				if b.Tentative && b.Live() && t.Beaten(b) {
					bindings = append(bindings, b)
				}
			}
		})
		return bindings
	}
	before := beaten()
	if len(before) == 0 {
		return
	}
	heard := r.refresh(r.ctx, wire.NameSync{Reach: wire.ReachFleet, Spread: true})
	if len(heard.Unanswered)+len(heard.MissingSeeds) > 0 || r.ctx.Err() != nil {
		return
	}
	for _, b := range beaten() {
		if slices.Contains(before, b) {
			r.learn(registry.Unpublished(b))
		}
	}
}

// trimOrders returns the orders for the surplus keepers that are in this site.
func (r *registrar) trimOrders(index *registry.CopyIndex, key uint64) (orders []order) {
	surplus, enough := index.Surplus(key)
	for _, node := range surplus {
		if node.Site == r.cfg.Site {
			orders = append(orders, order{node, wire.NameRequest{Trim: &wire.TrimCopy{Key: key, Others: enough}}})
		}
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

// announce sets what the members are told with each poll. New warnings do not wait for the next.
func (r *registrar) announce(notice wire.NamePoll) {
	slices.Sort(notice.Warnings)
	if more := len(notice.Warnings) - maxWarnings; more > 0 {
		notice.Warnings = append(notice.Warnings[:maxWarnings],
			fmt.Sprintf("%d more published releases are short of copies", more))
	}
	if trouble := r.lastCount().trouble; trouble != "" {
		notice.Warnings = append(notice.Warnings, trouble)
	}
	if trouble := r.closedPorts(); trouble != "" {
		notice.Warnings = append(notice.Warnings, trouble)
	}
	r.notePoll(notice.Warnings)
	r.pollers.Lock()
	defer r.pollers.Unlock()
	if !slices.Equal(r.notice.Warnings, notice.Warnings) {
		for _, p := range r.members {
			signal(p.wake)
		}
	}
	r.notice = notice
}

// give sends orders, and then polls their receivers, so that the next round does not count on what they had before.
func (r *registrar) give(orders []order) {
	var sending sync.WaitGroup
	var receivers []*poller
	r.pollers.Lock()
	for _, o := range orders {
		if p := r.members[o.to.Addr]; p != nil {
			receivers = append(receivers, p)
		} else if p := r.sites[o.to.Site]; p != nil {
			receivers = append(receivers, p)
		}
		sending.Go(func() {
			if _, err := r.ask(r.ctx, peerOf(o.to), o.request, siteTimeout); err != nil {
				r.cfg.Log.Debug("a keeper did not follow an order", "keeper", o.to.Addr, "error", err)
			}
		})
	}
	r.pollers.Unlock()
	sending.Wait()
	r.await(r.ctx, receivers, true)
}

package names

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// trim gives up a copy if enough other nodes say, to this one and now, that theirs are whole. The files stay until they
// are evicted.
func (c *copies) trim(ctx context.Context, order wire.TrimCopy) error {
	s := c.service
	b, bound := s.binding(order.Key)
	if !bound {
		return nil
	}
	if order.Stalled {
		c.giveUp(order.Key, func(k *keptCopy) bool {
			// One that has been asked about lately may be a publisher's or a drain's.
			yields := !k.relied && c.state(order.Key, k) == wire.CopyStalled && time.Since(k.renewed) > callTimeout
			if yields {
				c.refused[order.Key] = failure{time.Now(), errStalled}
			}
			return yields
		})
		return nil
	}
	began := time.Now()
	since := c.spareSince(order.Key)
	confirmed := map[wire.Addr]wire.Keeper{}
	for _, other := range order.Others {
		reply, err := ask(ctx, s, peerOf(other), relyOn(b, since), memberTimeout)
		if err != nil {
			return err
		}
		if reply.Copy == wire.CopyWhole && other.Addr != s.cfg.Self && s.mayRelyOn(other) &&
			!mayMiscount(reply, b, c.kept.State(order.Key).Listed) {
			confirmed[other.Addr] = other
		}
	}
	var homes []string
	s.read(func(t *registry.Table) { homes = t.Homes(order.Key) })
	self := s.asKeeper()
	self.Makeshift = s.cfg.Spot
	spare := order.Spot || registry.Spare(order.Key, self, slices.Collect(maps.Values(confirmed)), homes)
	c.giveUp(order.Key, func(k *keptCopy) bool {
		// A node that has asked about this copy meanwhile may be draining, and counting on it. A stalled copy may go
		// whatever its rank, unless a moment ago it was whole and others may have counted on it.
		return len(confirmed) >= registry.Copies && k.renewed.Before(began) && !k.isProposed() &&
			(spare || c.state(order.Key, k) == wire.CopyStalled && time.Since(k.renewed) > callTimeout)
	})
	return nil
}

// spareSince returns when the present series of orders to trim a copy began. The others' hashes may outlast one order.
func (c *copies) spareSince(key uint64) time.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	k := c.byKey[key]
	if k == nil {
		return time.Time{}
	}
	if time.Since(k.spare) > trimLife {
		k.spare = time.Now()
	}
	return k.spare
}

// relyOn returns the request to keep a copy, for a task that began at some time and counts on it.
func relyOn(b wire.Binding, began time.Time) *wire.KeepCopy {
	return &wire.KeepCopy{Binding: b, HashedWithin: max(time.Since(began), 1)}
}

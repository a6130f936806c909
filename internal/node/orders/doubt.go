package orders

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/node/loop"
)

// An ordered copy may be the last one. This file keeps it after a start at which the records, or the table, cannot be trusted.

// catchUpTime bounds one attempt to bring the table up to date.
const catchUpTime = time.Minute

// load takes in the records that have not been read yet. A copy whose record cannot be read has no order and no files.
func (c *copies) load() {
	records, unread, _ := c.records.Load() // Unread reports the error.
	c.guard.Lock()
	defer c.guard.Unlock()
	inherit := func(id uint64) *orderedCopy {
		c.byID[id] = cmp.Or(c.byID[id], &orderedCopy{unexplained: true})
		return c.byID[id]
	}
	for _, id := range unread {
		inherit(id)
	}
	for id, record := range records {
		if k := inherit(id); k.Files == nil {
			k.stored = record
		}
	}
}

// trustsTable reports whether the table has been up to date since the start. If not, it sees to that.
func (c *copies) trustsTable(ctx context.Context) bool {
	c.catchingUp.Do(func() {
		c.workers.Go(func() {
			for pause := firstRetry; !c.catchUp(ctx); pause = min(2*pause, lastRetry) {
				if loop.Sleep(ctx, pause) != nil {
					return
				}
			}
			signal(c.caughtUp)
		})
	})
	return c.current
}

func (c *copies) catchUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, catchUpTime)
	defer cancel()
	unanswered, caveat, err := c.fleet.CatchUp(ctx, func(string) {})
	return err == nil && caveat == "" && !slices.Contains(unanswered, c.cfg.Site) && (len(unanswered) == 0 || c.knowsOrders())
}

// knowsOrders reports whether the table has the order of every copy, ended or not. Otherwise only another site may still have that.
func (c *copies) knowsOrders() bool {
	all, records := c.Unread() == nil, c.where(func(_ uint64, k *orderedCopy) bool { return k.unexplained })
	c.fleet.Read(func(t *registry.Table) {
		for _, record := range records {
			_, known := t.Order(record.Order)
			all = all && known
		}
	})
	return all
}

// Unread returns an error while the list of some copy's files is missing. Any file may then be kept. It does no I/O.
func (s *Service) Unread() error { return s.copies.kept.Unread() }

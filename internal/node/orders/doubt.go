package orders

import (
	"context"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node/loop"
)

// An ordered copy may be the last one. This file keeps it after a start at which the records, or the table, cannot be trusted.

// catchUpTime bounds one attempt to bring the table up to date.
const catchUpTime = time.Minute

// load reads the records that have not been read yet.
func (c *copies) load() {
	c.guard.Lock()
	ids, unlisted := slices.Collect(maps.Keys(c.unread)), c.unlisted
	c.guard.Unlock()
	if c.unread == nil || unlisted != nil {
		ids, unlisted = c.disk.list()
	}
	records, unread := map[uint64]stored{}, map[uint64]error{}
	for _, id := range ids {
		if record, err := c.disk.file(id).Load(); err == nil {
			records[id] = record
		} else if !errors.Is(err, fs.ErrNotExist) {
			unread[id] = err
		}
	}
	c.guard.Lock()
	defer c.guard.Unlock()
	c.unread, c.unlisted = unread, unlisted
	for id, record := range records {
		if c.byID[id] == nil {
			c.byID[id] = &orderedCopy{stored: record, whole: true, saved: true, unexplained: true}
		} else if k := c.byID[id]; k.Files == nil {
			k.stored, k.saved, k.keys = record, true, nil
		}
	}
}

// settleUnread gives up the unread records that are of no more use, and returns those that no order needs. The caller holds guard.
func (c *copies) settleUnread(ctx context.Context, needed map[uint64]bool) (ended []uint64) {
	for id := range c.unread {
		if needed[id] && c.byID[id].Files != nil {
			delete(c.unread, id)
		} else if !needed[id] && c.trustsTable(ctx) {
			delete(c.unread, id)
			ended = append(ended, id)
		}
	}
	return ended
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
	all, records := c.Unread() == nil, c.where(func(k *orderedCopy) bool { return k.unexplained })
	c.fleet.Read(func(t *registry.Table) {
		for _, record := range records {
			_, known := t.Order(record.Order)
			all = all && known
		}
	})
	return all
}

// Unread returns an error while the list of some copy's files is missing. Any file may then be kept. It does no I/O.
func (s *Service) Unread() error {
	s.copies.guard.Lock()
	defer s.copies.guard.Unlock()
	problem := s.copies.unlisted
	for _, problem = range s.copies.unread {
		break
	}
	if problem == nil {
		return nil
	}
	return errcode.New(errcode.Disk, "nothing can be removed until what a standing order covers has been listed again, or `kettle unkeep` has ended that: %v", problem)
}

package ranges

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// The rate between two sites is a ceiling for all their machines together, so each byte is counted by the coordinator before it is asked for.

// leave is what a file's readers on this node may take from another site.
type leave struct {
	// wanted counts the bytes of the parts that wait. One question covers several of them.
	wanted atomic.Int64

	turn  *semaphore.Weighted // guards what follows
	site  string
	bytes int64
}

// awaitLeave returns once some bytes of the file may come from a site, which is empty for this one.
func (f *File) awaitLeave(ctx context.Context, site string, bytes int64) error {
	if site == "" || bytes == 0 {
		return nil
	}
	l := &f.leave
	l.wanted.Add(bytes)
	if err := l.turn.Acquire(ctx, 1); err != nil {
		l.wanted.Add(-bytes)
		return err
	}
	defer l.turn.Release(1)
	defer l.wanted.Add(-bytes)
	if l.site != site {
		l.site, l.bytes = site, 0
	}
	for l.bytes < bytes {
		more := min(l.wanted.Load()-l.bytes, wire.MaxCrossing)
		answer, err := f.service.cross(ctx, wire.Crossing{Key: f.key, Site: site, Bytes: more})
		if err != nil {
			return err
		}
		f.inCrowd.CompareAndSwap(false, answer.Crowded)
		if err := loop.Sleep(ctx, answer.Wait); err != nil {
			return err
		}
		l.bytes += more
	}
	l.bytes -= bytes
	return nil
}

// cross puts a question to the coordinator, for as long as it may take to replace that.
func (s *Service) cross(ctx context.Context, q wire.Crossing) (wire.CrossingReply, error) {
	asking, cancel := call.WithPatience(ctx, searchPatience)
	defer cancel()
	reply, err := call.Coordinator(asking, s.cfg.Calls, &q)
	if err != nil {
		return reply, cmp.Or(ctx.Err(), fmt.Errorf("%w: the coordinator does not answer", ErrHolderAway))
	}
	return reply, nil
}

package names

import (
	"cmp"
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// The kernel answers for a file's size and time from memory, long after its disk has died. So a keeper also reads from the disk
// itself now and then. While that fails or hangs, none of its copies counts.

// diskHealth is what those reads have shown.
type diskHealth struct {
	// reading is when the one that is under way began.
	reading time.Time
	// failure is that of the last, and key the promise that it read.
	failure error
	key     uint64
}

func (h diskHealth) problem() error {
	switch {
	case h.failure != nil:
		return errcode.New(errcode.Disk, "this machine's disk fails, so its copies of published releases do not count: %w", h.failure)
	case !h.reading.IsZero() && time.Since(h.reading) > stallTime:
		return errcode.New(errcode.Disk, "this machine's disk does not answer, so its copies of published releases do not count")
	}
	return nil
}

// diskProblem says why the node's copies do not count, if they do not.
func (c *copies) diskProblem() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.disk.problem()
}

// awaitProbe gives a disk that has failed the time for one more read, since it may have recovered.
func (c *copies) awaitProbe(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, checkPause+memberTimeout)
	defer cancel()
	for c.diskProblem() != nil && ctx.Err() == nil {
		pause(ctx, retryPause, nil)
	}
}

// probeDisk reads one of the promises. After a failure it has that written anew, and every copy hashed.
func (c *copies) probeDisk() {
	key, found := c.beginProbe()
	var err error
	if found {
		err = c.service.folder.Probe(cmp.Or[vfs.FS](c.service.cfg.Disk, vfs.OS{}), key)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	news := err != nil && c.disk.failure == nil
	if c.disk = (diskHealth{failure: err, key: key}); !news {
		return
	}
	c.service.cfg.Log.Warn("cannot read this machine's disk; its published releases are copied to other machines", "error", err)
	for other, k := range c.byKey {
		k.hashed, k.promised = time.Time{}, k.promised && other != key
	}
	signal(c.wake)
	signal(c.service.wake)
}

// beginProbe chooses any copy that has had a promise, or else the promise that last failed, which a dead disk still has.
func (c *copies) beginProbe() (key uint64, found bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.disk.reading = time.Now()
	for key, k := range c.byKey {
		if k.relied && k.binding.Sequence > 0 {
			return key, true
		}
	}
	return c.disk.key, c.disk.failure != nil
}

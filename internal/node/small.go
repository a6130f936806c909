package node

import (
	"context"
	"sync"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// maxCheckers is how many small files one pull reads at once, which is enough to keep a disk busy.
const maxCheckers = 32

// smallChecks grants a pull the small files that are stored already, without opening them or telling the site. It belongs to the
// pull's goroutine.
type smallChecks struct {
	files    *openFiles
	queue    chan *want
	checkers int
	running  sync.WaitGroup
	// retained has the wants that it has taken, each with the end of its file's protection.
	retained map[*want]func()
}

func newSmallChecks(files *openFiles, window int) *smallChecks {
	return &smallChecks{files: files, queue: make(chan *want, window), retained: map[*want]func(){}}
}

// take reports whether it will give a want its grant. That has no record if the file must be opened after all.
func (c *smallChecks) take(ctx context.Context, x *want) bool {
	key := x.location.Key
	// The site has to agree on the content of a file that has no digest.
	if x.turn.coming || !storage.Small(key.Size) || key.Kind == source.URL || c.files.troubles.has(key) {
		return false
	}
	c.retained[x] = c.files.store.Retain(key)
	if c.queue <- x; c.checkers < maxCheckers {
		c.checkers++
		c.running.Go(func() { c.check(ctx) })
	}
	return true
}

func (c *smallChecks) check(ctx context.Context) {
	for x := range c.queue {
		g, key := grant{want: x}, x.location.Key
		if record, ok := c.files.store.CheckSmall(ctx, key); ok {
			g.record, g.path, g.progress = record, c.files.store.Path(key), status.File{Key: key, Held: key.Size, ID: record.ID}
		}
		x.granted <- g
	}
}

// declines reports whether a grant is one of its own that will not do, and if so lets go of the want. Access to a file that
// is private elsewhere depends on where its pieces came from, which only an open file knows.
func (c *smallChecks) declines(g grant) bool {
	x := g.want
	return c.retained[x] != nil && (!g.record.Sealed || c.files.private.PrivateElsewhere(x.location.Key, x.source)) && c.drop(x)
}

// drop lets go of a want, and reports whether it had taken it.
func (c *smallChecks) drop(x *want) bool {
	release, taken := c.retained[x]
	if taken {
		release()
		delete(c.retained, x)
	}
	return taken
}

// close waits for the checks under way, whose context has ended.
func (c *smallChecks) close() {
	close(c.queue)
	c.running.Wait()
}

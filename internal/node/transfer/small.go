package transfer

import (
	"context"
	"sync"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// maxCheckers is how many small files one pull reads at once, which is enough to keep a disk busy.
const maxCheckers = 32

// SmallChecks grants a pull the small files that are stored already, without opening them or telling the site. It belongs to the
// pull's goroutine.
type SmallChecks struct {
	files    *openFiles
	queue    chan *Want
	checkers int
	running  sync.WaitGroup
	// retained has the wants that it has taken, each with the end of its file's protection.
	retained map[*Want]func()
}

// NewSmallChecks returns the checks of a pull that has at most so many wants at once. The pull must call Close.
func (t *Service) NewSmallChecks(window int) *SmallChecks {
	return &SmallChecks{files: t.files, queue: make(chan *Want, window), retained: map[*Want]func(){}}
}

// Take reports whether it will give a want its grant. That has no record if the file must be opened after all.
func (c *SmallChecks) Take(ctx context.Context, x *Want) bool {
	key := x.Location.Key
	// The site has to agree on the content of a file that has no digest.
	if !storage.Small(key.Size) || key.Kind == source.URL || c.files.troubles.has(key) {
		return false
	}
	c.retained[x] = c.files.store.Retain(key)
	if c.queue <- x; c.checkers < maxCheckers {
		c.checkers++
		c.running.Go(func() { c.check(ctx) })
	}
	return true
}

func (c *SmallChecks) check(ctx context.Context) {
	for x := range c.queue {
		g, key := Grant{Want: x}, x.Location.Key
		if record, ok := c.files.store.CheckSmall(ctx, key); ok {
			g.Record, g.Path, g.Progress = record, c.files.store.Path(key), status.File{Key: key, Held: key.Size, ID: record.ID}
		}
		x.Granted <- g
	}
}

// Declines reports whether a grant is one of its own that will not do, and if so lets go of the want. Access to a file that
// is private elsewhere depends on where its pieces came from, which only an open file knows.
func (c *SmallChecks) Declines(g Grant) bool {
	x := g.Want
	return c.retained[x] != nil && (!g.Record.Sealed || c.files.private.PrivateElsewhere(x.Location.Key, x.Source)) && c.Drop(x)
}

// Drop lets go of a want, and reports whether it had taken it.
func (c *SmallChecks) Drop(x *Want) bool {
	release, taken := c.retained[x]
	if taken {
		release()
		delete(c.retained, x)
	}
	return taken
}

// Close waits for the checks under way, whose context has ended.
func (c *SmallChecks) Close() {
	close(c.queue)
	c.running.Wait()
}

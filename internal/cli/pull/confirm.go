package pull

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: a pull succeeds only if, after it has placed its last file, each of its files is found as it placed it.
// So of two pulls that mix their revisions in one folder, at least one fails.

const (
	// A file that cannot be opened is looked for a few times, since a pull of the same revision may be replacing it on
	// a filesystem that caches names.
	confirmTries = 4
	confirmPause = 400 * time.Millisecond
)

var errNotAsPlaced = errors.New("it has other content now")

// confirmation is the check of a pull's files at its end.
type confirmation struct {
	*Pull
	// seen describes each file of the plan as it was when it was last found right.
	seen      []fs.FileInfo
	untouched untouchedFunc
	found     *openFolders
}

// confirm checks every file, and makes all that leads to it durable. The result can check them again.
func (p *Pull) confirm(ctx context.Context) (*confirmation, error) {
	c := &confirmation{p, make([]fs.FileInfo, len(p.plan.Files)), p.custody.end(), newOpenFolders(finding)}
	if err := c.look(ctx); err != nil {
		return nil, err
	}
	// A folder or a file that was there already may be as new as a killed pull has left it.
	var dirs []string
	for _, e := range p.plan.Files {
		dirs = append(dirs, filepath.Dir(filepath.Join(p.destination.dir(), e.Path)),
			filepath.Dir(filepath.Join(p.destination.contentDir(), p.destination.contentPath(e))))
	}
	if err := vfs.SyncPaths(dirs); err != nil {
		return nil, vfs.Problem(err)
	}
	return c, c.look(ctx) // Those steps may have taken long.
}

// look fails unless every file is as it was placed. After the first call it reads only those that have changed.
func (c *confirmation) look(ctx context.Context) error {
	defer c.found.close()
	var lookers sync.WaitGroup
	failed, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var taken atomic.Int64
	for range min(maxPlacing, len(c.seen)) {
		lookers.Go(func() {
			for i := taken.Add(1) - 1; i < int64(len(c.seen)); i = taken.Add(1) - 1 {
				if err := c.lookFor(failed, c.plan.Files[i], &c.seen[i]); err != nil {
					fail(c.explain(c.plan.Files[i], err))
				}
			}
		})
	}
	lookers.Wait()
	if err := ctx.Err(); err != nil {
		return err
	}
	return context.Cause(failed)
}

func (c *confirmation) explain(e source.Entry, err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, fs.ErrInvalid):
		err = errors.New("it is gone")
	case !errors.Is(err, errNotAsPlaced):
		return vfs.Problem(fmt.Errorf("checking %q in %s: %w", e.Path, c.destination.dir(), err))
	}
	return errcode.New(errcode.Changed, "this pull put %q in %s, but %w; pull again once nothing else writes there, "+
		"or choose another folder", e.Path, c.destination.dir(), err)
}

func (c *confirmation) lookFor(ctx context.Context, e source.Entry, seen *fs.FileInfo) error {
	d := c.destination
	for try := 1; ctx.Err() == nil; try++ {
		err := c.found.use(d.contentDir(), path.Dir(d.contentPath(e)), func(dir parent) error { return c.lookAt(ctx, dir, e, seen) })
		if err == nil || errors.Is(err, errNotAsPlaced) || try == confirmTries {
			return err
		}
		select {
		case <-ctx.Done():
		case <-time.After(confirmPause):
		}
	}
	return ctx.Err()
}

func (c *confirmation) lookAt(ctx context.Context, dir parent, e source.Entry, seen *fs.FileInfo) error {
	d := c.destination
	name := path.Base(d.contentPath(e))
	file, info, err := dir.openRegular(name)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	// In the cache, the file's own path is a link to its content.
	if named, err := os.Stat(filepath.Join(d.dir(), e.Path)); err != nil {
		return err
	} else if !os.SameFile(named, info) {
		return fs.ErrInvalid
	}
	if *seen != nil && sameVersion(*seen, info) {
		return nil
	}
	if err := dir.spelling.check(name); err != nil {
		return err
	}
	if c.untouched(e.Path, file, info) {
		*seen = info
		return nil
	}
	src := c.source(e, c.private)
	src.Root, src.ID, src.Distrust = c.placed[e.Path].Root, c.placed[e.Path].ID, false
	if stamp, ok := dir.readStamp(src, name, info); !ok || stamp.id != src.ID || !vfs.TimesShowWrites(file) {
		if right, err := src.isIn(ctx, file, info); err != nil {
			return err
		} else if !right {
			return errNotAsPlaced
		}
	}
	*seen = info
	return nil
}

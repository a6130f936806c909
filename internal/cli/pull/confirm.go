package pull

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: a pull succeeds only if, after it has placed its last file, each of its files is found as it placed it.
// So of two pulls that mix their revisions in one folder, at least one fails.

const (
	// A file that cannot be opened is looked for a few times, since a pull of the same revision may be replacing it on
	// a filesystem that caches names.
	confirmTries = 4
	confirmPause = 400 * time.Millisecond
	// maxRun is how many files in a row one goroutine looks at.
	maxRun = 256
)

var errNotAsPlaced = errors.New("it has other content now")

// confirmation is the check of a pull's files at its end.
type confirmation struct {
	*Pull
	// files are those of the plan that have been placed.
	files []source.Entry
	// seen describes each of them as it was when it was last found right.
	seen      []vfs.Version
	untouched untouchedFunc
	found     *openFolders
}

// confirm checks every file, and makes all that leads to it durable. The result can check them again.
func (p *Pull) confirm(ctx context.Context) (*confirmation, error) {
	files := p.plan.Files
	if len(p.empty.sealed) > 0 {
		files = slices.DeleteFunc(slices.Clone(files), func(e source.Entry) bool { return p.placed[e.Path] == nil })
	}
	c := &confirmation{p, files, make([]vfs.Version, len(files)), p.custody.end(), newOpenFolders(finding)}
	if err := c.look(ctx); err != nil {
		return nil, err
	}
	// A folder or a file that was there already may be as new as a killed pull has left it.
	var dirs []string
	var last [2]string
	for _, e := range files {
		if next := [2]string{dirOf(e.Path), dirOf(p.destination.contentPath(e))}; next != last {
			last, dirs = next, append(dirs, filepath.Join(p.destination.dir(), next[0]), filepath.Join(p.destination.contentDir(), next[1]))
		}
	}
	if err := vfs.SyncPaths(dirs); err != nil {
		return nil, vfs.Problem(err)
	}
	return c, c.look(ctx) // Those steps may have taken long.
}

// add has later looks cover a marker that confirm has left out.
func (c *confirmation) add(e source.Entry) {
	c.files, c.seen = append(c.files, e), append(c.seen, vfs.Version{})
}

// look fails unless every file is as it was placed. After the first call it reads only those that have changed.
func (c *confirmation) look(ctx context.Context) error {
	defer c.found.close()
	var lookers sync.WaitGroup
	failed, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	var taken atomic.Int64
	run := int64(min(max(len(c.seen)/(4*maxPlacing), 1), maxRun))
	for range min(maxPlacing, len(c.seen)) {
		lookers.Go(func() {
			for first := taken.Add(run) - run; first < int64(len(c.seen)) && failed.Err() == nil; first = taken.Add(run) - run {
				for _, i := range c.glanceAt(int(first), min(int(first+run), len(c.seen))) {
					if err := c.lookFor(failed, c.files[i], &c.seen[i]); err != nil {
						fail(c.explain(c.files[i], err))
					}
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

func (c *confirmation) lookFor(ctx context.Context, e source.Entry, seen *vfs.Version) error {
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

func (c *confirmation) lookAt(ctx context.Context, dir parent, e source.Entry, seen *vfs.Version) error {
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
	if *seen == vfs.VersionOf(info) {
		return nil
	}
	if err := dir.spelling.check(name); err != nil {
		return err
	}
	if c.untouched(e.Path, file, info) {
		*seen = vfs.VersionOf(info)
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
	*seen = vfs.VersionOf(info)
	return nil
}

// dirOf is path.Dir for a path that is clean.
func dirOf(rel string) string {
	if slash := strings.LastIndexByte(rel, '/'); slash >= 0 {
		return rel[:slash]
	}
	return "."
}

// glanceAt is lookAt for the small ones among a run of many files in a folder on a local disk. It opens each directory once, and
// spares each file half of the system calls. It returns the indexes of the files that it has not found right.
func (c *confirmation) glanceAt(first, end int) (others []int) {
	_, inFolder := c.destination.(*folder)
	buffer, release := storage.PackBuffer(pack.MaxFileSize + 1)
	defer release()
	for files := c.files; first < end; {
		rel, next := dirOf(files[first].Path), first
		if inFolder && len(files) >= pack.MinFiles {
			_ = c.found.use(c.destination.dir(), rel, func(dir parent) error { // Whoever looks again says what is wrong.
				for ; dir.local && next < end && dirOf(files[next].Path) == rel; next++ {
					if !c.isRight(dir, next, buffer) {
						others = append(others, next)
					}
				}
				return nil
			})
		}
		if next == first {
			others, next = append(others, first), first+1
		}
		first = next
	}
	return others
}

// isRight reports whether the file at an index is small, and is in its directory as it was placed.
func (c *confirmation) isRight(dir parent, index int, buffer []byte) bool {
	e := &c.files[index]
	name := path.Base(e.Path)
	if !pack.FitsSize(e.Key.Size) {
		return false
	} else if c.seen[index] != (vfs.Version{}) {
		return c.seen[index] == vfs.VersionIn(dir.file, name)
	}
	content, version := vfs.ReadIn(dir.file, name, buffer)
	if int64(len(content)) != e.Key.Size || manifest.HashPiece(e.Key.Layout(), content) != c.placed[e.Path].Root {
		return false
	}
	c.seen[index] = version
	return true
}

package pull

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Programs take an empty file such as _SUCCESS to mean that its folder is whole. So empty files are placed after all others, and
// the markers of an earlier revision are removed before the first file under their directory changes.

// emptyFiles are those that the node has sent, and that wait for the others. It is safe for concurrent use.
type emptyFiles struct {
	mu     sync.Mutex
	sealed []local.Sealed
	// content is the first of them, and stands for all. A release may have more than a process can keep open.
	content *os.File
}

// add takes over a file.
func (e *emptyFiles) add(s local.Sealed, file *os.File) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if e.content == nil {
		e.content = file
	} else {
		_ = file.Close()
	}
	e.sealed = append(e.sealed, s)
}

func (e *emptyFiles) close() { _ = e.content.Close() } // It may be nil.

// placeEmpty places the empty files. All others must be in place.
func (p *Pull) placeEmpty(ctx context.Context, empty *emptyFiles, private bool) error {
	hasMarker := slices.ContainsFunc(empty.sealed, func(s local.Sealed) bool { return s.Entry.IsMarker() })
	if f, ok := p.destination.(*folder); ok && hasMarker {
		if err := f.pruneBeforeMarkers(ctx); err != nil {
			return err
		}
	}
	for _, round := range source.InRounds(empty.sealed, func(s local.Sealed) source.Entry { return s.Entry }) {
		placing, ctx := errgroup.WithContext(ctx)
		placing.SetLimit(placingLimit())
		for _, s := range round {
			placing.Go(func() error { return p.place(ctx, s, empty.content, private) })
		}
		if err := placing.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// oldMarkers has, for each directory that had some of a pull's markers at its start, a function that durably removes those, once.
// A marker that another pull places later is left alone.
type oldMarkers map[string]func() error

func (f *folder) findMarkers(files []source.Entry) oldMarkers {
	found := map[string]map[string]fs.FileInfo{} // by directory and name
	for _, e := range files {
		if !e.IsMarker() {
			continue
		}
		if dir, info := path.Dir(e.Path), f.lstat(e.Path); info != nil && info.Mode().IsRegular() {
			if found[dir] == nil {
				found[dir] = map[string]fs.FileInfo{}
			}
			found[dir][path.Base(e.Path)] = info
		}
	}
	old := oldMarkers{}
	for rel, markers := range found {
		old[rel] = sync.OnceValue(func() error {
			for name, was := range markers {
				if err := ignoreAbsent(f.found.use(f.path, rel, func(dir parent) error { return dir.removeVersion(name, was) })); err != nil {
					return fmt.Errorf("removing %q until the folder is whole again: %w", path.Join(rel, name), err)
				}
			}
			return nil
		})
	}
	return old
}

// removeAbove removes the markers of the directories that contain a file. Other directories stay whole when that file changes.
func (old oldMarkers) removeAbove(file string) error {
	for dir := file; dir != "." && len(old) > 0; {
		dir = path.Dir(dir)
		if remove := old[dir]; remove != nil {
			if err := remove(); err != nil {
				return err
			}
		}
	}
	return nil
}

// pruneBeforeMarkers does the work of --prune early, since a reader that sees a marker takes every file beside it.
func (f *folder) pruneBeforeMarkers(ctx context.Context) error {
	if !f.prune || f.single {
		return nil
	}
	records := slices.DeleteFunc(f.records(), func(r record) bool { return r.name == f.own.name })
	earlier, _ := f.leftovers(records)
	earlier = slices.DeleteFunc(earlier, func(l leftover) bool { return !l.isKnown() || f.isAsListed(ctx, l) })
	if f.mayBeLater(earlier, records) {
		return nil
	}
	for _, l := range earlier {
		if err := f.markers.removeAbove(l.path); err != nil {
			return vfs.Problem(err)
		}
	}
	removed, _, err := prune(ctx, f.path, earlier)
	noteAbout(f.observer, removed, "Removed files left by an earlier revision")
	return err
}

// removeVersion durably removes a file, unless another has taken its name.
func (f parent) removeVersion(name string, was fs.FileInfo) error {
	now, err := f.root.Lstat(name)
	if err != nil || !sameVersion(now, was) {
		return err
	}
	if err := f.root.Remove(name); err != nil {
		return err
	}
	return f.file.Sync()
}

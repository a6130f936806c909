package pull

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Programs take an empty file such as _SUCCESS to mean that its folder is whole. So empty files are placed after all others, and
// the markers of an earlier revision are removed before the first file under their directory changes.
// Those that the pull was not asked for come back once it has succeeded.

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

// oldMarkers are those that a folder had at the start of a pull, of the pull's own files and of earlier pulls of its source.
type oldMarkers struct {
	// later is for those that appear while the pull runs.
	later *laterMarkers
	// remove has, for each directory, a function that durably removes the markers that it had, once.
	remove map[string]func() error
	// removed has the fs.FileInfo of each that has gone, by path.
	removed *sync.Map
}

func (f *folder) findMarkers(files []source.Entry) oldMarkers {
	found, later := map[string]map[string]fs.FileInfo{}, newLaterMarkers() // by directory and name
	look := func(e source.Entry, chosen bool) {
		if later.note(e); !e.IsMarker() {
			return
		}
		if dir, info := path.Dir(e.Path), f.lstat(e.Path); info != nil && info.Mode().IsRegular() && (chosen || info.Size() == 0) {
			if found[dir] == nil {
				found[dir] = map[string]fs.FileInfo{}
			}
			found[dir][path.Base(e.Path)] = info
		}
	}
	for _, e := range files {
		look(e, true)
	}
	for _, r := range f.records() {
		for i := 0; r.isLike(f.own) && i < len(r.Files); i++ {
			look(source.Entry{Path: r.Files[i].Path, Key: r.Files[i].Key}, false)
		}
	}
	old := oldMarkers{later, map[string]func() error{}, new(sync.Map)}
	for rel, markers := range found {
		old.remove[rel] = sync.OnceValue(func() error {
			for name, was := range markers {
				if err := f.removeMarker(path.Join(rel, name), was); err != nil {
					return err
				}
				old.removed.Store(path.Join(rel, name), was)
			}
			return nil
		})
	}
	return old
}

// restoreMarkers puts back the markers that were removed and are not among the pull's files, unless --prune would remove them.
func (f *folder) restoreMarkers() error {
	if f.markers.removed == nil {
		return nil
	}
	for key, was := range f.markers.removed.Range {
		rel := key.(string)
		if f.chosen()[rel] || f.prune && !f.doubtful && !f.listed()[rel].IsMarker() {
			continue
		}
		err := f.found.use(f.path, path.Dir(rel), func(dir parent) error { return dir.recreate(path.Base(rel), was.(fs.FileInfo)) })
		if ignoreAbsent(err) != nil {
			return fmt.Errorf("putting %q back: %w", rel, err)
		}
	}
	return nil
}

// removeAbove removes the markers of the directories that contain a file. Other directories stay whole when that file changes.
func (old oldMarkers) removeAbove(file string) error {
	for dir := file; dir != "." && len(old.remove) > 0; {
		dir = path.Dir(dir)
		if remove := old.remove[dir]; remove != nil {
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

// recreate makes an empty file like one that was removed, unless another has taken its name.
func (f parent) recreate(name string, was fs.FileInfo) error {
	file, err := f.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, was.Mode().Perm())
	if errors.Is(err, fs.ErrExist) {
		return nil
	} else if err != nil {
		return err
	}
	owner := was.Sys().(*syscall.Stat_t)
	_ = file.Chown(int(owner.Uid), int(owner.Gid)) // Only root can give a file away.
	return errors.Join(file.Close(), f.file.Sync())
}

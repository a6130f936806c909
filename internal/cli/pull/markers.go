package pull

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"sync"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Programs take an empty file such as _SUCCESS to mean that its folder is whole. So empty files are placed after all others.
// Invariant: a marker is placed in a turn in which the pull has found all its other files, and is removed in the turn in which
// a file under its directory changes. Those that the pull was not asked for come back once it has succeeded.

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

func (e *emptyFiles) close() {
	_ = e.content.Close() // It may be nil.
	e.sealed, e.content = nil, nil
}

// placeEmpty places the empty files. All others must be in place. It leaves a folder's markers in p.empty, for mark.
func (p *Pull) placeEmpty(ctx context.Context) error {
	rounds := source.InRounds(p.empty.sealed, func(s local.Sealed) source.Entry { return s.Entry })
	p.empty.sealed = nil
	if err := p.placeRound(ctx, rounds[0]); err != nil {
		return err
	} else if f, ok := p.destination.(*folder); ok && f.markers != nil && len(rounds[1]) > 0 {
		p.empty.sealed = rounds[1]
		return f.prepare()
	}
	return p.placeRound(ctx, rounds[1])
}

func (p *Pull) placeRound(ctx context.Context, round []local.Sealed) error {
	placing, ctx := errgroup.WithContext(ctx)
	placing.SetLimit(placingLimit())
	for _, s := range round {
		placing.Go(func() error { return p.place(ctx, s, p.empty.content, p.private) })
	}
	return placing.Wait()
}

// needsMarking reports whether a folder has markers to be placed or put back.
func (p *Pull) needsMarking(f *folder) bool {
	return f.markers != nil && len(p.empty.sealed)+len(f.markers.removed) > 0
}

// mark is the last step of a pull into a folder. It follows the pruning, since a reader that sees a marker takes every file beside it.
func (p *Pull) mark(ctx context.Context, f *folder, checked *confirmation) error {
	defer f.found.close()
	defer p.folders.close()
	defer f.remember(p.placed)
	return f.markers.turns.take(ctx, marking, func() error {
		if err := checked.look(ctx); err != nil {
			return err
		}
		paths := f.markersToRestore()
		restored := len(paths)
		for _, s := range p.empty.sealed {
			paths = append(paths, s.Entry.Path)
			checked.add(s.Entry)
		}
		absent := slices.DeleteFunc(slices.Clone(paths), f.has)
		err := p.placeRound(ctx, p.empty.sealed)
		if err == nil {
			err = f.restoreMarkers(paths[:restored])
		}
		made := map[string]fs.FileInfo{}
		for _, marker := range absent {
			if info := f.lstat(marker); info != nil {
				made[marker] = info
			}
		}
		if err == nil {
			err = checked.look(ctx)
		}
		if errcode.Is(err, errcode.Changed) { // The writer has not seen this turn.
			_ = f.removeMarkers(made, nil) // The pull fails in any case.
		}
		return err
	})
}

// markersToRestore returns the markers that were removed and are not among the pull's files, unless --prune would remove them.
func (f *folder) markersToRestore() []string {
	return slices.DeleteFunc(slices.Collect(maps.Keys(f.markers.removed)), func(rel string) bool {
		return f.chosen()[rel] || f.prune && !f.doubtful && !f.listed()[rel].IsMarker()
	})
}

func (f *folder) restoreMarkers(paths []string) error {
	for _, rel := range paths {
		err := f.found.use(f.path, path.Dir(rel), func(dir parent) error { return dir.recreate(path.Base(rel), f.markers.removed[rel]) })
		if ignoreAbsent(err) != nil {
			return vfs.Problem(fmt.Errorf("putting %q back: %w", rel, err))
		}
	}
	return nil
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

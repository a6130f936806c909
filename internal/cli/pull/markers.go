package pull

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"path"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Programs take an empty file such as _SUCCESS to mean that its folder is whole. So empty files are placed after all others, and
// the markers of an earlier revision are removed before the first file changes.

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

// markerRemover returns a function that durably removes, once, those of a pull's markers that the folder has now. It returns nil
// if there are none. A marker that another pull places later is left alone.
func (f *folder) markerRemover(files []source.Entry) func() error {
	old := map[string]fs.FileInfo{}
	for _, e := range files {
		if e.IsMarker() {
			if info := f.lstat(e.Path); info != nil && info.Mode().IsRegular() {
				old[e.Path] = info
			}
		}
	}
	if len(old) == 0 {
		return nil
	}
	return sync.OnceValue(func() error {
		for rel, was := range old {
			if err := ignoreAbsent(f.found.use(f.path, path.Dir(rel), func(dir parent) error {
				return dir.removeVersion(path.Base(rel), was)
			})); err != nil {
				return fmt.Errorf("removing %q until the folder is whole again: %w", rel, err)
			}
		}
		return nil
	})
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

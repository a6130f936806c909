package pull

import (
	"context"
	"fmt"
	"io/fs"
	"path"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file removes the markers above a file as that file changes. Other directories stay whole, and keep theirs.

// markers is what a pull knows of a folder's markers: its own, and those of other pulls of its source. It is safe for concurrent use.
type markers struct {
	began time.Time
	turns turns

	// mu is also held until a removal is durable, so that whoever finds a marker gone may rely on that.
	mu sync.Mutex
	// paths has them by directory, whether or not they are there.
	paths map[string]map[string]bool
	// reread is when the rivals' records may be read again. They may list a million files.
	reread time.Time
	// removed describes those that this pull has removed, by path.
	removed map[string]fs.FileInfo
}

func (f *folder) findMarkers(files []source.Entry) *markers {
	const coarseClock = time.Second // A filesystem's dates may lag.
	m := &markers{began: time.Now().Add(-coarseClock), paths: map[string]map[string]bool{}, removed: map[string]fs.FileInfo{}}
	m.turns.path = f.path
	m.turns.waiting = sync.OnceFunc(func() { f.observer.Note("Another pull is at work in this folder; waiting for it.") })
	for _, e := range files {
		m.note(e)
	}
	m.noteRecorded(f)
	return m
}

// note takes in a file if it is a marker. The caller holds mu, or is the only user.
func (m *markers) note(e source.Entry) {
	if e.IsMarker() {
		dir := path.Dir(e.Path)
		if m.paths[dir] == nil {
			m.paths[dir] = map[string]bool{}
		}
		m.paths[dir][e.Path] = true
	}
}

func (m *markers) noteRecorded(f *folder) {
	for _, r := range f.records() {
		for i := 0; r.isLike(f.own) && i < len(r.Files); i++ {
			m.note(source.Entry{Path: r.Files[i].Path, Key: r.Files[i].Key})
		}
	}
}

// noteRivals learns of more markers if a file, which may be nil, has been put there since the pull began.
func (f *folder) noteRivals(existing fs.FileInfo) {
	m := f.markers
	m.mu.Lock()
	defer m.mu.Unlock()
	if now := time.Now(); existing != nil && vfs.ChangeTime(existing).After(m.began) && now.After(m.reread) {
		m.noteRecorded(f)
		m.reread = time.Now().Add(4 * time.Since(now))
	}
}

// markersAbove describes the markers that are now in a directory and in those that contain it, by path.
func (f *folder) markersAbove(dir string) map[string]fs.FileInfo {
	m, present := f.markers, map[string]fs.FileInfo{}
	m.mu.Lock()
	defer m.mu.Unlock()
	for ; len(m.paths) > 0; dir = path.Dir(dir) {
		for marker := range m.paths[dir] {
			if info := f.lstat(marker); info != nil && info.Mode().IsRegular() && (info.Size() == 0 || f.chosen()[marker]) {
				present[marker] = info
			}
		}
		if dir == "." {
			break
		}
	}
	return present
}

// changeFunc calls do, which replaces, makes or removes some files in one step each. Spares reports whether do would leave the
// content at one of those paths as it is now.
type changeFunc func(ctx context.Context, files []string, spares func(i int) bool, do func() error) error

// unmarked is the changeFunc of a place where no marker has to go.
func unmarked(_ context.Context, _ []string, _ func(int) bool, do func() error) error { return do() }

// change is the folder's changeFunc. It asks spares only once it has seen a marker, since that may take a hash.
func (f *folder) change(ctx context.Context, files []string, spares func(i int) bool, do func() error) error {
	if f.markers == nil {
		return do()
	}
	return f.markers.turns.take(ctx, changing, func() error {
		stay := map[string]map[string]fs.FileInfo{} // by the files' directories
		for i, file := range files {
			dir := path.Dir(file)
			if stay[dir] == nil {
				stay[dir] = f.markersAbove(dir)
			}
			if len(stay[dir]) == 0 || spares(i) {
				continue
			} else if err := ctx.Err(); err != nil { // The comparison may have been cut short.
				return err
			} else if err := f.removeMarkers(stay[dir], nil); err != nil {
				return err
			}
			clear(stay[dir])
		}
		err := do()
		// A rival that does not see this turn may have marked the folder since.
		for dir, spared := range stay {
			if err := f.removeMarkers(f.markersAbove(dir), spared); err != nil {
				return err
			}
		}
		return err
	})
}

// removeMarkers durably removes some markers, apart from those whose paths are spared.
func (f *folder) removeMarkers(present, spared map[string]fs.FileInfo) error {
	f.markers.mu.Lock()
	defer f.markers.mu.Unlock()
	for marker, was := range present {
		if spared[marker] != nil {
			continue
		}
		err := f.found.use(f.path, path.Dir(marker), func(dir parent) error { return dir.removeVersion(path.Base(marker), was) })
		if ignoreAbsent(err) != nil {
			return fmt.Errorf("removing %q until the folder is whole again: %w", marker, err)
		}
		f.markers.removed[marker] = was
	}
	return nil
}

// changer returns the changeFunc of the pull's destination.
func (p *Pull) changer() changeFunc {
	if f, ok := p.destination.(*folder); ok {
		return f.change
	}
	return unmarked
}

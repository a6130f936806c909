package pull

import (
	"fmt"
	"io/fs"
	"path"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Pulls share a folder without a lock. One of another revision may overtake this pull, and place its markers. Those must go before
// this pull changes a file under them, and must stay if it changes none.

// laterMarkers knows where such markers may appear. It is safe for concurrent use.
type laterMarkers struct {
	began time.Time
	// placed has the paths of the markers that this pull has made.
	placed sync.Map

	mu sync.Mutex
	// paths has those of this pull's markers and of its rivals', by directory, whether or not they are there.
	paths map[string]map[string]bool
	// reread is when the rivals' records may be read again. They may list a million files.
	reread time.Time
}

func newLaterMarkers() *laterMarkers {
	const coarseClock = time.Second // A filesystem's dates may lag.
	return &laterMarkers{began: time.Now().Add(-coarseClock), paths: map[string]map[string]bool{}}
}

// note takes in a file if it is a marker. The caller holds mu, or is the only user.
func (l *laterMarkers) note(e source.Entry) {
	if dir := path.Dir(e.Path); e.IsMarker() {
		if l.paths[dir] == nil {
			l.paths[dir] = map[string]bool{}
		}
		l.paths[dir][e.Path] = true
	}
}

// markersAbove returns the known paths of markers in the directories that contain a file. Existing is what that file's path has, or nil.
func (f *folder) markersAbove(file string, existing fs.FileInfo) (markers []string) {
	l := f.markers.later
	l.mu.Lock()
	defer l.mu.Unlock()
	if now := time.Now(); existing != nil && vfs.ChangeTime(existing).After(l.began) && now.After(l.reread) { // A rival has put it there.
		for _, r := range f.records() {
			for i := 0; r.isLike(f.own) && i < len(r.Files); i++ {
				l.note(source.Entry{Path: r.Files[i].Path, Key: r.Files[i].Key})
			}
		}
		l.reread = time.Now().Add(4 * time.Since(now))
	}
	for dir := file; dir != "." && len(l.paths) > 0; {
		dir = path.Dir(dir)
		for marker := range l.paths[dir] {
			markers = append(markers, marker)
		}
	}
	return markers
}

// beforeChange removes the markers above a file whose content is about to change. It asks isRight only after it has seen them:
// a marker may have come from a pull of the same revision, which has placed the file first.
func (f *folder) beforeChange(file string, existing fs.FileInfo, isRight func() bool) error {
	present := map[string]fs.FileInfo{}
	for _, marker := range f.markersAbove(file, existing) {
		if info := f.lstat(marker); info != nil && info.Mode().IsRegular() {
			present[marker] = info
		}
	}
	if len(present) > 0 && isRight() {
		return nil
	} else if err := f.markers.removeAbove(file); err != nil { // It also waits until another file's removal is durable.
		return err
	}
	for marker, info := range present {
		if info.Size() > 0 {
			continue
		} else if err := f.removeMarker(marker, info); err != nil {
			return err
		}
		f.markers.removed.Store(marker, info)
	}
	return nil
}

// beforeMarker notes whether one of the pull's markers is about to be made, or is there already.
func (f *folder) beforeMarker(marker string) {
	if f.lstat(marker) == nil {
		f.markers.later.placed.Store(marker, nil)
	}
}

// unmark removes the markers that the pull has made, from a folder that has turned out not to be whole.
func (f *folder) unmark() {
	defer f.found.close()
	for key := range f.markers.later.placed.Range {
		if info := f.lstat(key.(string)); info != nil {
			_ = f.removeMarker(key.(string), info) // The pull fails in any case.
		}
	}
}

func (f *folder) removeMarker(marker string, was fs.FileInfo) error {
	err := f.found.use(f.path, path.Dir(marker), func(dir parent) error { return dir.removeVersion(path.Base(marker), was) })
	if ignoreAbsent(err) != nil {
		return fmt.Errorf("removing %q until the folder is whole again: %w", marker, err)
	}
	return nil
}

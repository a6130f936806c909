package hold

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: once a held file is known to be wrong, its path gives the right bytes or an error. The file is withdrawn at once, and
// replaced as soon as the store has a good copy. A job that has it open already keeps what it has.
//
// A withdrawn file's path is a symbolic link that leads nowhere. Not even root can open that, and a program that lists the folder
// does not pass over it. The bytes are put aside until they are replaced, since a failing disk can return wrong bytes for a while.

const (
	// asidePrefix starts the name that the bytes of a withdrawn file have, beside the release's folder.
	asidePrefix = ".bad-"
	// nowhere is what a withdrawn file's path leads to. Nobody can make it.
	nowhere = "/proc/kettle-has-withdrawn-this-damaged-file"
	// While a file cannot be replaced, the pause before the next try is at least mendPause, and mendRest times as long as the last took.
	mendPause, mendRest = time.Second, 10
)

// Doubt has the held copies of a file checked, since the store has found its own damaged. The record is from before that. It does not block.
func (s *Set) Doubt(r storage.Record) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.keys[r.Key] == 0 {
		return
	}
	if old := s.doubts[r.Key]; old != nil && !r.Sealed {
		r = *old
	}
	s.doubts[r.Key] = &r
	select {
	case s.doubted <- struct{}{}:
	default:
	}
}

// Guard withdraws and replaces the held files that are in doubt, until ctx ends. It calls damaged with each hold that has one which is bad.
func (s *Set) Guard(ctx context.Context, damaged func(id, path string)) {
	for ctx.Err() == nil {
		s.mu.Lock()
		doubts := maps.Clone(s.doubts)
		s.mu.Unlock()
		var next <-chan time.Time
		if began := time.Now(); len(doubts) > 0 {
			s.settle(doubts, s.mendAll(ctx, doubts, damaged))
			next = time.After(mendPause + mendRest*time.Since(began))
		}
		select {
		case <-ctx.Done():
		case <-s.doubted:
		case <-next:
		}
	}
}

// settle ends some doubts, but for the keys that are left and those that have been doubted again.
func (s *Set) settle(doubts map[source.Key]*storage.Record, left map[source.Key]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.doubts, func(key source.Key, r *storage.Record) bool { return doubts[key] == r && !left[key] })
}

// mendAll returns the keys of which some held copy may still be bad.
func (s *Set) mendAll(ctx context.Context, doubts map[source.Key]*storage.Record, damaged func(id, path string)) map[source.Key]bool {
	left := map[source.Key]bool{}
	var replace []func()
	for _, held := range s.List() {
		d, paths := s.beginMending(held.ID)
		if d == nil { // It is not complete yet, or has ended.
			for key := range doubts {
				left[key] = left[key] || held.Release.Paths[key] != ""
			}
			continue
		}
		defer d.endMending()
		for path, key := range paths {
			e := source.Entry{Path: path, Key: key}
			if doubts[key] == nil {
				continue
			} else if full := filepath.Join(d.folder, path); isWithdrawn(full) {
				left[key] = left[key] || !s.store.IsSealed(key)
			} else if d.inspect(ctx, e) == nil {
				continue
			} else if ctx.Err() == nil {
				damaged(held.ID, full)
			}
			replace = append(replace, func() { left[key] = !d.replace(ctx, e) || left[key] })
		}
	}
	for _, do := range replace { // A copy takes long, so every bad file is withdrawn first.
		do()
	}
	return left
}

// beginMending returns a draft by which a hold's files can be changed, and those files, unless the hold has ended or is not complete yet.
// The caller must call endMending.
func (s *Set) beginMending(id string) (*Draft, map[string]source.Key) {
	s.changing.Lock()
	defer s.changing.Unlock()
	h := s.holds[id]
	if !h.isComplete() {
		return nil, nil
	}
	h.menders++
	h.startFilling()
	return &Draft{set: s, hold: h, filling: h.filling, folder: h.folder(), began: time.Now()}, h.files()
}

func (d *Draft) endMending() {
	d.set.changing.Lock()
	defer d.set.changing.Unlock()
	d.hold.menders--
	d.hold.endFilling()
}

func (h *hold) asidePath(path string) string {
	return filepath.Join(h.dir, fmt.Sprintf("%s%.12x", asidePrefix, sha256.Sum256([]byte(path))))
}

func isWithdrawn(path string) bool {
	target, err := os.Readlink(path)
	return err == nil && target == nowhere
}

// inspect reads a file of the folder from the disk, and says why it is not right. It withdraws one that is wrong, and puts back one that
// was withdrawn and reads right again.
func (d *Draft) inspect(ctx context.Context, e source.Entry) error {
	at, err := d.takeTurn(ctx, e.Path)
	if err != nil {
		return err
	}
	defer at.endTurn()
	path, aside := filepath.Join(d.folder, e.Path), d.hold.asidePath(e.Path)
	if isWithdrawn(path) {
		if err := d.set.checkFile(ctx, e.Key, aside); err != nil {
			return err
		}
		return d.edit(filepath.Dir(path), func() error { return os.Rename(aside, path) })
	}
	fault := d.set.checkFile(ctx, e.Key, path)
	if errors.Is(fault, storage.ErrChanged) {
		if err := d.edit(filepath.Dir(path), func() error { return withdraw(path, aside) }); err != nil {
			d.set.log.Warn("cannot withdraw a held file that has gone bad", "path", path, "error", err)
		}
	}
	return fault
}

// withdraw moves a file aside. On a full disk, it may leave no link.
func withdraw(path, aside string) error {
	removeIfAny(aside)
	link := aside + ".link"
	defer removeIfAny(link)
	if os.Symlink(nowhere, link) == nil && os.Link(path, aside) == nil {
		return os.Rename(link, path)
	} else if err := os.Rename(path, aside); err != nil {
		return err
	}
	_ = os.Rename(link, path) // Without it, the file is missing.
	return nil
}

// replace gives the folder a checked copy of the store's file, and reports whether it has.
func (d *Draft) replace(ctx context.Context, e source.Entry) bool {
	var err error
	record, _ := d.set.store.Record(e.Key)
	switch e.Root = record.Root; {
	case e.Key.Size == 0:
		err = d.putEmpty(filepath.Join(d.folder, e.Path))
	case !record.Sealed:
		return false
	default:
		_, err = d.Put(ctx, e, d.set.store.Path(e.Key), record.Version, record.ID, false)
	}
	return err == nil && (vfs.OS{}).SyncDir(filepath.Dir(filepath.Join(d.folder, e.Path))) == nil
}

// Check reads a hold's folder from the disk, and returns the paths of the files that are missing, wrong or unreadable. It withdraws the
// wrong ones, and has [Set.Guard] replace them all. It passes over links to sealed files, since a check of the store speaks for those.
func (s *Set) Check(ctx context.Context, id string) (damaged []string, _ error) {
	folder, paths := s.complete(id)
	maps.DeleteFunc(paths, func(path string, key source.Key) bool {
		return ctx.Err() != nil || s.checkFile(ctx, key, filepath.Join(folder, path)) == nil
	})
	s.List() // A hold whose filling has failed ends here.
	d, _ := s.beginMending(id)
	if d == nil { // It has ended meanwhile.
		return nil, ctx.Err()
	}
	defer d.endMending()
	for path, key := range paths {
		if d.inspect(ctx, source.Entry{Path: path, Key: key}) != nil && ctx.Err() == nil {
			damaged = append(damaged, filepath.Join(folder, path))
			s.Doubt(storage.Record{Key: key})
		}
	}
	slices.Sort(damaged)
	return damaged, ctx.Err()
}

// checkFile fails with storage.ErrChanged if the file at a path is not that of a key, and with another error if it cannot be read.
func (s *Set) checkFile(ctx context.Context, key source.Key, path string) error {
	file, err := vfs.OpenFile(path, os.O_RDONLY, 0)
	if err != nil {
		return err
	}
	defer func() { _ = file.Close() }()
	held, err := file.Stat()
	if err != nil {
		return err
	}
	right, err := s.isRight(ctx, key, file, held)
	if err == nil && !right {
		return storage.ErrChanged
	}
	return err
}

func (s *Set) isRight(ctx context.Context, key source.Key, file *os.File, held fs.FileInfo) (bool, error) {
	if held.Size() != key.Size {
		return false, nil
	}
	record, _ := s.store.Record(key)
	if stored, err := os.Stat(s.store.Path(key)); record.Sealed && err == nil && os.SameFile(held, stored) {
		return true, nil
	}
	s.mu.Lock()
	if earlier := s.doubts[key]; !record.Sealed && earlier != nil {
		record = *earlier
	}
	s.mu.Unlock()
	vfs.Evict(file) // The cache can hide decay.
	switch {
	case record.Sealed:
		return storage.Content{Size: key.Size, Root: record.Root, ID: record.ID}.IsIn(ctx, file, s.readers)
	case key.Kind == source.SHA256, key.Kind == source.GitBlob:
		found, err := storage.KeyOf(ctx, key.Kind, file, key.Size)
		return found == key, err
	default: // Nothing can tell, and only a file that has been found wrong is ever aside.
		return filepath.Dir(filepath.Dir(file.Name())) != s.dir, nil
	}
}

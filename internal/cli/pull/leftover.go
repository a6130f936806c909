package pull

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file removes what earlier revisions left behind. A file is removed only if its bytes, hashed just
// before, are those that a pull delivered. Times and sizes are not enough to delete someone's work on.

// maxNamed is how many paths a note spells out.
const maxNamed = 20

// leftover is a file that may still be as an earlier pull delivered it.
type leftover struct {
	path string
	// keys are the contents that it may have been given. Interrupted pulls leave more than one.
	keys []source.Key
	// ids stand in for those keys that have no digest.
	ids []manifest.Hash
}

// or adds one more content that the file may have been given.
func (l leftover) or(f recordedFile) leftover {
	l.path, l.keys = f.Path, append(l.keys, f.Key)
	if !f.ID.IsZero() && !slices.Contains(l.ids, f.ID) {
		l.ids = append(l.ids, f.ID)
	}
	return l
}

// isKnown reports whether there is anything to compare the file with.
func (l leftover) isKnown() bool {
	return len(l.ids) > 0 || slices.ContainsFunc(l.keys, func(k source.Key) bool { return !k.ByAddress() })
}

func (l leftover) isIn(ctx context.Context, file *os.File, size int64) (bool, error) {
	for _, id := range l.ids {
		if same, err := (storage.Content{Size: size, ID: id}).IsIn(ctx, file, nil); same || err != nil {
			return same, err
		}
	}
	return hasContent(ctx, file, size, l.keys)
}

// prune removes the leftovers under dir that are unmodified, and the folders that this empties.
func prune(ctx context.Context, dir string, change changeFunc, leftovers []leftover) (removed, modified []string, err error) {
	gone := make([]bool, len(leftovers))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, l := range leftovers {
		group.Go(func() (err error) {
			gone[i], err = l.removeIfUnmodified(ctx, dir, change)
			if err != nil && ctx.Err() == nil {
				err = vfs.Problem(fmt.Errorf("pruning %q from %s: %w", l.path, dir, err))
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	for i, l := range leftovers {
		if gone[i] {
			removed = append(removed, l.path)
			removeEmptyFolders(dir, path.Dir(l.path))
		} else {
			modified = append(modified, l.path)
		}
	}
	return removed, modified, nil
}

func (l leftover) removeIfUnmodified(ctx context.Context, dir string, change changeFunc) (removed bool, err error) {
	parent, err := openExisting(dir, path.Dir(l.path))
	if err != nil {
		return errors.Is(err, fs.ErrNotExist), ignoreAbsent(err)
	}
	defer parent.close()
	name := path.Base(l.path)
	before, err := parent.root.Lstat(name)
	if err != nil || !before.Mode().IsRegular() {
		return errors.Is(err, fs.ErrNotExist), ignoreAbsent(err)
	}
	file, err := parent.root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return false, err
	}
	defer func() { _ = file.Close() }()
	if same, err := l.isIn(ctx, file, before.Size()); err != nil || !same {
		return false, err
	}
	isThere := func() (bool, error) {
		after, err := parent.root.Lstat(name)
		return err == nil && sameVersion(before, after), err
	}
	err = change(ctx, []string{l.path}, func(int) bool { same, _ := isThere(); return !same }, func() (err error) {
		if removed, err = isThere(); removed {
			err = parent.root.Remove(name)
		}
		return err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil || !removed {
		return false, err
	}
	parent.removeStamp(name)
	return true, parent.file.Sync()
}

// ignoreAbsent lets another pull be the first to remove a file.
func ignoreAbsent(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// hasContent reports whether one of the keys names the bytes of a file. It reads the file once for each kind of key.
func hasContent(ctx context.Context, file io.ReaderAt, size int64, keys []source.Key) (bool, error) {
	for _, kind := range []source.Kind{source.SHA256, source.GitBlob, source.GitBlob256, source.Xet} {
		if !slices.ContainsFunc(keys, func(k source.Key) bool { return k.Kind == kind && k.Size == size }) {
			continue
		}
		found, err := storage.KeyOf(ctx, kind, file, size)
		if errors.Is(err, io.EOF) {
			return false, nil
		} else if err != nil {
			return false, err
		}
		if slices.Contains(keys, found) {
			return true, nil
		}
	}
	return false, nil
}

// removeEmptyFolders removes rel and its parents under dir, as far as they are empty.
func removeEmptyFolders(dir, rel string) {
	for ; rel != "."; rel = path.Dir(rel) {
		parent, err := openExisting(dir, path.Dir(rel))
		if err != nil {
			return
		}
		info, err := parent.root.Lstat(path.Base(rel))
		removed := err == nil && info.IsDir() && parent.root.Remove(path.Base(rel)) == nil
		parent.close()
		if !removed {
			return
		}
	}
}

// noteAbout tells the user a sentence about some paths, unless there are none.
func noteAbout(o Observer, paths []string, sentence string) {
	if len(paths) == 0 {
		return
	}
	var named []string
	for _, p := range slices.Sorted(slices.Values(paths))[:min(len(paths), maxNamed)] {
		named = append(named, strconv.Quote(p))
	}
	list := strings.Join(named, ", ")
	if more := len(paths) - len(named); more > 0 {
		list += fmt.Sprintf(" and %d more", more)
	}
	o.Note(sentence + ": " + list + ".")
}

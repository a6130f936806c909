package access

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// The files of a pack that are all public share one mark, PACK.packed. It stands for KEY.public of each file that has a row in that
// pack and no mark of its own. A file that gains an owner therefore gets its own mark, or else the shared one goes. That holds for a
// removed file too, which a crash brings back for as long as a pack has its row.

const packedMark = ".packed"

func parsePackedMark(name string) (pack source.Key, ok bool) {
	stem, ok := strings.CutSuffix(name, packedMark)
	if !ok {
		return pack, false
	}
	pack, err := source.ParseKey(stem)
	return pack, err == nil
}

// MarkPacked is MarkNew for all the files of a pack.
func (l *Ledger) MarkPacked(pack source.Key, files []source.Key) {
	l.writing.Lock()
	defer l.writing.Unlock()
	_ = l.markPacked(pack, files) // A missing mark opens nothing.
}

// MarkMoving is MarkPacked for stored files that are about to leave another pack, and its mark. It fails unless the marks are durable.
func (l *Ledger) MarkMoving(pack source.Key, files []source.Key) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.markPacked(pack, files); err != nil {
		return vfs.Problem(err)
	}
	return vfs.Problem(l.marks.sync())
}

// markPacked makes the marks of a pack's files. The caller holds writing.
func (l *Ledger) markPacked(pack source.Key, files []source.Key) (err error) {
	shared := pack.String() + packedMark
	if !slices.ContainsFunc(files, func(key source.Key) bool { return len(l.owners[key]) > 0 }) {
		return l.makeTiny(shared)
	}
	for _, key := range files {
		if failure := l.makeTiny(markName(key, l.owners[key])); failure != nil {
			err = failure
		}
	}
	return errors.Join(err, l.marks.remove(shared)) // The pack may have been public before.
}

// MarkFound does what Open would have done for some files of a pack that could not be read then.
func (l *Ledger) MarkFound(pack source.Key, files []source.Key) error {
	hasMark := func(name string) (bool, error) {
		_, err := l.marks.fs.Stat(filepath.Join(l.marks.dir, name))
		if errors.Is(err, fs.ErrNotExist) {
			return false, nil
		}
		return err == nil, vfs.Problem(err)
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	public, err := hasMark(pack.String() + packedMark)
	if err != nil {
		return err
	}
	for _, key := range files {
		if public && len(l.owners[key]) == 0 {
			continue
		}
		if marked, err := hasMark(markName(key, l.owners[key])); err != nil {
			return err
		} else if marked {
			continue
		}
		if len(l.owners[key]) == 0 {
			l.mu.Lock()
			l.addOwners(key, []Owner{Unknown})
			l.mu.Unlock()
		}
		l.createTiny(markName(key, l.owners[key]))
	}
	return nil
}

// UnmarkPacked is Unmark for a pack that has no files any more.
func (l *Ledger) UnmarkPacked(pack source.Key) {
	_ = l.marks.remove(pack.String() + packedMark) // The next start tries again.
}

// createTiny makes a mark that is not worth a sync, or an inode. The caller holds writing.
func (l *Ledger) createTiny(name string) { _ = l.makeTiny(name) }

func (l *Ledger) makeTiny(name string) error {
	err := l.marks.createLike(l.lastTiny, name)
	if err == nil {
		l.lastTiny = name
	}
	return err
}

// unshareMark gives a file that has no mark its own, if it may be relying on that of a pack. It reports whether it has
// changed any. The caller holds writing.
func (l *Ledger) unshareMark(key source.Key) (changed bool, err error) {
	packs := l.packsOf(key)
	if len(packs) == 0 {
		if l.stored(key) { // It may be in a pack that cannot be read.
			l.noteUnlogged(key)
		}
		return false, nil
	}
	if l.makeTiny(markName(key, l.owners[key])) != nil {
		for _, pack := range packs {
			err = errors.Join(err, l.marks.remove(pack.String()+packedMark))
		}
	}
	return true, err
}

// A start takes a file with no mark and no logged owner for private to all. But it believes a log that names only the file's earlier
// owners. So while the log lacks a later one, only a mark keeps the file closed.

// noteUnlogged notes that a file needs a mark until the log has been written. The caller holds writing.
func (l *Ledger) noteUnlogged(key source.Key) {
	if l.unlogged == nil {
		l.unlogged = map[source.Key]bool{}
	}
	l.unlogged[key] = false
}

// markUnlogged is given the outcome of a write of the log, and returns it. It returns ErrExposed instead if some file that needs a mark
// has no durable one. The caller holds writing.
func (l *Ledger) markUnlogged(logErr error) error {
	if logErr == nil {
		l.unlogged = nil
		return nil
	}
	var made []source.Key
	for key, marked := range l.unlogged {
		if marked {
			continue
		} else if err := l.makeTiny(markName(key, l.owners[key])); err != nil {
			return fmt.Errorf("%w: %w", ErrExposed, vfs.Problem(err))
		}
		made = append(made, key)
	}
	if len(made) > 0 {
		if err := l.marks.sync(); err != nil {
			return fmt.Errorf("%w: %w", ErrExposed, vfs.Problem(err))
		}
	}
	for _, key := range made {
		l.unlogged[key] = true
	}
	return logErr
}

// PackOwners returns those who keep any of a pack's files private. It never waits for the disk.
func (l *Ledger) PackOwners(files []source.Key) (owners []Owner) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	for i := 0; i < len(files) && len(l.owners) > 0; i++ {
		for _, owner := range l.owners[files[i]] {
			if !slices.Contains(owners, owner) && !slices.Contains(l.belongs[files[i]], Anyone) {
				owners = append(owners, owner)
			}
		}
	}
	if len(owners) >= maxOwners {
		return append(owners[:maxOwners-1], Unknown)
	}
	return owners
}

package access

import (
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

// The files of a pack that are all public share one mark, PACK.packed. It stands for KEY.public of each file that has its place in that
// pack and no mark of its own. A file that gains an owner therefore gets its own mark, or else the shared one goes.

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
	if !slices.ContainsFunc(files, func(key source.Key) bool { return len(l.owners[key]) > 0 }) {
		l.createTiny(pack.String() + packedMark)
		return
	}
	for _, key := range files {
		l.createTiny(markName(key, l.owners[key]))
	}
}

// UnmarkPacked is Unmark for a pack that has no files any more.
func (l *Ledger) UnmarkPacked(pack source.Key) {
	_ = l.marks.remove(pack.String() + packedMark) // The next start tries again.
}

// createTiny makes a mark that is not worth a sync, or an inode. The caller holds writing.
func (l *Ledger) createTiny(name string) {
	_ = l.marks.createLike(l.lastTiny, name)
	l.lastTiny = name
}

// unshareMark gives a file that has no mark its own, if it may be relying on that of a pack. It reports whether it has
// changed any. The caller holds writing.
func (l *Ledger) unshareMark(key source.Key) (changed bool, _ error) {
	pack, packed := l.packOf(key)
	if !packed {
		return false, nil
	}
	name := markName(key, l.owners[key])
	if l.marks.createLike(l.lastTiny, name) != nil {
		return true, l.marks.remove(pack.String() + packedMark)
	}
	l.lastTiny = name
	return true, nil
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

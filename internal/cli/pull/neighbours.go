package pull

import (
	"path"
	"path/filepath"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/convert"
)

// A file may have been delivered by pulls into any of the folders above it, and each has its own records. A file that
// another pull has delivered too is never pruned.

// singles is what the record of a single file calls its source. No repository has that name.
const singles = "single files"

// recordedKeys has the keys that folders record, by the folder's path and then the file's. Each folder is read once.
type recordedKeys map[string]map[string][]source.Key

// of returns the keys that the folders above a file have recorded for it, apart from the folder skip.
func (r recordedKeys) of(file, skip string) (keys []source.Key) {
	for dir := file; dir != filepath.Dir(dir); {
		if dir = filepath.Dir(dir); dir != skip {
			keys = append(keys, r.in(dir)[file]...)
		}
	}
	return keys
}

func mayBeAny(other source.Key, keys []source.Key) bool {
	return slices.ContainsFunc(keys, func(key source.Key) bool {
		return key == other || key.Size == other.Size && (key.Kind != other.Kind || key.ByAddress())
	})
}

// hasMemo reports whether an earlier release has noted that a leftover may be a file that was pulled singly.
func (f *folder) hasMemo(l leftover) bool {
	dir, err := openExisting(f.path, path.Dir(l.path))
	if err != nil {
		return true
	}
	defer dir.close()
	return slices.ContainsFunc(dir.recordStores(), func(store recordStore) bool {
		key, noted := convert.Memo(path.Base(l.path), store.get)
		return noted && mayBeAny(key, l.keys)
	})
}

func (r recordedKeys) in(dir string) map[string][]source.Key {
	if r[dir] == nil {
		r[dir] = map[string][]source.Key{}
		for _, record := range (&folder{path: dir}).records() {
			for _, file := range record.Files {
				path := filepath.Join(dir, file.Path)
				r[dir][path] = append(r[dir][path], file.Key)
			}
		}
	}
	return r[dir]
}

// resolved returns the folder's path without symbolic links.
func (f *folder) resolved() string {
	if path, err := filepath.EvalSymlinks(f.path); err == nil {
		return path
	}
	return f.path
}

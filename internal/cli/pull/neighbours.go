package pull

import (
	"path/filepath"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
)

// A file may have been delivered by pulls into any of the folders above it, and each has its own records. A file that
// another pull has delivered too is never pruned.

// singles is what the record of a single file calls its source. No repository has that name.
const singles = "single files"

// recordedKeys has the keys that folders record, by the folder's path and then the file's. Each folder is read once.
type recordedKeys map[string]map[string][]source.Key

// claims reports whether a folder other than skip records a file as having content that may be that of one of some keys.
func (r recordedKeys) claims(file, skip string, keys ...source.Key) bool {
	mayBeSame := func(other source.Key) bool {
		return slices.ContainsFunc(keys, func(key source.Key) bool {
			return key == other || key.Size == other.Size && (key.Kind != other.Kind || key.ByAddress())
		})
	}
	for dir := file; dir != filepath.Dir(dir); {
		if dir = filepath.Dir(dir); dir != skip && slices.ContainsFunc(r.in(dir)[file], mayBeSame) {
			return true
		}
	}
	return false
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

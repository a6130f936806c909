package pull

import (
	"bytes"
	"path"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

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
	matches := func(other source.Key) bool { return mayBeAny(other, keys) }
	for dir := file; dir != filepath.Dir(dir); {
		if dir = filepath.Dir(dir); dir != skip && slices.ContainsFunc(r.in(dir)[file], matches) {
			return true
		}
	}
	return false
}

func mayBeAny(other source.Key, keys []source.Key) bool {
	return slices.ContainsFunc(keys, func(key source.Key) bool {
		return key == other || key.Size == other.Size && (key.Kind != other.Kind || key.ByAddress())
	})
}

// A file that is pulled singly gets a memo in its folder, which has its key, for the sake of a release that comes later. A memo
// is found by the file's name, so a folder of many downloads costs a pull no more than an empty one.

// maxListed is how long the list of a folder's attributes may be before memos go to the state folder. It leaves room for records.
const maxListed = 1 << 10

func memoName(name string) string { return "1" + shortHash([]byte(name))[:12] }

func isMemo(name string) bool { return len(name) == len(memoName("")) && name[0] == '1' }

// dropMemo forgets a single file that has gone.
func (f *folder) dropMemo(rel string) {
	dir, err := openExisting(f.path, path.Dir(rel))
	if err != nil {
		return
	}
	defer dir.close()
	for _, store := range dir.recordStores() {
		_ = store.remove(memoName(path.Base(rel))) // there is usually none
	}
}

// displaceMemos calls put, which has found no room among a folder's attributes, with the memos moved to the state folder. If
// that does not help, they come back.
func (f parent) displaceMemos(put func() error) error {
	here, moved := attributes{f.file}, map[string][]byte{}
	for _, state := range f.stateStores() {
		for name, value := range here.all() {
			if isMemo(name) && state.put(name, value) == nil && here.remove(name) == nil {
				moved[name] = value
			}
		}
	}
	err := put()
	if err != nil {
		for name, value := range moved {
			_ = here.put(name, value) // The state folder has it too.
		}
	}
	return err
}

// saveMemo notes that a file has been pulled singly.
func (f *folder) saveMemo(e source.Entry) error {
	dir, err := openExisting(f.path, path.Dir(e.Path))
	if err != nil {
		return err
	}
	defer dir.close()
	name, stores := memoName(path.Base(e.Path)), dir.recordStores()
	value, _ := e.Key.MarshalBinary()
	if size, err := unix.Flistxattr(int(dir.file.Fd()), nil); (err != nil || size > maxListed) && len(stores[0].get(name)) == 0 {
		slices.Reverse(stores)
	}
	for _, store := range stores {
		if bytes.Equal(store.get(name), value) {
			return nil
		}
		if err = store.put(name, value); err == nil {
			return dir.file.Sync()
		}
	}
	return err
}

// hasMemo reports whether a leftover may be a file that was pulled singly.
func (f *folder) hasMemo(l leftover) bool {
	dir, err := openExisting(f.path, path.Dir(l.path))
	if err != nil {
		return true
	}
	defer dir.close()
	return slices.ContainsFunc(dir.recordStores(), func(store recordStore) bool {
		var key source.Key
		return key.UnmarshalBinary(store.get(memoName(path.Base(l.path)))) == nil && mayBeAny(key, l.keys)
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

package pull

import (
	"bytes"
	"cmp"
	"compress/flate"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file remembers what pulls have put in a folder.
//
// A record follows the folder to other users, containers and machines. It is an extended attribute of the folder, so that
// scripts find only the repository's files there. If the filesystem has no room for that, it is a file in the folder, or
// failing that in the user's state folder. Each choice of files has a record of its own, named for its content, so
// concurrent pulls need no lock.

const (
	attributePrefix = "user.kettle.pull."
	// maxAttribute is Linux's limit on an attribute's value, and on the list of a file's attributes.
	maxAttribute = 64 << 10
	// maxRecord bounds a record after decompression.
	maxRecord = 512 << 20
)

// record lists the files that one pull set out to deliver. It is written before the first of them, so it
// covers a pull that was killed. It says what to compare a file with, never that the file is right.
type record struct {
	// Repo is a hash of the repository's name, which may be private. All pulls by identifier have the same.
	Repo string `json:"repo"`
	// Store stands for the object store, since two may have buckets of one name.
	Store string         `json:"store,omitempty"`
	Files []recordedFile `json:"files"`

	name  string
	store recordStore
}

type recordedFile struct {
	Path string     `json:"path"`
	Key  source.Key `json:"key"`
	// ID is set once a file has been placed whose key has no digest of its content.
	ID manifest.Hash `json:"id,omitzero"`
	// Found is set if the file was there before any pull of this source wrote it. Somebody else wants it, so it is never pruned.
	Found bool `json:"found,omitempty"`
}

func newRecord(repo string, files []source.Entry) record {
	r := record{Repo: shortHash([]byte(repo)), Files: make([]recordedFile, 0, len(files))}
	for _, e := range files {
		r.Files = append(r.Files, recordedFile{Path: e.Path, Key: e.Key})
	}
	return r
}

// longRecord is the number of files from which a record is too long for an attribute, and its encoding takes a noticeable time.
const longRecord = 4096

// contentName returns the name of a record that has yet to learn anything.
func (r record) contentName(encode func() []byte) string {
	if len(r.Files) < longRecord {
		return shortHash(encode())
	}
	sum, line := sha256.New(), []byte(r.Repo+" "+r.Store+"\n")
	for _, f := range r.Files {
		line = append(append(append(line, f.Path...), 0, byte(f.Key.Kind)), f.Key.Digest[:]...)
		_, _ = sum.Write(binary.AppendVarint(line, f.Key.Size))
		line = line[:0]
	}
	return shortHash(sum.Sum(nil))
}

// isLike reports whether two records are of revisions of one source.
func (r record) isLike(other record) bool {
	return r.Repo == other.Repo && (r.Store == other.Store || r.Store == "" || other.Store == "")
}

// learn takes what another account of the same files knows: the IDs of those that have no digest, and which a pull has written.
func (r record) learn(files []recordedFile) {
	byPath := map[string]recordedFile{}
	for _, f := range files {
		byPath[f.Path] = f
	}
	for i := 0; i < len(r.Files) && len(files) > 0; i++ {
		own := r.Files[i]
		f := byPath[own.Path]
		if f.Key != own.Key {
			continue
		}
		r.Files[i].Found = own.Found && f.Found
		if own.Key.ByAddress() {
			r.Files[i].ID = cmp.Or(own.ID, f.ID)
		}
	}
}

func shortHash(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:12])
}

// encode compresses the record, because ext4 has 4 KiB for all of a folder's attributes.
func (r record) encode() []byte {
	var packed bytes.Buffer
	level := flate.DefaultCompression
	if len(r.Files) >= longRecord {
		level = flate.HuffmanOnly
	}
	w, _ := flate.NewWriter(&packed, level) // none of this can fail in memory
	_ = json.NewEncoder(w).Encode(r)
	_ = w.Close()
	return packed.Bytes()
}

// decodeRecord validates everything, since anyone who can write to a folder can write its records.
func decodeRecord(packed []byte) (r record, ok bool) {
	if json.NewDecoder(io.LimitReader(flate.NewReader(bytes.NewReader(packed)), maxRecord)).Decode(&r) != nil {
		return record{}, false
	}
	r.Files = slices.DeleteFunc(r.Files, func(f recordedFile) bool { return manifest.CheckPath(f.Path) != nil })
	return r, true
}

// saveRecord records a pull into the folder.
func (f parent) saveRecord(name string, packed []byte) (err error) {
	for _, store := range f.recordStores() {
		if err = store.put(name, packed); err == nil {
			break
		}
	}
	return err
}

// shrink drops some files from a record that was loaded. If that fails, the next pull looks at them again.
func (r record) shrink(drop func(recordedFile) bool) {
	before := len(r.Files)
	r.Files = slices.DeleteFunc(slices.Clone(r.Files), drop)
	if len(r.Files) == 0 {
		_ = r.store.remove(r.name)
	} else if len(r.Files) < before {
		_ = r.store.put(r.name, r.encode())
	}
}

// records returns those of the folder's records that can be read. They can be changed for as long as it is open.
func (f parent) records() []record { return f.recordsBut("") }

// recordsBut is records, without the one of a name.
func (f parent) recordsBut(skipped string) (records []record) {
	for _, store := range f.recordStores() {
		for name, packed := range store.all() {
			if name == skipped {
				continue
			}
			if r, ok := decodeRecord(packed); ok {
				r.name = name
				r.store = store
				records = append(records, r)
			}
		}
	}
	return records
}

// recordStore keeps one folder's records and stamps by name. A put is atomic.
type recordStore interface {
	all() map[string][]byte
	// get returns a small entry, such as a stamp, or nothing.
	get(name string) []byte
	put(name string, packed []byte) error
	remove(name string) error
}

// recordStores returns the places for the folder's records, the best first.
func (f parent) recordStores() []recordStore {
	return append([]recordStore{attributes{f.file}, recordFiles(f.path)}, f.stateStores()...)
}

// stateStores returns the folder's place in the user's state folder, unless that is missing or is another user's, as
// when sudo has kept HOME.
func (f parent) stateStores() []recordStore {
	state := os.Getenv("XDG_STATE_HOME")
	if home, err := os.UserHomeDir(); err == nil {
		state = cmp.Or(state, filepath.Join(home, ".local", "state"))
	}
	resolved, err := filepath.EvalSymlinks(f.path)
	if err != nil || !filepath.IsAbs(state) {
		return nil
	}
	dir := filepath.Join(state, "kettle", "folders", shortHash([]byte(resolved)))
	for path := dir; path != filepath.Dir(path); path = filepath.Dir(path) {
		if info, err := os.Lstat(path); err == nil && !vfs.Ours(info) {
			return nil
		} else if err == nil && os.Geteuid() != 0 { // Only root has to distrust the folders above its own.
			break
		}
	}
	return []recordStore{stateFolder(dir)}
}

// attributes are the extended attributes of an open folder. Placing a file syncs the folder, and them with it.
type attributes struct{ *os.File }

func (a attributes) all() map[string][]byte {
	buffer := make([]byte, maxAttribute)
	size, err := unix.Flistxattr(int(a.Fd()), buffer)
	if err != nil {
		return nil
	}
	found := map[string][]byte{}
	for attribute := range strings.SplitSeq(string(buffer[:size]), "\x00") {
		if name, ours := strings.CutPrefix(attribute, attributePrefix); ours {
			if size, err := unix.Fgetxattr(int(a.Fd()), attribute, buffer); err == nil {
				found[name] = bytes.Clone(buffer[:size])
			}
		}
	}
	return found
}

func (a attributes) get(name string) []byte {
	buffer := make([]byte, 256)
	size, err := unix.Fgetxattr(int(a.Fd()), attributePrefix+name, buffer)
	if err != nil {
		return nil
	}
	return buffer[:size]
}

func (a attributes) put(name string, packed []byte) error {
	return unix.Fsetxattr(int(a.Fd()), attributePrefix+name, packed, 0)
}

func (a attributes) remove(name string) error {
	return unix.Fremovexattr(int(a.Fd()), attributePrefix+name)
}

// stateFolder is the path of a folder with one file for each record.
type stateFolder string

func (s stateFolder) all() map[string][]byte {
	found := map[string][]byte{}
	entries, _ := os.ReadDir(string(s))
	for _, e := range entries {
		if packed, err := os.ReadFile(filepath.Join(string(s), e.Name())); err == nil {
			found[e.Name()] = packed
		}
	}
	return found
}

func (s stateFolder) get(name string) []byte {
	value, _ := os.ReadFile(filepath.Join(string(s), name))
	return value
}

func (s stateFolder) put(name string, packed []byte) error {
	if err := os.MkdirAll(string(s), 0o700); err != nil {
		return err
	}
	draft := filepath.Join(string(s), tempName())
	if err := vfs.Replace(filepath.Join(string(s), name), draft, packed); err != nil {
		_ = os.Remove(draft)
		return err
	}
	return vfs.OS{}.SyncDir(string(s))
}

func (s stateFolder) remove(name string) error {
	if err := os.Remove(filepath.Join(string(s), name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

package pull

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file lets a pull check a large file that an earlier pull has left, without asking the node for it.
//
// A stamp says that a file had certain hashes while it had a certain inode, size, modification time and change time. It is
// kept only where no other user can write it. It never stands for the bytes, since decay moves no time: every pull reads
// each of its files from the disk. After that, the stamp shows the pull whether the file has been written to.

const (
	// minStamped is the size below which reading a file costs too little to be worth a stamp.
	minStamped = 1 << 20
	// clockTick is the coarsest step of a filesystem's timestamps. A write within the same step as the one before
	// leaves them as they were, so only files with an older modification time than this are stamped.
	clockTick = 2 * time.Second
	// fingerprintSize is short because ext4 has 4 KiB for all of a folder's attributes.
	fingerprintSize = 12
)

// stampName includes the user, since a file that is right for one may have the wrong owner or mode for another.
func stampName(name string) string {
	return "ok" + shortHash(fmt.Append(nil, os.Geteuid(), "/", name))[:12]
}

// stampStores returns the places for the folder's stamps. Whoever can write to a folder can write its attributes.
func (f parent) stampStores() []recordStore {
	if info, err := f.file.Stat(); err == nil && vfs.OnlyOurs(info) {
		return append([]recordStore{attributes{f.file}}, f.stateStores()...)
	}
	return f.stateStores()
}

// fingerprint leaves out the device, whose number differs between the machines that mount one filesystem.
func (s Source) fingerprint(info fs.FileInfo) []byte {
	sum := sha256.Sum256(fmt.Appendln(nil, s.Key, s.Linkable, s.Private,
		info.Sys().(*syscall.Stat_t).Ino, info.Size(), info.ModTime().UnixNano(), vfs.ChangeTime(info).UnixNano()))
	return sum[:fingerprintSize]
}

// stamp records that the file with a name has src's content. A failure only costs the next pull some time.
func (f parent) stamp(src Source, name string, info fs.FileInfo) {
	if src.Size < minStamped {
		return
	}
	value := slices.Concat(src.fingerprint(info), src.Root[:])
	if src.Key.Kind != source.SHA256 { // Otherwise the identifier follows from the key and the root.
		value = append(value, src.ID[:]...)
	}
	for _, store := range f.stampStores() {
		if store.put(stampName(name), value) == nil {
			return
		}
	}
}

// stampNew stamps a file that has just been given its name, which moved its change time.
func (f parent) stampNew(src Source, name string, placed fs.FileInfo) {
	if info, err := f.root.Lstat(name); err == nil && sameVersion(info, placed) {
		src.custody.note(src.path, info)
		f.stamp(src, name, info)
	}
}

// stamped is what a stamp says of a file.
type stamped struct{ root, id manifest.Hash }

// readStamp returns the stamp of a file, if the file looks unchanged and is what src asks for.
func (f parent) readStamp(src Source, name string, info fs.FileInfo) (s stamped, ok bool) {
	// An earlier build let deliveries share an inode. Only the node knows whose a third link is.
	if src.Size < minStamped || src.Distrust || info.Sys().(*syscall.Stat_t).Nlink > 2 {
		return s, false
	}
	for _, store := range f.stampStores() {
		rest, matches := bytes.CutPrefix(store.get(stampName(name)), src.fingerprint(info))
		if !matches || len(rest) < len(s.root) {
			continue
		}
		s.root, rest = manifest.Hash(rest), rest[len(s.root):]
		s.id = manifest.FileID(src.Size, src.Key.Digest, s.root)
		if len(rest) >= len(s.id) {
			s.id = manifest.Hash(rest)
		}
		return s, true
	}
	return s, false
}

// isIn reports whether an open file, which info describes, has the source's content.
func (s Source) isIn(ctx context.Context, file *os.File, info fs.FileInfo) (bool, error) {
	if info.Size() != s.Size {
		return false, nil
	}
	return s.matches(ctx, file)
}

func (f parent) removeStamp(name string) {
	for _, store := range f.stampStores() {
		_ = store.remove(stampName(name)) // there is usually none
	}
}

// findStamped returns the hashes of the file at relPath under dir, if it has a stamp and its bytes on the disk still match
// that. It uses only the fields of src that do not come from the node.
func findStamped(ctx context.Context, src Source, dir, relPath string) (root, id manifest.Hash, ok bool) {
	file, stamp := openStamped(src, dir, relPath)
	if file == nil {
		return root, id, false
	}
	defer func() { _ = file.Close() }()
	if file.Sync() == nil { // as in keep
		src.Root, src.ID = stamp.root, stamp.id
		vfs.Evict(file) // The cache can hide decay.
		ok, _ = src.matches(ctx, file)
	}
	return stamp.root, stamp.id, ok
}

// openStamped opens the file at relPath under dir if it has a stamp, and otherwise returns nil.
func openStamped(src Source, dir, relPath string) (*os.File, stamped) {
	parent, err := openExisting(dir, path.Dir(relPath))
	if err != nil {
		return nil, stamped{}
	}
	defer parent.close()
	name := path.Base(relPath)
	// A claim shows that the pull which made the stamp has not finished with the file.
	if parent.isClaimed(name) {
		return nil, stamped{}
	}
	file, info, err := parent.openRegular(name)
	if err != nil {
		return nil, stamped{}
	}
	stamp, ok := parent.readStamp(src, name, info)
	if !ok {
		_ = file.Close()
		return nil, stamped{}
	}
	return file, stamp
}

// sameVersion reports whether two descriptions are of one inode, which has had no ordinary write in between.
func sameVersion(a, b fs.FileInfo) bool {
	return os.SameFile(a, b) && a.Size() == b.Size() && a.ModTime().Equal(b.ModTime())
}

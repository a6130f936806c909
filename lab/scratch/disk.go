package scratch

import (
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// roomy is the size of a disk that is not full.
const roomy = "size=100%"

// UserFolder is the folder of a disk in which its user keeps repositories.
const UserFolder = "models"

// Disk is the folder of one node. The damage done to it assumes nothing about
// how the node lays out its data.
type Disk string

// Data returns the node's data folder.
func (d Disk) Data() string { return filepath.Join(string(d), "data") }

// Folder returns a folder of the node's user, on the same filesystem.
func (d Disk) Folder(name string) string { return filepath.Join(string(d), name) }

// Resize sets the size of a disk that is a filesystem of its own.
func (d Disk) Resize(bytes int64) error {
	return unix.Mount("", string(d), "", unix.MS_REMOUNT, fmt.Sprint("size=", bytes))
}

// Fill shrinks the disk to what it holds, until free is called.
func (d Disk) Fill() (free func() error, err error) {
	// A disk cannot shrink below its contents, which may be growing.
	for margin := int64(4 << 10); margin < 1<<30; margin *= 2 {
		var fs unix.Statfs_t
		if err := unix.Statfs(string(d), &fs); err != nil {
			return nil, err
		}
		if err = d.Resize(int64(fs.Blocks-fs.Bfree)*fs.Bsize + margin); err == nil {
			return func() error { return d.Resize(int64(fs.Blocks) * fs.Bsize) }, nil
		}
	}
	return nil, fmt.Errorf("fill %s: %w", d, err)
}

// Wipe removes the node's data.
func (d Disk) Wipe() error { return os.RemoveAll(d.Data()) }

// Snapshot copies the node's data, and returns what puts the copy in its place.
func (d Disk) Snapshot() (restore func() error, err error) {
	kept := d.Folder("snapshot")
	if out, err := exec.Command("cp", "-a", d.Data(), kept).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("copy %s: %w: %s", d.Data(), err, out)
	}
	return func() error { return errors.Join(d.Wipe(), os.Rename(kept, d.Data())) }, nil
}

// Rot flips a bit in each stored file that holds content. As with real rot, the
// times of modification do not change.
func (d Disk) Rot(isContent func(path string, size int64) bool, random *rand.Rand) error {
	var done []fs.FileInfo // A file may have several names.
	return d.each(func(path string, info fs.FileInfo) error {
		same := func(other fs.FileInfo) bool { return os.SameFile(other, info) }
		if !isContent(path, info.Size()) || slices.ContainsFunc(done, same) {
			return nil
		}
		done = append(done, info)
		err := FlipBit(path, random)
		if errors.Is(err, syscall.ENOSPC) { // The bit is in a hole, and the disk is full.
			return nil
		}
		return errors.Join(err, os.Chtimes(path, time.Time{}, info.ModTime()))
	})
}

// DamageRecords garbles every stored file that does not hold content: it is cut
// short, has a bit flipped, or has every bit set.
func (d Disk) DamageRecords(isContent func(path string, size int64) bool, random *rand.Rand) error {
	return d.each(func(path string, info fs.FileInfo) error {
		if isContent(path, info.Size()) {
			return nil
		}
		switch random.IntN(3) {
		case 0:
			return alter(path, func(f *os.File, size int64) error { return f.Truncate(random.Int64N(size)) })
		case 1:
			return FlipBit(path, random)
		default:
			return alter(path, func(f *os.File, size int64) error {
				ones := make([]byte, min(size-size/2, 1<<20))
				for i := range ones {
					ones[i] = 0xff
				}
				_, err := f.WriteAt(ones, size/2)
				return err
			})
		}
	})
}

// each calls f for every stored file that is not empty.
func (d Disk) each(f func(path string, info fs.FileInfo) error) error {
	return filepath.WalkDir(d.Data(), func(path string, entry fs.DirEntry, err error) error {
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		info, err := entry.Info()
		if err != nil || info.Size() == 0 {
			return err
		}
		return f(path, info)
	})
}

// FlipBit flips one bit of a file in place, in a part that has been written.
func FlipBit(path string, random *rand.Rand) error {
	return alter(path, func(f *os.File, size int64) error {
		offset, err := f.Seek(random.Int64N(size), unix.SEEK_DATA)
		if err != nil { // only holes from there on
			offset, _ = f.Seek(0, unix.SEEK_DATA)
		}
		var b [1]byte
		if _, err := f.ReadAt(b[:], offset); err != nil {
			return err
		}
		b[0] ^= 1 << random.IntN(8)
		_, err = f.WriteAt(b[:], offset)
		return err
	})
}

// alter changes a file that is not empty, even a read-only one, and leaves its
// permissions as they were.
func alter(path string, change func(f *os.File, size int64) error) error {
	info, err := os.Stat(path)
	if err != nil || info.Size() == 0 {
		return err
	}
	if err := os.Chmod(path, 0o600); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	return errors.Join(change(f, info.Size()), f.Chmod(info.Mode()), f.Close())
}

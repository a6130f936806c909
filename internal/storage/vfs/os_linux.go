package vfs

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// searchOnly opens a folder that the caller may enter, even if it may not list it.
const searchOnly = unix.O_PATH

// Reflink makes dst a copy-on-write clone of src, where the filesystem can.
func Reflink(dst, src *os.File) error {
	return os.NewSyscallError("reflink", unix.IoctlFileClone(int(dst.Fd()), int(src.Fd())))
}

// LinkOpen gives an open file a new name in dir, or relative to the working
// directory if dir is nil. It links that very inode, whatever has become of its
// old name.
func LinkOpen(f, dir *os.File, name string) error {
	at := unix.AT_FDCWD
	if dir != nil {
		at = int(dir.Fd())
	}
	return os.NewSyscallError("link", unix.Linkat(unix.AT_FDCWD, procPath(f), at, name, unix.AT_SYMLINK_FOLLOW))
}

var checkProc = sync.OnceValue(func() error {
	_, err := os.Stat("/proc/self/fd")
	return err
})

// openWithoutLinks fails if any part of the path is a symbolic link.
func openWithoutLinks(path string, flags int) (fd int, _ error) {
	return unix.Openat2(unix.AT_FDCWD, path, &unix.OpenHow{Flags: uint64(flags), Resolve: unix.RESOLVE_NO_SYMLINKS})
}

// OnlyThisMachine reports whether an open file is on a filesystem that is known to be local.
func OnlyThisMachine(file *os.File) bool {
	var info unix.Statfs_t
	local := []uint32{unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.TMPFS_MAGIC, unix.OVERLAYFS_SUPER_MAGIC, zfsMagic}
	return unix.Fstatfs(int(file.Fd()), &info) == nil && slices.Contains(local, uint32(info.Type))
}

const zfsMagic = 0x2fc12fc1

// CreateUnnamed creates a file in dir that vanishes unless LinkOpen names it.
func CreateUnnamed(dir *os.File, mode os.FileMode) (*os.File, error) {
	return new(Creator).CreateUnnamed(dir, mode)
}

// Creator makes unnamed files on one filesystem, and looks only once at what kind that is.
type Creator struct{ checked bool }

// CreateUnnamed is as the function.
func (c *Creator) CreateUnnamed(dir *os.File, mode os.FileMode) (*os.File, error) {
	if err := checkProc(); err != nil {
		return nil, err // LinkOpen would fail
	}
	var filesystem unix.Statfs_t
	if !c.checked && unix.Fstatfs(int(dir.Fd()), &filesystem) == nil && filesystem.Type == unix.FUSE_SUPER_MAGIC {
		return nil, errors.ErrUnsupported // Some FUSE servers make such a file, and then cannot name it.
	}
	c.checked = true
	fd, err := unix.Openat(int(dir.Fd()), ".", unix.O_TMPFILE|unix.O_RDWR|unix.O_CLOEXEC, uint32(mode))
	if err != nil {
		return nil, os.NewSyscallError("open", err)
	}
	return os.NewFile(uintptr(fd), dir.Name()), nil
}

func (f osFile) StartSync() { _ = unix.SyncFileRange(int(f.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE) }

func (f osFile) Evict() { f.EvictRange(0, 0) } // To the kernel, that length means all.

func (f osFile) EvictRange(offset, length int64) {
	_ = unix.Fadvise(int(f.Fd()), offset, length, unix.FADV_DONTNEED)
}

func changeTime(stat *syscall.Stat_t) time.Time { return time.Unix(stat.Ctim.Unix()) }

// Reserve allocates the first bytes of a file on its disk, if the filesystem can, so that writing them needs no more space.
func Reserve(f File, size int64) {
	if file, ok := f.(osFile); ok {
		_ = file.Allocate(size)
	}
}

// TimesShowWrites reports whether an open file is on a filesystem where, once the file has been synced, every write to
// it moves its change time. On tmpfs, for one, a write through a mapping does not.
func TimesShowWrites(file *os.File) bool {
	var info unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &info) != nil {
		return false
	}
	switch uint32(info.Type) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.BTRFS_SUPER_MAGIC, unix.NFS_SUPER_MAGIC, zfsMagic:
		return true
	default:
		return false
	}
}

// Boot names the time since the machine last started.
func Boot() (id string, known bool) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	return string(boot), err == nil && len(boot) > 0
}

// sinceBoot is the clock that runs from the machine's start, also while it sleeps.
const sinceBoot = unix.CLOCK_BOOTTIME

// bootOffset is what this process's time namespace adds to that clock.
var bootOffset = sync.OnceValue(func() time.Duration {
	offsets, _ := os.ReadFile("/proc/self/timens_offsets") // Without it there are no such namespaces.
	_, line, _ := strings.Cut(string(offsets), "boottime")
	var seconds, nanoseconds int64
	_, _ = fmt.Sscan(line, &seconds, &nanoseconds)
	return time.Duration(seconds)*time.Second + time.Duration(nanoseconds)
})

// NeedsBlocksToCreate reports whether a path's filesystem makes no file at all once it is full, not even an empty one.
func NeedsBlocksToCreate(path string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(path, &fs) == nil && fs.Type == unix.XFS_SUPER_MAGIC
}

// InMemory reports whether a file is on tmpfs.
func InMemory(f File) bool {
	var fs unix.Statfs_t
	file, ok := f.(osFile)
	return ok && unix.Fstatfs(int(file.Fd()), &fs) == nil && fs.Type == unix.TMPFS_MAGIC
}

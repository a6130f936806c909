package vfs

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Backdate exceeds the coarsest timestamp of any common filesystem.
const Backdate = 3 * time.Second

// OS is the machine's own filesystem.
type OS struct{}

// Open implements FS.
func (OS) Open(name string, access Access) (File, error) {
	flag := os.O_RDONLY
	if access != Read {
		flag = os.O_RDWR | os.O_CREATE
	}
	f, err := OpenFile(name, flag, 0o600)
	if err != nil {
		return nil, err
	}
	if access == Guard {
		return osFile{f, guard(f), new(writeQueue), new(bypass)}, nil
	}
	return osFile{File: f, bypass: new(bypass)}, nil
}

// OpenFile is os.OpenFile for a regular file, in half as many system calls. Go would make it non-blocking, find that it cannot be
// polled, and undo that. The flag means nothing else here, except that opening fails while somebody has a lease.
func OpenFile(name string, flag int, perm fs.FileMode) (*os.File, error) {
	file, err := os.OpenFile(name, flag|unix.O_NONBLOCK, perm)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return os.OpenFile(name, flag, perm)
	}
	return file, err
}

// Stat implements FS.
func (OS) Stat(name string) (Info, error) { return describe(os.Stat(name)) }

// List implements FS.
func (OS) List(dir string) ([]string, error) {
	entries, err := os.ReadDir(dir)
	names := make([]string, len(entries))
	for i, entry := range entries {
		names[i] = entry.Name()
	}
	return names, err
}

// Mkdir implements FS.
func (OS) Mkdir(dir string, perm fs.FileMode) error { return os.Mkdir(dir, perm) }

// Link implements FS.
func (OS) Link(from, to string) error { return os.Link(from, to) }

// Rename implements FS. os.Rename would first look for the new name, and so wait twice for the directory's lock.
func (OS) Rename(from, to string) error {
	for {
		if err := unix.Rename(from, to); err == nil {
			return nil
		} else if !errors.Is(err, unix.EINTR) {
			return &os.LinkError{Op: "rename", Old: from, New: to, Err: err}
		}
	}
}

// Remove implements FS.
func (OS) Remove(name string) error { return os.Remove(name) }

// SyncDir implements FS.
func (OS) SyncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// Clone implements FS.
func (OS) Clone(from io.ReaderAt, to string) error {
	if own, ok := from.(osFile); ok {
		from = own.File
	}
	src, ok := from.(*os.File)
	if !ok {
		return errors.ErrUnsupported
	}
	dst, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	if err = Reflink(dst, src); err == nil {
		err = errors.Join(osFile{File: dst}.Freeze(), Sync(dst))
	}
	if err = errors.Join(err, dst.Close()); err != nil {
		_ = os.Remove(to)
	}
	return err
}

// Free implements FS.
func (OS) Free(dir string) (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	if stat.Blocks == 0 { // It states no size, as ramfs and some of FUSE's, so only a write can tell.
		return unlimited, nil
	}
	return int64(stat.Bavail) * int64(stat.Bsize), nil //nolint:unconvert // its type varies by system
}

// FreeIn returns how many more bytes fit on the filesystem of an open file, or zero if that is unknown.
func FreeIn(f *os.File) int64 {
	var stat unix.Statfs_t
	_ = unix.Fstatfs(int(f.Fd()), &stat)
	return int64(stat.Bavail) * int64(stat.Bsize) //nolint:unconvert // its type varies by system
}

// FreeInodes implements FS.
func (OS) FreeInodes(dir string) (int64, error) {
	var stat unix.Statfs_t
	if err := unix.Statfs(dir, &stat); err != nil {
		return 0, &fs.PathError{Op: "statfs", Path: dir, Err: err}
	}
	if stat.Files == 0 { // It makes them as it needs them, as Btrfs does.
		return unlimited, nil
	}
	return int64(min(stat.Ffree, unlimited)), nil
}

// unlimited is more space than any disk has, and far from overflowing.
const unlimited = 1 << 60

// Capacity returns the size of the filesystem on which dir is, or would be made. It is zero if that is unknown.
func Capacity(dir string) int64 {
	var stat unix.Statfs_t
	if unix.Statfs(dir, &stat) != nil && dir != filepath.Dir(dir) {
		return Capacity(filepath.Dir(dir))
	}
	return int64(stat.Blocks) * int64(stat.Bsize) //nolint:unconvert // its type varies by system
}

// Lock implements FS.
func (OS) Lock(name string) (io.Closer, error) {
	f, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if errors.Is(err, syscall.EROFS) { // Only a file server needs a locked file to be open for writing.
		f, err = os.Open(name)
	}
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		_ = f.Close()
		if errors.Is(err, unix.EWOULDBLOCK) {
			err = ErrLocked
		}
		return nil, &fs.PathError{Op: "lock", Path: name, Err: err}
	}
	return f, nil
}

type osFile struct {
	*os.File
	intruded func() bool // ends the guard; nil if there is none
	queue    *writeQueue // nil if it has one writer
	bypass   *bypass
}

// writeQueue lets one goroutine at a time write to a file. So does the kernel, but there the others spin.
type writeQueue struct {
	mu      sync.Mutex
	writers atomic.Int32 // that hold or await mu
}

func (q *writeQueue) do(write func()) {
	if q == nil {
		write()
		return
	}
	q.writers.Add(1)
	q.mu.Lock()
	write()
	q.mu.Unlock()
	if q.writers.Add(-1) > 0 { // Go would leave the next writer waiting for this goroutine's core, and the file idle.
		runtime.Gosched()
	}
}

func (f osFile) WriteAt(p []byte, offset int64) (n int, err error) {
	f.queue.do(func() { n, err = f.File.WriteAt(p, offset) })
	return n, err
}

func (f osFile) Close() error {
	if f.intruded != nil {
		f.intruded()
	}
	f.bypass.close()
	return f.File.Close()
}

func (f osFile) Sync() error { return Sync(f.File) }

// SyncAll is [File.Sync] for several files of one filesystem, which may cost less than a call for each. The first should be the largest.
func SyncAll(files ...File) (err error) {
	var own []*os.File
	for _, file := range files {
		if f, ok := file.(osFile); ok {
			own = append(own, f.File)
		} else {
			err = errors.Join(err, file.Sync())
		}
	}
	if len(own) == 0 {
		return err
	}
	return errors.Join(err, Sync(own...))
}

func (f osFile) Stat() (Info, error) { return describe(f.File.Stat()) }

func (f osFile) Freeze() error {
	if err := Redate(f.File); err != nil {
		return err
	}
	return f.Chmod(0o444)
}

// Redate dates a file [Backdate] ago, so that even a write that follows at once changes its date.
func Redate(f *os.File) error { return SetDate(f, time.Now().Add(-Backdate)) }

// SetDate dates a file, to the microsecond.
func SetDate(f *os.File, date time.Time) error {
	at := unix.NsecToTimeval(date.UnixNano())
	if err := unix.Futimes(int(f.Fd()), []unix.Timeval{at, at}); err != nil {
		return &fs.PathError{Op: "futimes", Path: f.Name(), Err: err}
	}
	return nil
}

func (f osFile) Unfreeze() error { return f.Chmod(0o600) }

// HasWriter is [File.HasWriter] for an open file of the machine's own filesystem.
func HasWriter(f *os.File) bool { return osFile{File: f}.HasWriter() }

// Evict is [File.Evict] for an open file of the machine's own filesystem.
func Evict(f *os.File) { osFile{File: f}.Evict() }

// StartSync is [File.StartSync] for an open file of the machine's own filesystem.
func StartSync(f *os.File) { osFile{File: f}.StartSync() }

// ReserveIn is [Reserve] for a file that is not in a store.
func ReserveIn(f *os.File, size int64) { Reserve(osFile{File: f}, size) }

// HugePagesIn is [NewHugePages] for a file that is not in a store.
func HugePagesIn(f *os.File, size int64) *HugePages { return NewHugePages(osFile{File: f}, size) }

// Describe describes an open file of the machine's own filesystem.
func Describe(f *os.File) (Info, error) { return describe(f.Stat()) }

func describe(info fs.FileInfo, err error) (Info, error) {
	if err != nil {
		return Info{}, err
	}
	stat := info.Sys().(*syscall.Stat_t)
	return Info{
		Device:    uint64(stat.Dev), //nolint:unconvert // its type varies by system
		Inode:     stat.Ino,
		Size:      info.Size(),
		Allocated: stat.Blocks * 512,
		Links:     int(stat.Nlink),
		ReadOnly:  info.Mode()&0o222 == 0,
		Modified:  info.ModTime(),
		Touched:   changeTime(stat),
	}, nil
}

// Uptime returns the time since the [Boot], which nobody can set.
func Uptime() time.Duration {
	var now unix.Timespec
	_ = unix.ClockGettime(sinceBoot, &now) // Every kernel that Go runs on has it.
	return time.Duration(now.Nano()) - bootOffset()
}

package vfs

import (
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"unsafe"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// directAlignment divides the address, the offset and the length of each read or write that passes the page cache.
const directAlignment = 4 << 10

// bypass is a file's second descriptor, for direct I/O. It is opened when it is first needed.
type bypass struct {
	once sync.Once
	file *os.File // nil if there is none
}

func (b *bypass) close() {
	if b != nil && b.file != nil {
		_ = b.file.Close() // A sync of the first descriptor reports any lost write.
		*b = bypass{}
	}
}

// Direct is for ext4 and XFS. Other filesystems only pretend, or lose compression, or make a round trip for each write.
func (f osFile) Direct() (_ ReadWriterAt, ok bool) {
	f.bypass.once.Do(func() {
		var fs unix.Statfs_t
		if unix.Fstatfs(int(f.Fd()), &fs) != nil || fs.Type != unix.EXT4_SUPER_MAGIC && fs.Type != unix.XFS_SUPER_MAGIC {
			return
		}
		flags, err := unix.FcntlInt(f.Fd(), unix.F_GETFL, 0)
		if err != nil {
			return
		}
		f.bypass.file, err = os.OpenFile(procPath(f.File), flags&unix.O_ACCMODE|unix.O_DIRECT, 0)
		if err == nil && flags&unix.O_ACCMODE != unix.O_RDONLY {
			// Reading ahead could cache the old bytes of a range that is being written directly.
			_ = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM)
		}
	})
	return directFile{f}, f.bypass.file != nil
}

// directFile uses the second descriptor for whatever the disk takes that way, and the first for the rest.
type directFile struct{ osFile }

func (f directFile) ReadAt(p []byte, offset int64) (int, error) {
	return eitherWay(f.bypass.file.ReadAt, f.osFile.ReadAt, p, offset)
}

func (f directFile) WriteAt(p []byte, offset int64) (int, error) {
	return eitherWay(f.bypass.file.WriteAt, f.osFile.WriteAt, p, offset)
}

func eitherWay(direct, cached func([]byte, int64) (int, error), p []byte, offset int64) (int, error) {
	if address := uintptr(unsafe.Pointer(unsafe.SliceData(p))); (int64(address)|int64(len(p))|offset)%directAlignment == 0 {
		if n, err := direct(p, offset); !errors.Is(err, unix.EINVAL) { // A disk may have larger sectors.
			return n, err
		}
	}
	return cached(p, offset)
}

func (f osFile) Allocate(size int64) error {
	return os.NewSyscallError("fallocate", unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_KEEP_SIZE, 0, size))
}

// CacheRoom returns how many bytes this process could keep in the page cache: what the machine has available, within
// its container's limit.
func CacheRoom() int64 {
	kib := int64(math.MaxInt64 >> 10)
	text, _ := os.ReadFile("/proc/meminfo") // Without it, only the container sets a limit.
	_, line, _ := strings.Cut(string(text), "MemAvailable:")
	_, _ = fmt.Sscan(line, &kib)
	if limit, err := memlimit.FromCgroup(); err == nil {
		kib = min(kib, int64(limit>>10))
	}
	return kib << 10
}

// Collapse moves memory to huge pages, if the kernel has some.
func Collapse(b []byte) { _ = unix.Madvise(b, unix.MADV_COLLAPSE) }

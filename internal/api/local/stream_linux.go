package local

import (
	"os"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// addresses bounds the memory that all streams together have mapped, to half of the process's address space.
var addresses = semaphore.NewWeighted(2 * mappedShare)

// SealMemory makes a memfd fit to be shared with a node.
func SealMemory(memory *os.File) error {
	_, err := unix.FcntlInt(memory.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
	return err
}

// mapMemory maps a caller's memfd. Only plain memory that cannot shrink will do, since a write to any other could block or kill the node.
func (a *account) mapMemory(shared *os.File) (_ []byte, unmap func(), _ error) {
	var fs unix.Statfs_t
	var info unix.Stat_t
	fd := int(shared.Fd())
	seals, err := unix.FcntlInt(uintptr(fd), unix.F_GET_SEALS, 0)
	sealed := err == nil && seals&unix.F_SEAL_SHRINK != 0
	if !sealed || unix.Fstatfs(fd, &fs) != nil || fs.Type != unix.TMPFS_MAGIC || unix.Fstat(fd, &info) != nil {
		return nil, nil, errcode.New(errcode.Invalid, "a stream needs a memfd that is sealed against shrinking")
	}
	size := info.Size
	if !a.mappedBytes.TryAcquire(size) {
		return nil, nil, overShare("streams")
	} else if !addresses.TryAcquire(size) {
		a.mappedBytes.Release(size)
		return nil, nil, errcode.New(errcode.Unavailable, "the daemon has too many streams; try again when some have ended")
	}
	release := func() {
		addresses.Release(size)
		a.mappedBytes.Release(size)
	}
	memory, err := unix.Mmap(fd, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		release()
		return nil, nil, errcode.New(errcode.Unavailable, "the daemon cannot map the stream's memory: %w", err)
	}
	_ = unix.Madvise(memory, unix.MADV_DONTDUMP) // It only keeps a core dump small.
	return memory, func() {
		_ = unix.Munmap(memory) // It fails only for memory that is not mapped.
		release()
	}, nil
}

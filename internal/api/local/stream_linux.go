package local

import (
	"os"
	"slices"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// addresses bounds the memory that all streams together have mapped, to half of the process's address space.
var addresses = semaphore.NewWeighted(2 * mappedShare)

// ShareMemory makes a memfd fit to be shared with a node. The mapping lasts as long as the process.
func ShareMemory(file *os.File) (*SharedMemory, error) {
	if _, err := unix.FcntlInt(file.Fd(), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK); err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	return mapShared(file, info.Size())
}

var pageSize = int64(os.Getpagesize())

func mapShared(file *os.File, size int64) (*SharedMemory, error) {
	pages := (size+pageSize-1)/pageSize + 1
	mapping, err := unix.Mmap(int(file.Fd()), 0, int(pages*pageSize), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	_ = unix.Madvise(mapping, unix.MADV_DONTDUMP) // It only keeps a core dump small.
	return &SharedMemory{file, mapping[:size:size], mapping}, nil
}

// isResident reports whether some bytes are known to be in pages that have been written to. False is no verdict.
func (m *SharedMemory) isResident(start, end int64) bool {
	var answers [512]byte
	for start -= start % pageSize; start < end; start += int64(len(answers)) * pageSize {
		pages := min((end-start+pageSize-1)/pageSize, int64(len(answers)))
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&m.mapping[start])), uintptr(pages*pageSize), uintptr(unsafe.Pointer(&answers)))
		if errno != 0 || slices.ContainsFunc(answers[:pages], func(answer byte) bool { return answer&1 == 0 }) {
			return false
		}
	}
	return true
}

// isAllocated reports whether some bytes have their pages, written to or not. It needs Linux 6.5.
func (m *SharedMemory) isAllocated(start, end int64) (bool, error) {
	var pages unix.Cachestat_t
	err := unix.Cachestat(uint(m.file.Fd()), &unix.CachestatRange{Off: uint64(start), Len: uint64(end - start)}, &pages, 0)
	return int64(pages.Cache+pages.Evicted) > (end-1)/pageSize-start/pageSize, err
}

// isWritten reports whether some bytes are in pages that have been written to. Earlier kernels show no others.
func (m *SharedMemory) isWritten(start, end int64) bool {
	// If the owner has made the file read-only, the kernel calls every page resident, even the one beyond the end.
	if beyond := int64(len(m.mapping)); m.isResident(start, end) && !m.isResident(beyond-1, beyond) {
		return true
	}
	// This is exact, also for pages that are swapped out, but takes time for each page up to the next hole.
	hole, err := unix.Seek(int(m.file.Fd()), start, unix.SEEK_HOLE)
	return err == nil && hole >= end
}

// isPaid reports whether somebody has paid for the pages of some bytes already.
func (m *SharedMemory) isPaid(start, end int64) bool {
	if start == end {
		return true
	} else if allocated, err := m.isAllocated(start, end); err == nil {
		return allocated
	}
	return m.isWritten(start, end)
}

// Pay gives some reads their pages, at this process's expense. It leaves a read that does not fit for the node to refuse.
func (m *SharedMemory) Pay(reads []Read) {
	const step, hands = 4 << 20, 8
	var group errgroup.Group
	group.SetLimit(hands)
	for _, r := range reads {
		place, length := r.Place()
		for start := place; m.has(place, length) && start < place+length; start += step {
			if end := min(start+step, place+length); !m.isPaid(start, end) {
				group.Go(func() error {
					for at := start; at < end; at += pageSize - at%pageSize {
						m.bytes[at] = 0
					}
					return nil
				})
			}
		}
	}
	_ = group.Wait() // None fails.
}

// mapMemory maps a caller's memfd. Only plain memory that cannot shrink will do, since a write to any other could block or kill the node.
func (a *account) mapMemory(shared *os.File) (_ *SharedMemory, unmap func(), _ error) {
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
	memory, err := mapShared(shared, size)
	if err != nil {
		release()
		return nil, nil, errcode.New(errcode.Unavailable, "the daemon cannot map the stream's memory: %w", err)
	}
	return memory, func() {
		_ = unix.Munmap(memory.mapping) // It fails only for memory that is not mapped.
		release()
	}, nil
}

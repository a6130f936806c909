package speed

import (
	"os"
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// touchMemory writes to as much free memory as two copies of the release take, and frees it again. A virtual machine's
// host takes back the pages that stay free, and the first touch of each is then several times slower. Without this, a
// timed run is fast or slow according to what was freed just before it. See journal/deltas-at-memory-speed.md.
func (r *release) touchMemory() error {
	var info unix.Sysinfo_t
	if err := unix.Sysinfo(&info); err != nil {
		return err
	}
	size := min(2*r.shardSize*int64(len(r.names)), int64(info.Freeram)*int64(info.Unit)/2)
	memory, err := unix.Mmap(-1, 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	if err != nil {
		return err
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE) // A kernel without them has only small pages to touch.
	var group sync.WaitGroup
	parts, page := runtime.NumCPU(), os.Getpagesize()
	for part := range parts {
		group.Go(func() {
			for at := len(memory) / parts * part; at < len(memory)/parts*(part+1); at += page {
				memory[at] = 1
			}
		})
	}
	group.Wait()
	return unix.Munmap(memory)
}

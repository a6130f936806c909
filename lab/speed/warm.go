package speed

import (
	"runtime"
	"sync"

	"golang.org/x/sys/unix"
)

// warm touches somewhat more memory than the release has, and frees it, if the configuration asks for that. Some virtual
// machines give free memory back to their hosts. Its next use then costs more than the work that is timed.
func (cfg Config) warm() {
	if !cfg.Warm {
		return
	}
	parts := make([][]byte, runtime.NumCPU())
	var touching sync.WaitGroup
	for i := range parts {
		touching.Go(func() {
			length := int(cfg.Size+cfg.Size/4) / len(parts)
			parts[i], _ = unix.Mmap(-1, 0, length, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
			_ = unix.Madvise(parts[i], unix.MADV_HUGEPAGE) // A failure only leaves the memory cold.
			_ = unix.Madvise(parts[i], unix.MADV_POPULATE_WRITE)
		})
	}
	touching.Wait()
	for _, part := range parts {
		_ = unix.Munmap(part)
	}
}

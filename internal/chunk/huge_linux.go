package chunk

import (
	"os"
	"strings"
	"sync"

	"golang.org/x/sys/unix"
)

// As a trial, the large buffers are cut from huge pages, so that a direct write is one segment and not hundreds.
func init() {
	if !strings.Contains(os.Getenv("TRIAL"), "huge") {
		return
	}
	var mu sync.Mutex
	var slab []byte
	for size := 6; size < sizes; size++ {
		pools[size].New = func() any {
			mu.Lock()
			defer mu.Unlock()
			length := Alignment << size
			if len(slab) < length {
				slab, _ = unix.Mmap(-1, 0, 2<<20, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
				_ = unix.Madvise(slab, unix.MADV_HUGEPAGE)
			}
			m := &memory{bytes: slab[:length:length], pool: &pools[size]}
			slab = slab[length:]
			return m
		}
	}
}

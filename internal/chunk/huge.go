package chunk

import (
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	hugePage = 2 << 20
	// minHuge is the shortest buffer that is cut from huge pages.
	minHuge = 256 << 10
)

var (
	makeHuge atomic.Pointer[func([]byte)]
	cutting  sync.Mutex
)

// UseHugePages asks that long buffers be cut from huge pages from now on. A direct read or write is then one segment for the
// disk and not hundreds, which can double its speed. It costs some MiB, so it is only for a process that does direct I/O; see
// journal/page-cache-or-direct.md. Collapse moves memory to such pages.
func UseHugePages(collapse func([]byte)) { makeHuge.Store(&collapse) }

// fromHugePages returns new memory for a pool, and puts the rest of its pages there.
func fromHugePages(pool *sync.Pool, length int) (m *memory) {
	cutting.Lock()
	defer cutting.Unlock()
	if m, _ := pool.Get().(*memory); m != nil && m.huge { // The goroutine before this one has left some.
		return m
	}
	const pages = 3
	b := make([]byte, (pages+1)*hugePage)
	b = b[-uintptr(unsafe.Pointer(&b[0]))%hugePage:][:pages*hugePage]
	for page := range pages {
		b[page*hugePage] = 1 // The kernel takes only those that are in use.
	}
	(*makeHuge.Load())(b)
	for part := range slices.Chunk(b[:len(b)-len(b)%length], length) {
		if m != nil {
			pool.Put(m)
		}
		m = &memory{bytes: part, pool: pool, huge: true}
	}
	return m
}

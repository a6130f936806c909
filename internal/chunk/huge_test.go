package chunk

import (
	"testing"
	"unsafe"
)

func TestBuffersFromHugePagesAreAlignedAndApart(t *testing.T) {
	Get(minHuge).Release()
	UseHugePages(func(b []byte) {
		if uintptr(unsafe.Pointer(&b[0]))%hugePage != 0 || len(b)%hugePage != 0 {
			t.Error("the memory is not whole pages")
		}
	})
	defer makeHuge.Store(nil)
	seen := map[*byte]bool{}
	for range 50 {
		b := Get(minHuge)
		start := &b.Bytes[0]
		if !b.memory.huge || seen[start] || uintptr(unsafe.Pointer(start))%Alignment != 0 || cap(b.Bytes) != minHuge+Spare {
			t.Fatalf("got %d bytes at %p", cap(b.Bytes), start)
		}
		seen[start] = true
	}
}

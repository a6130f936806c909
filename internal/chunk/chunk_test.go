package chunk

import (
	"testing"
	"unsafe"
)

func TestBuffersSuitDirectIO(t *testing.T) {
	for _, length := range []int{0, 1, Alignment, Alignment + 1, 5 * Alignment, MaxLength - 1, MaxLength} {
		b := Get(length)
		address := uintptr(unsafe.Pointer(unsafe.SliceData(b.Bytes)))
		if len(b.Bytes) != length || cap(b.Bytes) < length+Spare || cap(b.Bytes)%Alignment != 0 || address%Alignment != 0 {
			t.Errorf("Get(%d) has %d of %d bytes at %#x", length, len(b.Bytes), cap(b.Bytes), address)
		}
		b.Release()
	}
}

func TestARetainedBufferIsNotHandedOutAgain(t *testing.T) {
	b := Get(Alignment)
	part := b.Slice(1, 2)
	part.Retain()
	b.Release()
	for range 100 {
		if other := Get(Alignment); &other.Bytes[1] == &part.Bytes[0] {
			t.Fatal("two buffers share their memory")
		}
	}
	part.Release()
}

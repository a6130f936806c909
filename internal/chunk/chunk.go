// Package chunk has the buffers in which a file's bytes pass from a socket to the hashes, the disk and other sockets,
// without being copied. They start on a page, as direct I/O needs.
package chunk

import (
	"math/bits"
	"sync"
	"sync/atomic"
	"unsafe"
)

const (
	// Alignment divides the address and the capacity of every buffer that Get returns.
	Alignment = 4 << 10
	// MaxLength is the length of the longest buffer.
	MaxLength = Alignment << (sizes - 1)
	// Spare is the capacity that every buffer has beyond its length, at least. A frame is decrypted where it is to stay, and
	// its authentication tag needs room meanwhile.
	Spare = Alignment

	sizes = 9
)

// pools has a pool for each power of two from Alignment to MaxLength.
var pools [sizes]sync.Pool

// Buffer is a reference to shared memory. Whoever got it from Get may write to it until it is handed on. A function that
// is given one may use it until it returns, or must call Retain.
type Buffer struct {
	Bytes  []byte
	memory *memory // nil if the bytes are not from a pool
}

type memory struct {
	bytes      []byte
	pool       *sync.Pool
	huge       bool
	references atomic.Int32
}

// Get returns a buffer of at most MaxLength bytes, which the caller must release. It holds whatever it held before.
func Get(length int) Buffer {
	size := bits.Len(uint(max(length-1, 0) / Alignment))
	m, _ := pools[size].Get().(*memory)
	huge := makeHuge.Load() != nil && Alignment<<size >= minHuge
	for huge && m != nil && !m.huge {
		m, _ = pools[size].Get().(*memory)
	}
	if m == nil && huge {
		m = fromHugePages(&pools[size], Alignment<<size+Spare)
	} else if m == nil {
		m = &memory{bytes: aligned(Alignment<<size + Spare), pool: &pools[size]}
	}
	m.references.Store(1)
	return Buffer{Bytes: m.bytes[:length], memory: m}
}

// aligned allocates whole pages. Go starts them on a page, but does not promise it.
func aligned(length int) []byte {
	for spare := 0; ; spare = Alignment {
		b := make([]byte, length+spare)
		if skip := int(-uintptr(unsafe.Pointer(&b[0])) % Alignment); skip <= spare {
			return b[skip:][:length:length]
		}
	}
}

// Slice returns a part of b. It is the same reference, and not another.
func (b Buffer) Slice(from, to int) Buffer {
	return Buffer{Bytes: b.Bytes[from:to], memory: b.memory}
}

// Retain keeps the bytes until one more call of Release.
func (b Buffer) Retain() {
	if b.memory != nil && b.memory.references.Add(1) == 1 {
		panic("chunk: a buffer was retained after its release")
	}
}

// Release gives up a reference. The last one returns the memory to its pool.
func (b Buffer) Release() {
	if b.memory == nil {
		return
	}
	switch left := b.memory.references.Add(-1); {
	case left == 0:
		b.memory.pool.Put(b.memory)
	case left < 0:
		panic("chunk: a buffer was released twice")
	}
}

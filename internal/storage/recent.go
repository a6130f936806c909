package storage

import (
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/kettle-swarm/kettle/internal/chunk"
)

// These choose between the designs that are being compared.
var (
	directWrites = strings.Contains(os.Getenv("TRIAL"), "write")
	directReads  = strings.Contains(os.Getenv("TRIAL"), "read")
	preallocate  = strings.Contains(os.Getenv("TRIAL"), "alloc")
	writeBehind  = strings.Contains(os.Getenv("TRIAL"), "behind")
	noRelay      = strings.Contains(os.Getenv("TRIAL"), "norelay")
)

const recentBytes = 64 << 20

// recent keeps the chunks that were last written past the page cache, since peers ask for those next.
type recent struct {
	mu     sync.Mutex
	chunks []recentChunk // the oldest first
	bytes  int
}

type recentChunk struct {
	file   *File
	offset int64
	chunk.Buffer
}

// put notes a chunk that has just been written. The caller has locked its piece.
func (r *recent) put(f *File, offset int64, b chunk.Buffer) {
	r.mu.Lock()
	defer r.mu.Unlock()
	b.Retain()
	r.chunks = append(r.chunks, recentChunk{f, offset, b})
	for r.bytes += len(b.Bytes); r.bytes > recentBytes; r.chunks = r.chunks[1:] {
		r.bytes -= len(r.chunks[0].Bytes)
		r.chunks[0].Release()
	}
}

func (r *recent) get(f *File, offset, length int64) (chunk.Buffer, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, c := range slices.Backward(r.chunks) {
		if from := offset - c.offset; c.file == f && from >= 0 && from+length <= int64(len(c.Bytes)) {
			c.Retain()
			return c.Slice(int(from), int(from+length)), true
		}
	}
	return chunk.Buffer{}, false
}

package dedupe

import (
	"bytes"
	"hash/maphash"
	"sync"
)

// blockSize is the unit of sharing. It divides every length of piece, so that a
// piece in flight has only one block that cannot be shared yet.
const blockSize = 64 << 10

type block [blockSize]byte

// A pool holds one copy of each distinct block. Its blocks never change.
type pool struct {
	// hash only says which blocks to compare with.
	hash func([]byte) uint64

	mu     sync.Mutex
	blocks map[uint64][]*block // a list is only ever appended to
	room   int64               // in blocks
}

func newPool(size int64) *pool {
	seed := maphash.MakeSeed()
	return &pool{
		hash:   func(data []byte) uint64 { return maphash.Bytes(seed, data) },
		blocks: map[uint64][]*block{},
		room:   size / blockSize,
	}
}

// share returns the pool's block that equals data, or nil if there is none and
// no room for one. It does not keep data.
func (p *pool) share(data *block) *block {
	hash := p.hash(data[:])
	for compared := 0; ; compared++ {
		candidate, added := p.candidate(hash, compared, data)
		if candidate == nil || added || bytes.Equal(candidate[:], data[:]) {
			return candidate
		}
	}
}

// candidate returns the nth block with a hash. After the last, it adds data.
func (p *pool) candidate(hash uint64, n int, data *block) (_ *block, added bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if list := p.blocks[hash]; n < len(list) {
		return list[n], false
	}
	if p.room == 0 {
		return nil, false
	}
	kept := new(*data)
	p.blocks[hash] = append(p.blocks[hash], kept)
	p.room--
	return kept, true
}

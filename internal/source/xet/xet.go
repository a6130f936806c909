// Package xet computes the hash by which the hub's Xet storage names a file. Repositories in its second format list no other.
//
// The file is cut into chunks where a rolling hash of its last 64 bytes says so. The chunks' keyed BLAKE3 hashes are the leaves
// of a tree, whose nodes are grouped by their own hashes. See "Chunking" and "Hashing" in the Xet protocol specification.
package xet

import (
	"encoding/binary"
	"fmt"
	"hash"
	"math"
	"slices"
	"sync"

	"github.com/bits-and-blooms/bitset"
	"github.com/zeebo/blake3"
)

// Size is that of a hash in bytes.
const Size = 32

// The constants of the specification.
const (
	minChunk, maxChunk = 8 << 10, 128 << 10
	// window is how many bytes the rolling hash depends on. A chunk may end where that hash is under boundary.
	window   = 64
	boundary = 1 << 48

	minChildren, meanChildren, maxChildren = 3, 4, 9

	chunkKey = "\x66\x97\xf5\x77\x5b\x95\x50\xde\x31\x35\xcb\xac\xa5\x97\x18\x1c\x9d\xe4\x21\x10\x9b\xeb\x2b\x58\xb4\xd0\xb0\x4b\x93\xad\xf2\x29"
	nodeKey  = "\x01\x7e\xc5\xc7\xa5\x47\x29\x96\xfd\x94\x66\x66\xb4\x8a\x02\xe6\x5d\xdd\x53\x6f\x37\xc7\x6d\xd2\xf8\x63\x52\xe6\x4a\x53\x71\x3f"
)

// A batch of bytes is gathered, and then shared among some goroutines.
const (
	workers = 8
	share   = 1 << 20
	batch   = workers * share
)

// node is a chunk, or a group of nodes.
type node struct {
	hash [Size]byte
	size int64
}

type digest struct {
	early bool
	// pending begins at the start of a chunk.
	pending []byte
	// levels has, from the chunks upwards, the nodes that have no parent yet.
	levels [][]node
}

// New returns a hash whose sum, in hexadecimal, is the file's xetHash.
func New() hash.Hash { return &digest{} }

// NewEarly is New for a file that the hub's JavaScript library has uploaded. Contrary to the specification,
// that ends a chunk while its rolling hash is still starting, up to 64 bytes short of the least size.
func NewEarly() hash.Hash { return &digest{early: true} }

func (d *digest) Reset()       { *d = digest{early: d.early} }
func (*digest) Size() int      { return Size }
func (*digest) BlockSize() int { return window }

func (d *digest) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; {
		n := min(len(rest), batch-len(d.pending))
		if d.pending, rest = append(d.pending, rest[:n]...), rest[n:]; len(d.pending) == batch {
			chunks, tail := d.cut(d.pending)
			d.addChunks(chunks)
			d.pending = append(d.pending[:0], tail...)
		}
	}
	return len(p), nil
}

func (d *digest) Sum(b []byte) []byte {
	var last digest
	for _, level := range d.levels {
		last.levels = append(last.levels, slices.Clone(level))
	}
	chunks, tail := d.cut(d.pending)
	if len(tail) > 0 {
		chunks = append(chunks, tail)
	}
	if last.addChunks(chunks); len(last.levels) == 0 {
		return append(b, make([]byte, Size)...)
	}
	root := last.root()
	return append(b, spell(sumOf(keyed(string(make([]byte, Size))), root.hash[:]))...)
}

// cut returns the whole chunks of some bytes, and what follows them.
func (d *digest) cut(data []byte) (chunks [][]byte, tail []byte) {
	words := make([]uint64, (len(data)+63)/64)
	var scans sync.WaitGroup
	for from := 0; from < len(data); from += share {
		scans.Go(func() { scan(data[max(from-window, 0):from], data[from:min(from+share, len(data))], words[from/64:]) })
	}
	scans.Wait()
	for start, ends := 0, bitset.From(words); ; {
		end := start + maxChunk
		if last, found := ends.NextSet(uint(start + minChunk - 1)); found {
			end = min(end, int(last)+1)
		}
		if d.early {
			end = min(end, earlyEnd(data, start))
		}
		if end > len(data) {
			return chunks, data[start:]
		}
		chunks, start = append(chunks, data[start:end]), end
	}
}

// earlyEnd returns where the JavaScript library ends a chunk too soon, or else no limit.
func earlyEnd(data []byte, start int) int {
	var h uint64
	for i := start + minChunk - window - 1; i < min(start+minChunk, len(data)); i++ {
		if h = h<<1 + gear[data[i]]; h < boundary {
			return i + 1
		}
	}
	return math.MaxInt
}

// scan sets a bit for each byte of data at which a chunk may end.
func scan(before, data []byte, ends []uint64) {
	var h uint64
	for _, c := range before {
		h = h<<1 + gear[c]
	}
	for i, c := range data {
		if h = h<<1 + gear[c]; h < boundary {
			ends[i>>6] |= 1 << (i & 63)
		}
	}
}

func (d *digest) addChunks(chunks [][]byte) {
	leaves := make([]node, len(chunks))
	var hashing sync.WaitGroup
	for first := range min(workers, len(chunks)) {
		hashing.Go(func() {
			h := keyed(chunkKey)
			for i := first; i < len(chunks); i += workers {
				leaves[i] = node{sumOf(h, chunks[i]), int64(len(chunks[i]))}
			}
		})
	}
	hashing.Wait()
	for _, leaf := range leaves {
		d.add(0, leaf)
	}
}

func (d *digest) add(level int, n node) {
	if level == len(d.levels) {
		d.levels = append(d.levels, nil)
	}
	d.levels[level] = append(d.levels[level], n)
	count, ends := len(d.levels[level]), binary.LittleEndian.Uint64(n.hash[Size-8:])%meanChildren == 0
	if count == maxChildren || count >= minChildren && ends {
		d.join(level)
	}
}

// join gives the nodes of a level their parent.
func (d *digest) join(level int) {
	var text []byte
	var size int64
	for _, child := range d.levels[level] {
		text = fmt.Appendf(text, "%x : %d\n", spell(child.hash), child.size)
		size += child.size
	}
	d.levels[level] = nil
	d.add(level+1, node{sumOf(keyed(nodeKey), text), size})
}

// root ends the tree, which must have a node.
func (d *digest) root() node {
	for level := 0; ; level++ {
		switch nodes := d.levels[level]; {
		case level == len(d.levels)-1 && len(nodes) == 1:
			return nodes[0]
		case len(nodes) > 0:
			d.join(level)
		}
	}
}

func keyed(key string) *blake3.Hasher {
	h, _ := blake3.NewKeyed([]byte(key)) // Each key has the right length.
	return h
}

func sumOf(h *blake3.Hasher, data []byte) (sum [Size]byte) {
	h.Reset()
	_, _ = h.Write(data)
	h.Sum(sum[:0])
	return sum
}

// spell returns a hash in the order in which Xet prints it: as four little-endian numbers.
func spell(sum [Size]byte) []byte {
	for word := range slices.Chunk(sum[:], 8) {
		slices.Reverse(word)
	}
	return sum[:]
}

package manifest

import (
	"bytes"

	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
)

// Linker computes a piece's link: the state of the whole file's SHA-256 after the piece, given the state before it. On
// the way it notes the midstates, which are the states after each sixteenth of each chunk.
//
// The zero state stands for one that is not known. From it a Linker does no work, and its result is unknown too.
type Linker struct {
	layout    Layout
	state     sha256x.State
	written   int
	block     [sha256x.BlockSize]byte // It starts with the written bytes that state does not cover.
	midstates []byte
}

// NewLinker returns a linker for any piece of a file with that layout.
func NewLinker(layout Layout, start sha256x.State) *Linker {
	return &Linker{layout: layout, state: start}
}

func (l *Linker) known() bool { return l.state != sha256x.State{} }

// Write adds the next bytes of the piece. It never fails.
func (l *Linker) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0 && l.known(); {
		n := min(len(rest), l.toMidstate())
		if used := l.written % len(l.block); used == 0 && n >= len(l.block) {
			n -= n % len(l.block)
			l.state = sha256x.Advance(l.state, rest[:n])
		} else if n = copy(l.block[used:], rest); used+n == len(l.block) {
			l.state = sha256x.Advance(l.state, l.block[:])
		}
		l.count(n)
		rest = rest[n:]
	}
	return len(p), nil
}

// toMidstate returns the distance to the next midstate.
func (l *Linker) toMidstate() int { return l.layout.stride() - l.written%l.layout.stride() }

// count follows the hashing of n bytes, which went no further than the next midstate.
func (l *Linker) count(n int) {
	if l.written += n; l.written%l.layout.stride() == 0 {
		l.midstates = append(l.midstates, l.state[:]...)
	}
}

// End returns the state after the piece. For a file's last piece, that is the finished digest.
func (l *Linker) End(piece int) sha256x.State {
	if !l.known() || piece < l.layout.Pieces()-1 {
		return l.state
	}
	return sha256x.Finish(l.state, l.block[:l.written%len(l.block)], l.layout.Size)
}

// Midstates returns the midstates so far, one after the other. They are as true as the start is.
func (l *Linker) Midstates() []byte { return l.midstates }

// LinkedHasher computes a piece's hash and its link in one pass.
//
// A chain of SHA-256 is serial, but with the midstates that another machine found, the parts of a chunk can be hashed side
// by side. These hints need no trust: each part must end in the very state from which the next began. If one does not,
// the chunk is hashed again without them. So a wrong hint costs some time, and never changes a result.
type LinkedHasher struct {
	Linker
	tree  *PieceHasher
	hints []byte
}

// NewLinkedHasher returns a hasher for any piece of a file with that layout. The hints may be any bytes, or none.
func NewLinkedHasher(layout Layout, start sha256x.State, hints []byte) *LinkedHasher {
	return &LinkedHasher{Linker: *NewLinker(layout, start), tree: NewPieceHasher(layout), hints: hints}
}

// Write adds the next bytes of the piece. It never fails, and is fastest for whole chunks.
func (h *LinkedHasher) Write(p []byte) (int, error) {
	if !h.known() {
		return h.tree.Write(p)
	}
	for rest := p; len(rest) > 0; {
		n := h.addChunk(rest)
		if n == 0 {
			n = h.addSerially(rest[:min(len(rest), h.toMidstate())])
		}
		rest = rest[n:]
	}
	return len(p), nil
}

// addChunk hashes the chunk that p starts with, and returns its length. It returns zero if there is no whole chunk, or
// if its hints are missing or wrong.
func (h *LinkedHasher) addChunk(p []byte) int {
	length, hints := int(h.layout.ChunkLength()), h.hints[min(len(h.hints), len(h.midstates)):]
	if h.written%length != 0 || len(p) < length || len(hints) < sha256x.Lanes*sha256x.StateSize {
		return 0
	}
	states := [sha256x.Lanes]sha256x.State{h.state}
	for lane := range sha256x.Lanes - 1 {
		states[lane+1] = sha256x.State(hints[lane*sha256x.StateSize:])
	}
	before := len(h.tree.leaves)
	sha256x.AdvanceLanes(&states, h.tree.grow(length/BlockLength), p[:length])
	for lane := range states {
		if !bytes.HasPrefix(hints[lane*sha256x.StateSize:], states[lane][:]) {
			h.hints, h.tree.leaves = nil, h.tree.leaves[:before]
			return 0
		}
	}
	for _, h.state = range states {
		h.count(h.layout.stride())
	}
	return length
}

// addSerially hashes the whole leaves that p starts with, or else what it has of one leaf, and returns how much that was.
func (h *LinkedHasher) addSerially(p []byte) int {
	if h.tree.filled > 0 || len(p) < BlockLength {
		p = p[:min(len(p), BlockLength-h.tree.filled)]
		h.tree.add(p)
		n, _ := h.Linker.Write(p)
		return n
	}
	leaves := len(p) / BlockLength
	h.state = sha256x.AdvanceLeaves(h.state, h.tree.grow(leaves), p[:leaves*BlockLength])
	h.count(leaves * BlockLength)
	return leaves * BlockLength
}

// Sum returns the piece's hash, as PieceHasher.Sum does.
func (h *LinkedHasher) Sum() Hash { return h.tree.Sum() }

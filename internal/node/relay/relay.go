// Package relay lets a node pass a piece on while the piece is still arriving, which is known as cut-through.
//
// The sender puts the hashes of the piece's blocks, its leaves, ahead of the data. The leaves are checked against the piece's
// claim, and each block against its leaf, so no unchecked byte leaves the node. The store takes the piece as it takes any
// other, and holds it only once it is whole.
package relay

import (
	"errors"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// ErrEnded says that a piece is no longer arriving. If it arrived whole, the store has it.
var ErrEnded = errors.New("the piece is no longer arriving")

// Set has the pieces of one file that are being relayed. The zero value is empty. It is safe for concurrent use.
type Set struct {
	mu     sync.Mutex // guards what follows, and is taken after a Piece's
	pieces map[int]*Piece
}

// Piece is one piece on its way through the node. It is safe for concurrent use, and a nil Piece ignores Add and End.
type Piece struct {
	// Header is as the sender announced it, and must not be changed.
	Header *wire.Piece
	set    *Set
	layout manifest.Layout

	mu sync.Mutex // guards what follows
	// chunks have the first received bytes, of which the first checked match their leaves. Those never change.
	chunks            []chunk.Buffer
	received, checked int64
	ended             bool
	wakes             []func()
}

// Begin starts to relay a piece. It returns nil if the piece comes without the right leaves or without its start, or is
// being relayed already.
func (s *Set) Begin(header *wire.Piece) *Piece {
	layout := header.Key.Layout()
	if header.Offset > 0 || header.End > 0 || !manifest.LeavesMatch(layout, header.Index, header.Hash, header.Leaves) {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.pieces[header.Index] != nil {
		return nil
	}
	if s.pieces == nil {
		s.pieces = map[int]*Piece{}
	}
	p := &Piece{Header: header, set: s, layout: layout}
	s.pieces[header.Index] = p
	return p
}

// Find returns a piece that is being relayed, or nil.
func (s *Set) Find(piece int) *Piece {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.pieces[piece]
}

// Add takes the next bytes, which are within one chunk. A block that does not match its leaf ends the relay.
func (p *Piece) Add(data []byte) {
	if p != nil {
		p.change(func() bool { return p.add(data) })
	}
}

// End frees the piece's memory, and wakes those who wait for more of it.
func (p *Piece) End() {
	if p != nil {
		p.change(func() bool { return false })
	}
}

// change ends the relay unless a step returns true, and then wakes the readers.
func (p *Piece) change(step func() (goOn bool)) {
	p.mu.Lock()
	if !p.ended && !step() {
		for _, c := range p.chunks {
			c.Release()
		}
		p.ended, p.chunks = true, nil
		p.set.mu.Lock()
		delete(p.set.pieces, p.Header.Index)
		p.set.mu.Unlock()
	}
	wakes := p.wakes
	p.wakes = nil
	p.mu.Unlock()
	for _, wake := range wakes {
		wake()
	}
}

func (p *Piece) add(data []byte) (matches bool) {
	chunkLength, length := p.layout.ChunkLength(), p.layout.Length(p.Header.Index)
	start := p.received / chunkLength * chunkLength
	if p.received == start {
		p.chunks = append(p.chunks, chunk.Get(int(chunkLength)))
	}
	current := p.chunks[len(p.chunks)-1].Bytes
	p.received += int64(copy(current[p.received-start:], data))
	end := p.received
	if end < length {
		end -= end % manifest.BlockLength
	}
	leaves := manifest.AppendLeaves(nil, current[p.checked-start:end-start])
	if !slices.Equal(leaves, p.Header.Leaves[p.checked/manifest.BlockLength:][:len(leaves)]) {
		return false
	}
	p.checked = end
	return true
}

// Ready returns up to where in the piece ReadChunk will answer at once. If that is not beyond sent, wake is called when it may be.
func (p *Piece) Ready(sent int64, wake func()) int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.ended {
		return p.layout.Length(p.Header.Index)
	}
	if p.checked <= sent {
		p.wakes = append(p.wakes, wake)
	}
	return p.checked
}

// ReadChunk returns some bytes that are ready, from an offset in the file. They are within one chunk, and the caller releases them.
func (p *Piece) ReadChunk(offset, length int64) (chunk.Buffer, error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	offset -= p.layout.Offset(p.Header.Index)
	if p.ended || offset+length > p.checked {
		return chunk.Buffer{}, ErrEnded
	}
	c, from := p.chunks[offset/p.layout.ChunkLength()], offset%p.layout.ChunkLength()
	c.Retain()
	return c.Slice(int(from), int(from+length)), nil
}

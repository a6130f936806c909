package transfer

import (
	"errors"
	"sync"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/relay"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// errMixed reports a wrong piece whose parts came from several peers, so that none of them can be blamed.
var errMixed = errors.New("a piece from several peers did not match its claim")

// maxAssemblies bounds the pieces of a file that can be resumed, since each may keep most of a chunk in memory.
const maxAssemblies = 64

// assemblies are the partly received pieces of one file. An assembly outlives the transfer that began it, so that
// another peer can send the rest. It is safe for concurrent use.
type assemblies struct {
	// relays are those that are passed on meanwhile.
	relays relay.Set

	mu     sync.Mutex // guards what follows, and is never held during I/O
	pieces map[int]*assembly
	// suspect are the pieces that failed with errMixed. They are never resumed again, so each later copy comes from a
	// single peer, who can be blamed if it is wrong.
	suspect map[int]bool
}

// assembly is one piece on its way into the store.
type assembly struct {
	set     *assemblies
	piece   int
	length  int64
	hash    manifest.Hash
	written atomic.Int64

	mu     sync.Mutex // guards what follows
	writer *storage.Writer
	first  *sink
	mixed  bool // more than one transfer has written to it
	err    error
}

// begun returns the offset from which a piece can be resumed.
func (as *assemblies) begun(piece int) int64 {
	as.mu.Lock()
	defer as.mu.Unlock()
	if a := as.pieces[piece]; a != nil && !as.suspect[piece] {
		// A piece that is whole is about to be committed, and has no offset left to ask from.
		return min(a.written.Load(), a.length-1) / manifest.BlockLength * manifest.BlockLength
	}
	return 0
}

// join returns the assembly for a piece that a peer has announced.
func (as *assemblies) join(file *storage.File, piece *wire.Piece) (*assembly, error) {
	as.mu.Lock()
	defer as.mu.Unlock()
	a := as.pieces[piece.Index]
	if a != nil && a.hash == piece.Hash && a.written.Load() >= piece.Offset && !as.suspect[piece.Index] {
		return a, nil
	}
	delete(as.pieces, piece.Index)
	if piece.Offset > 0 {
		return nil, storage.ErrSuperseded
	}
	a = &assembly{set: as, piece: piece.Index, length: piece.Key.Layout().Length(piece.Index), hash: piece.Hash}
	a.writer = file.Write(piece.Index, &storage.Claim{Hash: piece.Hash, Start: piece.Start})
	a.writer.Hints = piece.Midstates
	if as.pieces == nil {
		as.pieces = map[int]*assembly{}
		as.suspect = map[int]bool{}
	}
	for other := range as.pieces {
		if len(as.pieces) < maxAssemblies {
			break
		}
		delete(as.pieces, other) // A transfer that has joined it goes on.
	}
	as.pieces[piece.Index] = a
	return a, nil
}

// write stores the part of a chunk that no other peer has sent yet.
func (a *assembly) write(from *sink, data chunk.Buffer, offset int64) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	known := a.written.Load() - offset
	if a.err != nil || known >= int64(len(data.Bytes)) {
		return a.err
	}
	if a.first == nil {
		a.first = from
	}
	a.mixed = a.mixed || from != a.first
	if err := a.writer.WriteChunk(data.Slice(int(known), len(data.Bytes))); err != nil {
		a.end(err)
		return err
	}
	a.written.Store(offset + int64(len(data.Bytes)))
	return nil
}

// commit verifies the piece, and adds it to the file.
func (a *assembly) commit() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.err != nil {
		return a.err
	}
	_, err := a.writer.Commit()
	if errors.Is(err, storage.ErrClaim) && a.mixed {
		err = errMixed
	}
	a.end(err)
	return err
}

// writtenOnlyBy reports whether all of the piece's bytes came from one transfer.
func (a *assembly) writtenOnlyBy(from *sink) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.first == from && !a.mixed
}

// end takes the assembly out of its set. The caller holds mu.
func (a *assembly) end(why error) {
	a.err = storage.ErrSuperseded
	a.set.mu.Lock()
	defer a.set.mu.Unlock()
	if a.set.pieces[a.piece] == a {
		delete(a.set.pieces, a.piece)
	}
	if errors.Is(why, errMixed) {
		a.set.suspect[a.piece] = true
	}
}

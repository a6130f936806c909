package storage

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Writer receives one piece, in order. After any error it is finished.
type Writer struct {
	// Hints may be set, before the first write, to the midstates that the piece's sender gave.
	Hints []byte

	file        *File
	piece       int
	claim       *Claim
	pieceHasher *pieceHasher // nil until the first write
	written     int64        // what has been hashed: whole spans, or the whole piece
	partial     chunk.Buffer // what has come since
	direct      bool         // its chunks go past the page cache
	// withholding is set if the piece was put aside. Its chunks are then withheld, since they must not replace the old
	// bytes before they have been verified.
	withholding bool
	withheld    []byte
	err         error
}

// Write returns a writer for a piece that must match claim. A nil claim means that the bytes come from the origin, and
// the claim is then computed from them.
//
// A piece may have several writers. Each takes it over with its first chunk,
// and the one before gets ErrSuperseded.
func (f *File) Write(piece int, claim *Claim) *Writer {
	w := &Writer{file: f, piece: piece}
	if claim != nil {
		w.claim = new(*claim)
	}
	if piece < 0 || piece >= f.layout.Pieces() {
		w.err = fmt.Errorf("%w: there is no piece %d", ErrClaim, piece)
	}
	return w
}

// Write takes the next bytes of the piece, and copies them.
func (w *Writer) Write(p []byte) (int, error) {
	if err := w.admit(len(p)); err != nil {
		return 0, err
	}
	for rest := p; len(rest) > 0; {
		length := w.nextLength()
		if w.partial.Bytes == nil {
			w.partial = chunk.Get(length).Slice(0, 0)
		}
		n := min(len(rest), length-len(w.partial.Bytes))
		w.partial.Bytes, rest = append(w.partial.Bytes, rest[:n]...), rest[n:]
		if len(w.partial.Bytes) < length {
			break
		}
		if err := w.add(w.partial); err != nil {
			return 0, err
		}
		w.dropPartial()
	}
	return len(p), nil
}

// WriteChunk is Write, but does not copy whole spans or the end of the piece. Hints help only with whole chunks; see
// manifest.Layout.ChunkLength.
func (w *Writer) WriteChunk(b chunk.Buffer) error {
	if w.err != nil || w.partial.Bytes != nil || len(b.Bytes) == 0 || !w.takesAtOnce(len(b.Bytes)) {
		_, err := w.Write(b.Bytes)
		return err
	}
	if err := w.admit(len(b.Bytes)); err != nil {
		return err
	}
	return w.add(b)
}

// takesAtOnce reports whether nothing is gained by gathering so many bytes into a whole chunk.
func (w *Writer) takesAtOnce(length int) bool {
	return length == w.nextLength() || w.Hints == nil && length%spanLength == 0
}

// nextLength returns what is left of the chunk that is being received.
func (w *Writer) nextLength() int {
	layout := w.file.layout
	return int(min(layout.ChunkLength()-w.written%layout.ChunkLength(), layout.Length(w.piece)-w.written))
}

func (w *Writer) dropPartial() {
	w.partial.Release()
	w.partial = chunk.Buffer{}
}

// admit fails unless the writer may take so many more bytes.
func (w *Writer) admit(length int) error {
	if w.err != nil || length == 0 {
		return w.err
	}
	if w.written+int64(len(w.partial.Bytes)+length) > w.file.layout.Length(w.piece) {
		return w.finish(fmt.Errorf("%w: piece %d is too long", ErrClaim, w.piece))
	}
	// A repair that is under way decides what is held, and whether the file takes pieces.
	w.file.writing.RLock()
	defer w.file.writing.RUnlock()
	if err := w.own(); err != nil {
		return w.finish(err)
	}
	return nil
}

// add stores and hashes the next chunk.
func (w *Writer) add(b chunk.Buffer) error {
	if err := w.put(b.Bytes); err != nil {
		return w.finish(err)
	}
	w.written += int64(len(b.Bytes))
	w.pieceHasher.add(b.Bytes)
	return nil
}

// lockPiece makes checking a piece's owner and writing to it one step.
func (f *File) lockPiece(piece int) {
	f.writing.RLock()
	f.pieceLocks[piece].Lock()
}

func (f *File) unlockPiece(piece int) {
	f.pieceLocks[piece].Unlock()
	f.writing.RUnlock()
}

// put writes a chunk if w owns the piece.
func (w *Writer) put(chunk []byte) error {
	f := w.file
	f.lockPiece(w.piece)
	defer f.unlockPiece(w.piece)
	if err := w.own(); err != nil {
		return err
	}
	if w.withholding {
		w.withheld = append(w.withheld, chunk...)
		return nil
	}
	return w.writeAt(chunk, f.layout.Offset(w.piece)+w.written)
}

// writeAt writes to the data. The caller has locked the piece.
func (w *Writer) writeAt(p []byte, offset int64) error {
	if w.file.huge.Prepare(offset) {
		w.file.countUnwritten()
	}
	mapped := w.file.huge.Write(p, offset)
	if w.file.manyWriters.Store(mapped || w.direct); mapped {
		return nil
	}
	_, err := w.destination().WriteAt(p, offset)
	return vfs.Problem(err)
}

// TakesManyWriters reports whether pieces can be written at the same moment: through a mapping, or past the page cache. It never
// waits for the disk.
func (f *File) TakesManyWriters() bool { return f.manyWriters.Load() }

// own takes the piece over on the first call, and later checks that w still has
// it. A writer never regains a piece, so an owner's bytes on disk are exactly the bytes that it hashed: a write of the
// owner before that is still under way has the piece's lock, and so ends before the first of the new owner.
func (w *Writer) own() error {
	f := w.file
	if err := f.Err(); err != nil {
		return err
	}
	secret := f.annex().secret
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case w.pieceHasher != nil && f.owners[w.piece] != w:
		return ErrSuperseded
	case f.table.has(w.piece):
		return ErrHeld
	case f.frozen || f.readOnly:
		return classify(ErrShut)
	case w.pieceHasher == nil:
		if w.withholding = f.aside[w.piece] != nil; w.withholding {
			w.withheld = make([]byte, 0, f.layout.Length(w.piece))
		}
		hint := unknown
		if w.claim != nil {
			hint = w.claim.Start
		}
		f.owners[w.piece], w.direct = w, f.direct && !f.beingRead()
		w.pieceHasher = newPieceHasher(f.layout, w.piece, f.table.start(w.piece, hint), w.Hints, secret)
	}
	return nil
}

// Commit verifies the piece, records its claim and holds it. It does not sync:
// recovery hashes the data again, so the two may reach the disk in any order.
func (w *Writer) Commit() (Claim, error) {
	f := w.file
	if w.err != nil {
		return Claim{}, w.err
	}
	if w.written < f.layout.Length(w.piece) {
		return Claim{}, w.finish(fmt.Errorf("%w: piece %d is too short", ErrClaim, w.piece))
	}
	found := w.pieceHasher.proof()
	if w.claim != nil && w.claim.Hash != found.Hash {
		return Claim{}, w.finish(ErrClaim)
	}
	f.lockPiece(w.piece)
	defer f.unlockPiece(w.piece)
	err := w.own()
	if err == nil && w.withholding {
		err = w.writeAt(w.withheld, f.layout.Offset(w.piece))
	}
	if err == nil {
		err = vfs.Problem(f.ledger.putClaim(w.piece, found.Claim))
	}
	if err != nil {
		return Claim{}, w.finish(err)
	}
	f.annex().put(w.piece, found.Hash, w.pieceHasher.tags, w.pieceHasher.midstates())
	f.hold(w.piece, found) // A cache frees a piece that is neither owned nor held, so this comes first.
	_ = w.finish(ErrHeld)
	if f.store != nil { // A cache has none.
		f.countUnwritten()
	}
	signal(f.dirty)
	return found.Claim, nil
}

// countUnwritten tells the store how much more room the file will take. The caller has locked a piece.
func (f *File) countUnwritten() {
	held, _ := f.progress()
	taken := max(held, f.allocated)
	if f.huge != nil {
		info, _ := f.data.Stat() // Without it, too much is set aside.
		taken = max(taken, info.Allocated)
	}
	f.store.setUnwritten(f.key, max(f.layout.Size-taken, 0))
}

// copyPiece writes a piece from another copy of the file. It is no error if another writer gets there first.
func (f *File) copyPiece(ctx context.Context, from io.ReaderAt, piece int, claim Claim) error {
	w := f.Write(piece, &claim)
	defer w.Abort()
	err := streamPiece(ctx, w, from, f.layout, piece)
	if err == nil {
		_, err = w.Commit()
	}
	if errors.Is(err, ErrHeld) || errors.Is(err, ErrSuperseded) {
		return nil
	}
	return err
}

// Abort gives the piece up. After Commit it does nothing.
func (w *Writer) Abort() {
	if w.err == nil {
		_ = w.finish(context.Canceled)
	}
}

func (w *Writer) finish(err error) error {
	f := w.file
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.owners[w.piece] == w {
		delete(f.owners, w.piece)
	}
	w.dropPartial()
	w.err, w.pieceHasher, w.withheld = err, nil, nil
	return err
}

// hold enters a proof in the table. The caller holds writing, or has locked the piece.
func (f *File) hold(piece int, p proof) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.table.set(piece, p)
	delete(f.aside, piece)
	delete(f.owners, piece)
	f.announce()
}

// announce tells whoever waits on the table that it has changed. The caller
// holds mu.
func (f *File) announce() {
	if _, done := f.table.sum(); done {
		signal(f.chained)
	} else if f.table.has(f.table.frontier) {
		signal(f.stalled)
	}
}

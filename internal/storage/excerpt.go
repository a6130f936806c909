package storage

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Excerpt is a file's data with the hashes of its pieces. Its methods check every byte that they read, since a file that
// was verified a minute ago may have been damaged or edited since. One that comes from the store checks by tags where it
// can, and any other by hashing.
type Excerpt struct {
	// Data may be replaced by anything that should have the same bytes, such as a copy.
	Data   io.ReaderAt
	Layout manifest.Layout
	Layer  []manifest.Hash
	// Readers, if set, bounds the reads of all the excerpts that have it; see NewReaders.
	Readers *Readers

	annex annex
	// starts has the Start of each piece, for checkPiece. With them, a piece that has to be hashed gains its midstates.
	starts []sha256x.State
	opened []vfs.File
}

// BadPieceError reports a piece that cannot be read, or does not match its hash.
type BadPieceError struct {
	Piece int
	// Err is ErrChanged if the bytes differ, and else the error that reading them gave.
	Err error
}

func (e *BadPieceError) Error() string { return fmt.Sprintf("piece %d: %v", e.Piece, e.Err) }

func (e *BadPieceError) Unwrap() error { return e.Err }

// Excerpt opens a sealed file, whether or not the store has it open. It fails with ErrChanged if the file is gone, or is
// no longer sealed. The caller must close the result.
func (s *Store) Excerpt(key source.Key) (Excerpt, error) {
	record, _ := s.Record(key)
	data, err := s.fs.Open(s.path(key, sealedSuffix), vfs.Read)
	if errors.Is(err, fs.ErrNotExist) {
		return Excerpt{}, ErrChanged
	} else if err != nil {
		return Excerpt{}, vfs.Problem(err)
	}
	e := Excerpt{Data: data, Layout: key.Layout(), Layer: s.Layer(key, record.Root), opened: []vfs.File{data}}
	if e.Layer == nil || e.Layout.Pieces() > 1 {
		err = s.addLedger(&e, key)
	}
	if record.Sealed && len(e.Layer) == e.Layout.Pieces() && manifest.Root(e.Layout, e.Layer) == record.Root {
		return e, nil
	}
	if e.Close(); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Excerpt{}, vfs.Problem(err)
	}
	return Excerpt{}, ErrChanged
}

// Recognises reports whether a file starts with the content of a sealed key, and that has the given root. It reads every byte, and
// checks by tags where it can. False is no verdict, since the store may lack the key. Readers is as in [Excerpt].
func (s *Store) Recognises(ctx context.Context, key source.Key, root manifest.Hash, file io.ReaderAt, readers *Readers) bool {
	e, err := s.Excerpt(key)
	if err != nil {
		return false
	}
	defer e.Close()
	e.Data, e.Readers = file, readers
	return manifest.Root(e.Layout, e.Layer) == root && e.Check(ctx) == nil
}

// addLedger gives an excerpt its tags and, unless it has them, its hashes.
func (s *Store) addLedger(e *Excerpt, key source.Key) error {
	file, err := s.openLedger(key, vfs.Read)
	if err != nil {
		return err
	}
	e.opened, e.annex = append(e.opened, file), s.annexOf(file, e.Layout)
	if e.Layer != nil {
		return nil
	}
	claims, _, err := ledger{file}.readClaims(e.Layout.Pieces())
	e.Layer, _ = splitClaims(claims)
	return err
}

// Vouches reports whether this store has ever found that the content of a record's root has the digest of its key.
func (e Excerpt) Vouches(r Record) bool {
	return e.annex.vouches(r.Key, header{sum: r.SHA256, root: r.Root})
}

// Close closes what [Store.Excerpt] opened.
func (e Excerpt) Close() {
	for _, file := range e.opened {
		_ = file.Close() // It was only read.
	}
}

// excerpt returns an excerpt of the held pieces, as data has them.
func (f *File) excerpt(data io.ReaderAt) Excerpt {
	f.mu.Lock()
	claims := f.table.claims()
	f.mu.Unlock()
	return f.excerptOf(data, claims)
}

func (f *File) excerptOf(data io.ReaderAt, claims []Claim) Excerpt {
	e := Excerpt{Data: watched{f, data}, Layout: f.layout, annex: f.annex()}
	e.Layer, e.starts = splitClaims(claims)
	return e
}

func splitClaims(claims []Claim) (layer []manifest.Hash, starts []sha256x.State) {
	layer, starts = make([]manifest.Hash, len(claims)), make([]sha256x.State, len(claims))
	for piece, claim := range claims {
		layer[piece], starts[piece] = claim.Hash, claim.Start
	}
	return layer, starts
}

// Check reads all the data, on all cores. Its error is a *BadPieceError or comes from ctx.
func (e Excerpt) Check(ctx context.Context) error {
	return eachStripe(ctx, e.Layout, cmp.Or(e.Readers, NewReaders()), func(s stripe) error {
		for piece := s.first; piece < s.end; piece++ {
			if err := e.checkClaim(ctx, piece, Claim{Hash: e.Layer[piece]}); errors.Is(err, ErrChanged) || unreadable(err) {
				return &BadPieceError{piece, err}
			} else if err != nil {
				return err
			}
		}
		return nil
	})
}

// checkPiece is a pieceTest that uses tags where it can. A piece with no hash passes.
func (e Excerpt) checkPiece(ctx context.Context, piece int) error {
	if e.Layer[piece].IsZero() {
		return nil
	}
	return e.checkClaim(ctx, piece, Claim{e.Layer[piece], e.starts[piece]})
}

// Sound reads a held piece, and reports whether it still matches its claim.
func (f *File) Sound(piece int) bool {
	claim, held := f.Claim(piece)
	return held && Excerpt{Data: f, Layout: f.layout, annex: f.annex()}.checkClaim(f.ctx, piece, claim) == nil
}

// hashPiece is checkPiece without the use of tags.
func (e Excerpt) hashPiece(ctx context.Context, piece int) error {
	if e.Layer[piece].IsZero() {
		return nil
	}
	_, err := e.prove(ctx, piece, Claim{Hash: e.Layer[piece]})
	return err
}

// checkClaim fails unless a piece matches its tags, or else its hash.
func (e Excerpt) checkClaim(ctx context.Context, piece int, claim Claim) error {
	if tags := e.annex.tags(piece, claim.Hash); tags != nil {
		err := e.eachSpan(ctx, piece, spanLength, func(span []byte, offset int64) error {
			if !e.annex.secret.fits(tags, span, offset, e.Layout) {
				return ErrChanged
			}
			return nil
		})
		if !errors.Is(err, ErrChanged) {
			return err
		}
	}
	if e.annex.file == nil { // There is no place for midstates.
		claim.Start = unknown
	}
	_, err := e.prove(ctx, piece, claim)
	return err
}

// eachSpan passes a piece to use, unchecked. It fails with ErrChanged if the data ends too soon.
func (e Excerpt) eachSpan(ctx context.Context, piece int, step int64, use spanFunc) error {
	err := eachSpan(ctx, e.Data, e.Layout.Offset(piece), e.Layout.Length(piece), step, use)
	if errors.Is(err, io.EOF) {
		return ErrChanged
	}
	return err
}

// prove hashes a piece, and fails with ErrChanged unless it matches the claim. It then brings
// the annex up to date.
func (e Excerpt) prove(ctx context.Context, piece int, claim Claim) (*pieceHasher, error) {
	hints := e.annex.midstates(piece)
	p := newPieceHasher(e.Layout, piece, claim.Start, hints, e.annex.secret)
	err := e.eachSpan(ctx, piece, e.Layout.ChunkLength(), func(span []byte, _ int64) error {
		p.add(span)
		return nil
	})
	if err != nil {
		return nil, err
	}
	if p.proof().Hash != claim.Hash {
		return nil, ErrChanged
	}
	if !bytes.Equal(e.annex.tags(piece, claim.Hash), p.tags) || !bytes.HasPrefix(hints, p.midstates()) {
		e.annex.put(piece, claim.Hash, p.tags, p.midstates())
	}
	return p, nil
}

// Copy writes the bytes from start up to end, and returns how many it wrote. Layer need cover only those. A byte that has
// been sent cannot be taken back, so none is written before it is known to be right. The error is a *BadPieceError or
// comes from w.
func (e Excerpt) Copy(w io.Writer, start, end int64) (int64, error) {
	buffer := chunk.Get(int(min(spanLength, e.Layout.Size)))
	defer buffer.Release()
	r := spanReader{Excerpt: e, piece: -1}
	next := start
	for next < end {
		offset := next - next%spanLength
		span := buffer.Bytes[:min(spanLength, e.Layout.Size-offset)]
		if err := r.read(span, offset); err != nil {
			return next - start, &BadPieceError{r.piece, err}
		}
		n, err := w.Write(span[next-offset : min(int64(len(span)), end-offset)])
		if next += int64(n); err != nil {
			return next - start, err
		}
	}
	return next - start, nil
}

// spanReader checks one span at a time, so that a slow client does not tie up the memory of a whole piece.
type spanReader struct {
	Excerpt
	piece int
	tags  []byte // of that piece, or nil
}

func (r *spanReader) read(span []byte, offset int64) error {
	if piece := int(offset / r.Layout.PieceLength); piece != r.piece {
		r.piece, r.tags = piece, r.annex.tags(piece, r.Layer[piece])
	}
	if n, err := r.Data.ReadAt(span, offset); n < len(span) && errors.Is(err, io.EOF) {
		return ErrChanged
	} else if n < len(span) {
		return err
	}
	if r.annex.secret.fits(r.tags, span, offset, r.Layout) {
		return nil
	}
	if r.Layout.Length(r.piece) <= spanLength && manifest.HashPiece(r.Layout, span) == r.Layer[r.piece] {
		return nil
	}
	// Hashing the whole piece gives tags that are right.
	if r.annex.secret == nil {
		r.annex.secret = randomSecret().secret()
	}
	p, err := r.prove(context.Background(), r.piece, Claim{Hash: r.Layer[r.piece]})
	if err != nil {
		return err
	}
	if r.tags = p.tags; !r.annex.secret.fits(r.tags, span, offset, r.Layout) {
		return ErrChanged
	}
	return nil
}

// checked reads an excerpt, and fails instead of giving a wrong byte.
type checked struct{ Excerpt }

func (c checked) ReadAt(p []byte, offset int64) (int, error) {
	n, err := c.Copy(bytes.NewBuffer(p[:0]), offset, min(offset+int64(len(p)), c.Layout.Size))
	if err == nil && int(n) < len(p) {
		err = io.EOF
	}
	return int(n), err
}

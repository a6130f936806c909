package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
)

// chunkSize is how much is read at a time. It divides every piece length.
const chunkSize = manifest.MinPieceLength

var chunks = sync.Pool{New: func() any { return new([chunkSize]byte) }}

// readError is a failure of the source of a stream, as opposed to its destination.
type readError struct {
	offset int64
	err    error
}

func (e *readError) Error() string { return fmt.Sprintf("reading at byte %d: %v", e.offset, e.err) }

func (e *readError) Unwrap() error { return e.err }

// unreadable reports whether a read failed in a way that says nothing about the bytes. The end of a file does say
// something: that they are not there.
func unreadable(err error) bool {
	_, reading := errors.AsType[*readError](err)
	return reading && !errors.Is(err, io.EOF)
}

// stream writes length bytes of src, from offset on, to dst.
func stream(ctx context.Context, dst io.Writer, src io.ReaderAt, offset, length int64) error {
	buffer := chunks.Get().(*[chunkSize]byte)
	defer chunks.Put(buffer)
	for end := offset + length; offset < end; offset += chunkSize {
		if err := ctx.Err(); err != nil {
			return err
		}
		chunk := buffer[:min(chunkSize, end-offset)]
		if n, err := src.ReadAt(chunk, offset); n < len(chunk) {
			return &readError{offset, err}
		}
		if _, err := dst.Write(chunk); err != nil {
			return err
		}
	}
	return nil
}

func streamPiece(ctx context.Context, dst io.Writer, src io.ReaderAt, layout manifest.Layout, piece int) error {
	return stream(ctx, dst, src, layout.Offset(piece), layout.Length(piece))
}

// linker computes a piece's link: the state of the whole file's SHA-256 after the piece, given the state before it. It
// takes chunks of any size. If the starting state is unknown it does no work, and the result is unknown too.
type linker struct {
	state sha256x.State
	block [sha256x.BlockSize]byte
	used  int // of block
}

func (l *linker) Write(p []byte) (int, error) {
	total := len(p)
	if l.state == unknown {
		return total, nil
	}
	if l.used > 0 {
		n := copy(l.block[l.used:], p)
		if l.used += n; l.used < len(l.block) {
			return total, nil
		}
		l.state, p = sha256x.Advance(l.state, l.block[:]), p[n:]
	}
	whole := len(p) - len(p)%sha256x.BlockSize
	l.state = sha256x.Advance(l.state, p[:whole])
	l.used = copy(l.block[:], p[whole:])
	return total, nil
}

func (l *linker) end(layout manifest.Layout, piece int) sha256x.State {
	if l.state == unknown || piece < layout.Pieces()-1 {
		return l.state
	}
	return sha256x.Finish(l.state, l.block[:l.used], layout.Size)
}

// pieceHasher computes a piece's hash and its link in one pass.
type pieceHasher struct {
	start  sha256x.State
	tree   *manifest.PieceHasher
	linker linker
}

func newPieceHasher(layout manifest.Layout, start sha256x.State) *pieceHasher {
	return &pieceHasher{start, manifest.NewPieceHasher(layout), linker{state: start}}
}

func (p *pieceHasher) Write(chunk []byte) (int, error) {
	if l := &p.linker; l.state != unknown && l.used == 0 && len(chunk)%sha256x.BlockSize == 0 {
		l.state = p.tree.Advance(l.state, chunk)
		return len(chunk), nil
	}
	_, _ = p.tree.Write(chunk)
	return p.linker.Write(chunk)
}

func (p *pieceHasher) proof(layout manifest.Layout, piece int) proof {
	return proof{Claim{p.tree.Sum(), p.start}, p.linker.end(layout, piece)}
}

// eachPiece calls do for every piece, on all cores, until one call fails.
func eachPiece(ctx context.Context, layout manifest.Layout, do func(piece int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU())
	for piece := 0; piece < layout.Pieces() && running.Err() == nil; piece++ {
		group.Go(func() error { return do(piece) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// faults are the claimed pieces that could not be proven, each with the reason: ErrChanged if its bytes differ, or else
// the error that reading it gave.
type faults map[int]error

// provePiece hashes a piece of data. It fails with ErrChanged if that does not match the claim.
func provePiece(ctx context.Context, data io.ReaderAt, layout manifest.Layout, piece int, claim Claim) (proof, error) {
	p := newPieceHasher(layout, claim.Start)
	if err := streamPiece(ctx, p, data, layout, piece); errors.Is(err, io.EOF) {
		return proof{}, ErrChanged
	} else if err != nil {
		return proof{}, err
	}
	if found := p.proof(layout, piece); found.Hash == claim.Hash {
		return found, nil
	}
	return proof{}, ErrChanged
}

// prove hashes every claimed piece of data, and returns a table of those that match. It fails only if ctx ends.
func prove(ctx context.Context, data io.ReaderAt, layout manifest.Layout, claims []Claim) (*table, faults, error) {
	t, failed := newTable(layout), faults{}
	var mu sync.Mutex
	err := eachPiece(ctx, layout, func(piece int) error {
		if claims[piece].Hash.IsZero() {
			return nil
		}
		found, err := provePiece(ctx, data, layout, piece, claims[piece])
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			failed[piece] = err
		} else {
			t.set(piece, found)
		}
		return nil
	})
	return t, failed, err
}

// survey hashes data that has no claims, and returns a complete table. One goroutine computes the whole-file hash while
// another computes the piece hashes. The first cannot be split and is never the faster, so more goroutines would gain
// nothing.
func survey(ctx context.Context, data io.ReaderAt, layout manifest.Layout) (*table, error) {
	t, layer := newTable(layout), make([]manifest.Hash, layout.Pieces())
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for piece := range layer {
			l := linker{state: t.state}
			if err := streamPiece(ctx, &l, data, layout, piece); err != nil {
				return err
			}
			t.set(piece, proof{Claim{Start: t.state}, l.end(layout, piece)})
		}
		return nil
	})
	group.Go(func() error {
		for piece := range layer {
			tree := manifest.NewPieceHasher(layout)
			if err := streamPiece(ctx, tree, data, layout, piece); err != nil {
				return err
			}
			layer[piece] = tree.Sum()
		}
		return nil
	})
	err := group.Wait()
	for piece, hash := range layer {
		t.proofs[piece].Hash = hash
	}
	return t, err
}

// gitKey returns the key of some kind that git's object name gives to data.
func gitKey(ctx context.Context, kind source.Kind, data io.ReaderAt, size int64) (source.Key, error) {
	key := source.Key{Kind: kind, Size: size}
	h := key.Hash()
	err := stream(ctx, h, data, 0, size)
	copy(key.Digest[:], h.Sum(nil))
	return key, err
}

// checkDigest returns ErrDigest unless data, whose SHA-256 is sum, matches key. A URL key has no digest, so any data
// matches it.
func checkDigest(ctx context.Context, key source.Key, data io.ReaderAt, sum manifest.Hash) (err error) {
	found := key
	switch key.Kind {
	case source.SHA256:
		found.Digest = sum
	case source.GitBlob, source.GitBlob256:
		found, err = gitKey(ctx, key.Kind, data, key.Size)
	case source.Checked:
		checker := key.Checksum().Checker()
		if err = stream(ctx, checker, data, 0, key.Size); err == nil && !checker.Matches() {
			return ErrDigest
		}
	case source.URL:
	}
	if err == nil && found != key {
		return ErrDigest
	}
	return err
}

// comparer is a writer that fails unless the bytes written to it are the next ones in other.
type comparer struct{ other io.Reader }

func (c comparer) Write(p []byte) (int, error) {
	buffer := chunks.Get().(*[chunkSize]byte)
	defer chunks.Put(buffer)
	if _, err := io.ReadFull(c.other, buffer[:len(p)]); err != nil || !bytes.Equal(p, buffer[:len(p)]) {
		return 0, ErrDigest
	}
	return len(p), nil
}

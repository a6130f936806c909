package storage

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/source/xet"
)

// spanLength is how much is read at a time, and how much one tag covers. It divides every piece length.
const spanLength = manifest.MinPieceLength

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

// spanFunc takes some bytes of a file, which it must not keep.
type spanFunc func(span []byte, offset int64) error

func ignore([]byte, int64) error { return nil }

// eachSpan passes length bytes of src, from offset on, to use, step bytes at a time.
func eachSpan(ctx context.Context, src io.ReaderAt, offset, length, step int64, use spanFunc) error {
	buffer := chunk.Get(int(min(step, length)))
	defer buffer.Release()
	for end := offset + length; offset < end; offset += step {
		if err := ctx.Err(); err != nil {
			return err
		}
		span := buffer.Bytes[:min(step, end-offset)]
		if n, err := src.ReadAt(span, offset); n < len(span) {
			return &readError{offset, err}
		}
		noteProgress(ctx)
		if err := use(span, offset); err != nil {
			return err
		}
	}
	return nil
}

// stream writes length bytes of src, from offset on, to dst.
func stream(ctx context.Context, dst io.Writer, src io.ReaderAt, offset, length int64) error {
	return eachSpan(ctx, src, offset, length, spanLength, func(span []byte, _ int64) error {
		_, err := dst.Write(span)
		return err
	})
}

func streamPiece(ctx context.Context, dst io.Writer, src io.ReaderAt, layout manifest.Layout, piece int) error {
	return stream(ctx, dst, src, layout.Offset(piece), layout.Length(piece))
}

// pieceHasher computes a piece's hash, its link and its tags from the same buffers.
type pieceHasher struct {
	piece  int
	offset int64 // in the file, of the next byte
	start  sha256x.State
	hasher *manifest.LinkedHasher
	secret *secret
	tags   []byte // unmasked
}

func newPieceHasher(layout manifest.Layout, piece int, start sha256x.State, hints []byte, secret *secret) *pieceHasher {
	return &pieceHasher{
		piece: piece, offset: layout.Offset(piece), start: start, secret: secret,
		hasher: manifest.NewLinkedHasher(layout, start, hints),
	}
}

// add takes the next whole spans.
func (p *pieceHasher) add(spans []byte) {
	_, _ = p.hasher.Write(spans)
	p.tags = p.secret.appendTags(p.tags, spans, p.offset)
	p.offset += int64(len(spans))
}

func (p *pieceHasher) proof() proof {
	return proof{Claim{p.hasher.Sum(), p.start}, p.hasher.End(p.piece)}
}

func (p *pieceHasher) midstates() []byte { return p.hasher.Midstates() }

// provePiece hashes a piece of data. It fails with ErrChanged if that does not match the claim.
func (f *File) provePiece(ctx context.Context, data io.ReaderAt, piece int, claim Claim) (proof, error) {
	p, err := f.excerptOf(data, nil).prove(ctx, piece, claim)
	if err != nil {
		return proof{}, err
	}
	return p.proof(), nil
}

// prover returns an empty table, and a test that hashes a claimed piece of data and enters it there if it matches.
func (f *File) prover(data io.ReaderAt, claims []Claim) (*table, pieceTest) {
	t := newTable(f.layout)
	var mu sync.Mutex
	return t, func(ctx context.Context, piece int) error {
		if claims[piece].Hash.IsZero() {
			return nil
		}
		found, err := f.provePiece(ctx, data, piece, claims[piece])
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			t.set(piece, found)
		}
		return err
	}
}

// KeyOf returns the key, of a kind that has a digest, of the first size bytes of data. It fails with io.EOF if there are fewer.
func KeyOf(ctx context.Context, kind source.Kind, data io.ReaderAt, size int64) (source.Key, error) {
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
		found, err = KeyOf(ctx, key.Kind, data, key.Size)
	case source.Xet:
		if found, err = KeyOf(ctx, key.Kind, data, key.Size); err == nil && found != key {
			h := xet.NewEarly()
			err = stream(ctx, h, data, 0, key.Size)
			copy(found.Digest[:], h.Sum(nil))
		}
	case source.Checked:
		return checkChecksum(ctx, key, data)
	case source.Draft:
		return ErrDigest
	case source.Pack:
		return checkPack(ctx, key, data)
	case source.URL:
	}
	if err == nil && found != key {
		return ErrDigest
	}
	return err
}

package storage

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file makes and checks copies outside the store. It needs no Store, so commands use it too.

// Copy writes the first size bytes of src to dst, and fails with io.EOF if there are fewer. The disk
// writes meanwhile. It reads by position, because other processes may share src's offset.
func Copy(ctx context.Context, dst *os.File, src io.ReaderAt, size int64) error {
	var huge *vfs.HugePages
	if !Small(size) && vfs.FreeIn(dst) >= size+minFreeForHuge {
		huge = vfs.HugePagesIn(dst, size)
	}
	if huge == nil {
		return copyRange(ctx, dst, src, 0, size)
	}
	defer huge.Close()
	_ = dst.Truncate(size) // Otherwise it gets ordinary pages.
	return eachStripe(ctx, manifest.LayoutOf(size), copiers, func(s stripe) error {
		start := int64(s.index) * stripeLength
		for offset := start; offset < min(start+stripeLength, size); offset += chunk.MaxLength {
			length := min(chunk.MaxLength, size-offset)
			read := func(room []byte) bool {
				n, _ := src.ReadAt(room, offset)
				return n == len(room)
			}
			if huge.Prepare(offset); huge.Use(offset, length, read) {
				noteProgress(ctx)
			} else if err := copyRange(ctx, dst, src, offset, length); err != nil {
				return err
			}
		}
		return nil
	})
}

// copiers bounds the stripes that all calls of Copy put in huge pages at once. More would only wait for their pages.
var copiers = newReaders(16)

func copyRange(ctx context.Context, dst *os.File, src io.ReaderAt, offset, length int64) error {
	return eachSpan(ctx, src, offset, length, spanLength, func(span []byte, offset int64) error {
		if offset > 0 && offset%writebackBytes == 0 {
			vfs.StartSync(dst)
		}
		_, err := dst.WriteAt(span, offset)
		return err
	})
}

// Content is what a copy should have.
type Content struct {
	Size int64
	// Root may be zero if it is not known. It fixes the bytes as the identifier does, and can be computed on all cores.
	Root, ID manifest.Hash
}

// IsIn reports whether a file starts with the content. Readers is as in [Excerpt].
func (c Content) IsIn(ctx context.Context, file io.ReaderAt, readers *Readers) (bool, error) {
	var right bool
	var err error
	if c.Root.IsZero() {
		var found manifest.File
		found, err = Describe(ctx, file, c.Size)
		right = found.ID() == c.ID
	} else {
		right, err = c.hasRoot(ctx, file, readers)
	}
	if errors.Is(err, io.EOF) {
		return false, nil
	}
	return right && err == nil, err
}

func (c Content) hasRoot(ctx context.Context, file io.ReaderAt, readers *Readers) (bool, error) {
	layout := manifest.LayoutOf(c.Size)
	layer := make([]manifest.Hash, layout.Pieces())
	err := eachStripe(ctx, layout, cmp.Or(readers, NewReaders()), func(s stripe) error {
		tree := manifest.NewPieceHasher(layout)
		for piece := s.first; piece < s.end; piece++ {
			if err := streamPiece(ctx, tree, file, layout, piece); err != nil {
				return err
			}
			layer[piece] = tree.Sum()
			tree.Reset()
		}
		return nil
	})
	return manifest.Root(layout, layer) == c.Root, err
}

// EndAlike reports whether two files of one size have the same last bytes. That spares most hashes that would be in vain,
// as of a fine-tune, which has the size and the header of its base.
func EndAlike(ctx context.Context, a, b io.ReaderAt, size int64) bool {
	length := min(size, spanLength)
	return vfs.SameBytes(ctx, io.NewSectionReader(a, size-length, length), io.NewSectionReader(b, size-length, length), length)
}

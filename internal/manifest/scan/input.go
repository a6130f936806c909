package scan

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// chunkLength is the unit of reading and hashing. It divides every piece
// length, so a chunk is a subtree of its piece, and it fits in a core's cache.
const chunkLength = manifest.MinPieceLength

// input is a file on its way through the pipeline.
type input struct {
	Entry
	layout manifest.Layout
	// file is open from before the first chunk is sent until the last is in.
	file *os.File
	// doubtful is set if the file's change time has moved, but not its size or modification time. It may only have got a
	// new link or mode, or a writer may have put the modification time back.
	doubtful bool

	// Only the collector touches these: the hashes of the finished pieces, and of
	// the chunks after them.
	pieces, pending []manifest.Hash
}

func newInput(e Entry, layout manifest.Layout) *input { return &input{Entry: e, layout: layout} }

// chunks returns how the file divides into chunks.
func (in *input) chunks() manifest.Layout {
	return manifest.Layout{Size: in.Size, PieceLength: chunkLength}
}

// lastChunk returns the index of the last chunk. An empty file has one chunk of
// no bytes, so that it is opened and checked like any other.
func (in *input) lastChunk() int { return max(in.chunks().Pieces()-1, 0) }

func (in *input) open() (err error) {
	// Without O_NONBLOCK, a pipe put in the file's place would hang the scan.
	if in.file, err = os.OpenFile(in.Location, os.O_RDONLY|unix.O_NONBLOCK, 0); err != nil {
		return refuse(in.Location, err)
	}
	return nil
}

// read fills data with one chunk, and returns its hash.
func (in *input) read(chunk int, data []byte) (manifest.Hash, error) {
	_, err := in.file.ReadAt(data, in.chunks().Offset(chunk))
	if errors.Is(err, io.EOF) {
		err = ErrChanged
	}
	if err != nil {
		return manifest.Hash{}, refuse(in.Location, err)
	}
	return manifest.HashPiece(in.chunks(), data), nil
}

// collect takes the hash of the next chunk in order.
func (in *input) collect(chunk int, h manifest.Hash) {
	if in.Size == 0 {
		return
	}
	in.pending = append(in.pending, h)
	if chunk == in.lastChunk() || int64(len(in.pending))*chunkLength == in.layout.PieceLength {
		in.pieces = append(in.pieces, manifest.Coarsen(in.chunks(), in.pending, in.layout.PieceLength)...)
		in.pending = nil
	}
}

// finish closes the file, and checks that it is still what was examined.
func (in *input) finish() error {
	defer in.close()
	// Reading on also catches files that misreport their size, as those in /proc do.
	surplus, _ := in.file.ReadAt(make([]byte, 1), in.Size)
	if now, err := examine(in.Location, in.Path); err != nil || !in.compare(now) || surplus > 0 {
		return refuse(in.Location, ErrChanged)
	}
	return nil
}

// compare reports whether the file may still have the content that it had when it was examined. If only reading it
// again can tell, compare marks it as doubtful.
func (in *input) compare(now Entry) bool {
	in.doubtful = in.doubtful || now.changed != in.changed
	return in.LooksLike(now)
}

func (in *input) close() {
	if in.file != nil {
		_ = in.file.Close() // it was only read
		in.file = nil
	}
}

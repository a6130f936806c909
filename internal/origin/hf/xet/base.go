package xet

import (
	"bufio"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/codec/xorb"
)

// Base is a file on this machine from which chunks may be copied. It is for one goroutine.
type Base struct {
	Index   *Index
	Content io.ReaderAt
}

// ReadAt implements io.ReaderAt. After a failure, no later plan uses the file.
func (b *Base) ReadAt(p []byte, offset int64) (int, error) {
	n, err := b.Content.ReadAt(p, offset)
	if n < len(p) {
		b.Index.broken.Store(true)
	}
	return n, err
}

// Index finds the chunks of xorbs in a file. It is safe for concurrent use.
type Index struct {
	byXorb map[string][]*heldTerm
	broken atomic.Bool
}

// heldTerm is a term of a base.
type heldTerm struct {
	chunks         Chunks
	offset, length int64

	cut sync.Once
	// starts has the offset in the term of each chunk, and then the term's length. It is nil if they are unknown.
	starts []int32
}

// NewIndex returns the index of a file with the given terms.
func NewIndex(terms []Term) *Index {
	index := &Index{byXorb: map[string][]*heldTerm{}}
	for _, t := range terms {
		index.byXorb[t.Xorb] = append(index.byXorb[t.Xorb], &heldTerm{chunks: t.Chunks, offset: t.Offset, length: t.Length})
	}
	return index
}

// findStarts cuts the term into chunks as its uploader did, since the service does not say where they start. Nor does
// it say who the uploader was, so both ways are tried, and the number of chunks must decide. If it cannot, the result
// is nil.
func (t *heldTerm) findStarts(content io.ReaderAt) []int32 {
	r := bufio.NewReaderSize(io.NewSectionReader(content, t.offset, t.length), 8*xorb.MaxChunk)
	cuts := [...][]int32{xorb.Rust: {0}, xorb.JavaScript: {0}}
	last := func(starts []int32) int { return int(starts[len(starts)-1]) }
	for at := 0; int64(at) < t.length; {
		window, err := r.Peek(min(xorb.MaxChunk, int(t.length)-at))
		if err != nil {
			return nil
		}
		var length int
		for _, uploader := range [...]xorb.Uploader{xorb.JavaScript, xorb.Rust} {
			if last(cuts[uploader]) != at {
				continue
			}
			if length < xorb.MinChunk { // Otherwise the two agree, and cutting once is enough.
				length = uploader.Cut(window)
			}
			cuts[uploader] = append(cuts[uploader], int32(at+length))
		}
		n, _ := r.Discard(min(last(cuts[xorb.Rust]), last(cuts[xorb.JavaScript])) - at) // These are in the buffer.
		at += n
	}
	fitting := slices.DeleteFunc(cuts[:], func(starts []int32) bool { return len(starts)-1 != t.chunks.count() })
	if fitting = slices.CompactFunc(fitting, slices.Equal); len(fitting) != 1 {
		return nil
	}
	return fitting[0]
}

// locate finds one chunk of a xorb in the bases. It returns a step, without an offset, that copies this chunk together
// with as many of the wanted ones around it as lie there too, and says which those are.
func locate(bases []*Base, hash string, chunk int, wanted Chunks) (Step, Chunks, bool) {
	for _, base := range bases {
		for _, held := range base.Index.byXorb[hash] {
			if chunk < held.chunks.Start || chunk >= held.chunks.End || base.Index.broken.Load() {
				continue
			}
			held.cut.Do(func() { held.starts = held.findStarts(base) })
			if held.starts == nil {
				continue
			}
			found := Chunks{max(wanted.Start, held.chunks.Start), min(wanted.End, held.chunks.End)}
			from, to := held.starts[found.Start-held.chunks.Start], held.starts[found.End-held.chunks.Start]
			return Step{Length: int64(to - from), Base: base, BaseOffset: held.offset + int64(from)}, found, true
		}
	}
	return Step{}, Chunks{}, false
}

// reuse returns the steps that copy the start of a term from the bases, and those that copy its end. Chunks between
// two missing ones cannot be used, since nothing says at which offset they belong.
func reuse(t Term, bases []*Base) (front, back []Step) {
	left := t.Chunks
	from, to := t.Offset, t.Offset+t.Length
	for left.count() > 0 {
		if step, found, ok := locate(bases, t.Xorb, left.Start, left); ok {
			step.Offset = from
			front = append(front, step)
			from += step.Length
			left.Start = found.End
		} else if step, found, ok := locate(bases, t.Xorb, left.End-1, left); ok {
			to -= step.Length
			step.Offset = to
			back = append(back, step)
			left.End = found.Start
		} else {
			break
		}
	}
	// The chunks that are left must fit the bytes that are left. Otherwise the two files' terms contradict each other.
	if missing := int64(left.count()); to-from < missing || to-from > missing*xorb.MaxChunk {
		return nil, nil
	}
	slices.Reverse(back)
	return front, back
}

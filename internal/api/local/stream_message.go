package local

import (
	"iter"
	"os"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// A stream copies parts of a release's files into memory that the caller shares with the node. The node knows nothing of tensors.
// Files are counted in the order of the caller's choice from the listing.

// StreamRequest is one step of a stream. The node takes its fields in this order.
type StreamRequest struct {
	// Open has the files that will be read. Each gets a Ready, and only then may the other fields name it.
	Open []int `json:"open,omitempty"`
	// Roots has one for each of the first files of Open that an earlier daemon has said were ready. Those come in the order of its answers.
	Roots []manifest.Hash `json:"roots,omitempty"`
	// Check has the files that will be read whole. Each gets a Checked, unless it fails to match the origin's digest.
	Check []int `json:"check,omitempty"`
	// Expect has what later reads will ask for, in their order. The node fetches ahead by it.
	Expect []Extent `json:"expect,omitempty"`
	// Read has the reads to carry out. Each gets a Done, and until then its memory belongs to the node.
	Read []Read `json:"read,omitempty"`
	// Close has the files that are no longer needed, and have no read under way.
	Close []int `json:"close,omitempty"`
	// Resumed is only for the request that begins a stream. It says that an earlier daemon has served the stream.
	Resumed bool `json:"resumed,omitempty"`
}

// StreamReply is an answer to one of those. One field is set, besides Root.
type StreamReply struct {
	Ready *int `json:"ready,omitempty"`
	// Root comes with Ready. It is that of the piece hashes which the file's bytes are checked against.
	Root    manifest.Hash `json:"root,omitzero"`
	Checked *int          `json:"checked,omitempty"`
	Done    []int64       `json:"done,omitempty"`
}

// Extent is some rows of bytes in a file: the file, the first row's offset, a row's length, the distance between the starts of two
// rows, and their number. It is an array, since a release may have a million.
type Extent [5]int64

// File returns the extent's file.
func (e Extent) File() int { return int(e[0]) }

func (e Extent) shape() (offset, length, stride, rows int64) { return e[1], e[2], e[3], e[4] }

// fits reports whether an extent has some bytes, in rows that do not overlap, all within a file of some size.
func (e Extent) fits(size int64) bool {
	offset, length, stride, rows := e.shape()
	if offset < 0 || length <= 0 || length > size || offset > size-length || rows <= 0 {
		return false
	}
	return stride >= length && stride <= size && rows-1 <= (size-length-offset)/stride
}

// partLength is how much of a file one goroutine copies at a time.
const partLength = 1 << 20

// parts returns the start and the end of each stretch of the file that has bytes of the extent. None crosses a multiple of partLength.
func (e Extent) parts() iter.Seq2[int64, int64] {
	offset, length, stride, rows := e.shape()
	return func(yield func(start, end int64) bool) {
		for start, last := offset, offset+(rows-1)*stride+length; start < last; {
			end := min(start-start%partLength+partLength, last)
			rowStart := end - 1 - (end-1-offset)%stride
			if !yield(start, min(end, rowStart+length)) {
				return
			}
			if start = end; end >= rowStart+length {
				start = rowStart + stride
			}
		}
	}
}

// Read is an ID, a place in the shared memory, and then the [Extent] whose rows are packed there.
type Read [7]int64

// ID returns what the read's Done will have.
func (r Read) ID() int64 { return r[0] }

// Place returns where the read's bytes go in the shared memory.
func (r Read) Place() (start, length int64) { return r[1], r[4] * r[6] }

// Extent returns what is read.
func (r Read) Extent() Extent { return Extent(r[2:]) }

// rowWriter packs an extent's rows. It is given the file's bytes from some offset on, and skips those between the rows.
type rowWriter struct {
	extent Extent
	rows   []byte
	at     int64 // in the file
	// check, if set, may refuse a write to some of rows.
	check func(start, end int64) error
}

// packed returns how many bytes of the rows lie before an offset in the file.
func (w *rowWriter) packed(at int64) int64 {
	offset, length, stride, _ := w.extent.shape()
	return (at-offset)/stride*length + min((at-offset)%stride, length)
}

func (w *rowWriter) Write(p []byte) (int, error) {
	offset, length, stride, _ := w.extent.shape()
	if w.check != nil {
		if err := w.check(w.packed(w.at), w.packed(w.at+int64(len(p)))); err != nil {
			return 0, err
		}
	}
	row, column := (w.at-offset)/stride, (w.at-offset)%stride
	for rest := p; ; row, column = row+1, 0 {
		if column < length {
			copy(w.rows[row*length+column:(row+1)*length], rest)
		}
		if int64(len(rest)) <= stride-column {
			w.at += int64(len(p))
			return len(p), nil
		}
		rest = rest[stride-column:]
	}
}

// Spare has the keepers of a published release spare the files at the given indexes of the listing, which must ascend, until the pull
// is closed. It may be called once, before Stream.
func (p *Pull) Spare(want []int) {
	if p.Sparable && len(want) > 0 {
		p.call.tell(request{Spare: p.indexes(want)})
	}
}

// Stream begins to stream the files at the given indexes of the listing, which must ascend. Memory is a memfd that cannot shrink.
func (p *Pull) Stream(want []int, memory *os.File, resumed bool) {
	p.call.tell(request{Want: p.indexes(want), Stream: &StreamRequest{Resumed: resumed}})
	p.call.tell(request{}, memory)
}

// Ask sends a step of a stream. A failure shows in Answer.
func (p *Pull) Ask(step StreamRequest) { p.call.tell(request{Stream: &step}) }

// Answer returns a stream's next reply. It may be called at the same time as Ask.
func (p *Pull) Answer(waiting func(reason string)) (StreamReply, error) {
	for {
		r, _, err := p.call.next()
		if err != nil {
			return StreamReply{}, err
		} else if r.Stream != nil {
			return *r.Stream, nil
		}
		waiting(r.Waiting)
	}
}

package transport

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Coder shrinks the data frames of an upload. The zero value leaves them raw.
type Coder struct {
	// Append appends the blocks that stand for a chunk from some offset of the file, or nothing.
	// It is called on the link's goroutine.
	Append func(frame, chunk []byte, offset int64) []byte
	// Ceiling, if set, is a rate in bytes a second to which the peer holds the link, by asking for no more.
	// Such a link is slow even though no write to it ever waits.
	Ceiling int64
}

const (
	// firstCodingCost, in nanoseconds a byte, is about what BF16 costs on a server's core.
	firstCodingCost = 1.0
	// costMemory is about how many frames the costs are averaged over.
	costMemory = 16
	// retryCodingAfter is how many frames go raw before one is coded again, to keep its cost known.
	retryCodingAfter = 32
)

// costs decides for each frame whether to code it. The kernel sends one frame while the next is coded, so coding
// gains unless the link could take raw bytes faster than the coder reads them. That happens on a very fast link,
// on a machine that is short of CPU, and if the base is on a slow disk. It belongs to the goroutine that writes.
type costs struct {
	// coding is in nanoseconds a raw byte, and zero until a frame has been coded.
	coding float64
	// writing and written are decaying sums of the nanoseconds that writes took, and of their bytes.
	writing, written float64
	skipped          int
}

// worthCoding reports whether to code the next frame.
func (c *costs) worthCoding(ceiling int64) bool {
	link := c.writing / max(c.written, 1)
	if ceiling > 0 {
		link = max(link, float64(time.Second)/float64(ceiling))
	}
	if c.coding <= link || c.skipped == retryCodingAfter {
		c.skipped = 0
		return true
	}
	c.skipped++
	return false
}

// coded learns how long a chunk took to code. One long pause, of the process or its disk, counts for little.
func (c *costs) coded(bytes int, took time.Duration) {
	c.coding = max(c.coding, firstCodingCost)
	c.coding += (min(float64(took)/float64(bytes), 4*c.coding) - c.coding) / costMemory
}

// wrote learns how long the link took to accept some bytes.
func (c *costs) wrote(bytes int, took time.Duration) {
	c.writing += float64(took) - c.writing/costMemory
	c.written += float64(bytes) - c.written/costMemory
}

// code returns a buffer with the body of a coded frame after its headroom, or nil if the chunk should go raw.
func (s *stream) code(buffer *[bufferLength]byte, coder Coder, chunk []byte, offset int64) []byte {
	if !s.costs.worthCoding(coder.Ceiling) {
		return nil
	}
	began := time.Now()
	empty := binary.BigEndian.AppendUint32(buffer[:headroom], uint32(len(chunk)))
	frame := coder.Append(empty, chunk, offset)
	s.costs.coded(len(chunk), time.Since(began))
	if len(frame) == len(empty) || len(frame)-headroom >= len(chunk) {
		return nil
	}
	return frame
}

func (r *reader) readCoded(length int) error {
	if r.piece == nil || length <= wire.CodedPrefix {
		return fmt.Errorf("%w: coded data that no piece announced", wire.ErrGarbled)
	}
	buffer := buffers.Get().(*[bufferLength]byte)
	defer buffers.Put(buffer)
	if err := r.stream.readData(buffer[:length], &r.link.progress); err != nil {
		return err
	}
	decoded := int64(binary.BigEndian.Uint32(buffer[:]))
	if decoded <= int64(length) || decoded > wire.MaxData || !r.expects(int(decoded)) {
		return fmt.Errorf("%w: coded data of the wrong length", wire.ErrGarbled)
	}
	r.link.progress.Add(decoded - int64(length))
	chunk := buffers.Get().(*[bufferLength]byte)
	defer buffers.Put(chunk)
	r.sink.WriteCoded(chunk[:decoded], buffer[wire.CodedPrefix:length])
	r.advance(decoded)
	return nil
}

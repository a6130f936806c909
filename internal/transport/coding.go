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
	// bothEnds is what coding and decoding cost together, as a multiple of coding alone.
	bothEnds = 1.5
	// retryCodingAfter is how many frames go raw before one is coded again, to keep its cost known.
	retryCodingAfter = 32
)

// costs decides for each frame whether to code it. Coding must save more time on the link than it takes at the
// two ends: a write also waits for a receiver that is short of CPU, and coded frames would only slow that down. So
// frames go raw on a very fast link, on a busy machine, and if the base is on a slow disk. It belongs to the
// goroutine that writes.
type costs struct {
	// coding is in nanoseconds a raw byte, and zero until a frame has been coded. Saving is a share of the bytes.
	coding, saving float64
	// writing and written are decaying sums of the nanoseconds that writes took, and of their bytes.
	writing, written float64
	skipped          int
}

// worthCoding reports whether to code the next frame.
func (c *costs) worthCoding(ceiling int64) bool {
	gains := c.saving*c.writing >= bothEnds*c.coding*c.written
	// Under a ceiling the link idles anyway, so the coder only has to keep up.
	keepsUp := ceiling > 0 && c.coding*float64(ceiling) <= float64(time.Second)
	if gains || keepsUp || c.skipped == retryCodingAfter {
		c.skipped = 0
		return true
	}
	c.skipped++
	return false
}

// coded learns what became of a chunk. One long pause, of the process or its disk, counts for little.
func (c *costs) coded(raw, coded int, took time.Duration) {
	saving := 1 - float64(coded)/float64(raw)
	if c.coding == 0 {
		c.coding = firstCodingCost
		c.saving = saving
	}
	c.coding += (min(float64(took)/float64(raw), 4*max(c.coding, firstCodingCost)) - c.coding) / costMemory
	c.saving += (saving - c.saving) / costMemory
}

// wrote learns how long the link took to accept some bytes.
func (c *costs) wrote(bytes int, took time.Duration) {
	c.writing += float64(took) - c.writing/costMemory
	c.written += float64(bytes) - c.written/costMemory
}

// waited learns how long the link had no room for the next frame.
func (c *costs) waited(took time.Duration) { c.writing += float64(took) }

// ownTime returns how much of the time since a write began was the link's own. Paced links take turns on the node's
// uplink, and if each counted all of its wait, together they would spend several cores to save one link's time.
func (l *link) ownTime(began time.Time) time.Duration {
	if !l.paced.Load() {
		return time.Since(began)
	}
	return time.Since(began) / time.Duration(max(l.transport.pacedWriters.Load(), 1))
}

// code returns a buffer with the body of a coded frame after its headroom, or nil if the chunk should go raw.
func (s *stream) code(buffer *[bufferLength]byte, coder Coder, chunk []byte, offset int64) []byte {
	if !s.costs.worthCoding(coder.Ceiling) {
		return nil
	}
	began := time.Now()
	empty := binary.BigEndian.AppendUint32(buffer[:headroom], uint32(len(chunk)))
	frame := coder.Append(empty, chunk, offset)
	if len(frame) == len(empty) || len(frame)-headroom >= len(chunk) {
		s.costs.coded(len(chunk), len(chunk), time.Since(began))
		return nil
	}
	s.costs.coded(len(chunk), len(frame)-headroom, time.Since(began))
	return frame
}

func (r *reader) readCoded(length int) error {
	if r.piece == nil || length <= wire.CodedPrefix {
		return fmt.Errorf("%w: coded data that no piece announced", wire.ErrGarbled)
	}
	buffer := buffers.Get().(*[bufferLength]byte)
	defer buffers.Put(buffer)
	if err := r.fill(buffer[:length]); err != nil {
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

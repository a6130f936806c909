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
	// Ceiling, if set, is the rate in bytes a second to which the peer limits its requests. Coding pays on such a link,
	// even though no write to it ever waits.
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

// costs decides for each frame whether to code it. Coding must save more time on the link than it takes at both ends
// together. The receiver's time counts because a write also waits for a receiver that is short of CPU. So frames go raw
// on a very fast link, on a busy machine, and if a delta's base is on a slow disk. It belongs to the goroutine that
// writes.
type costs struct {
	// coding is the time to code a raw byte in nanoseconds, or zero until a frame has been coded. saving is the
	// fraction of the bytes that coding removes.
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

// coded records the size of a chunk before and after coding, and how long that took. The time is capped, so that one
// long pause of the process or its disk has little effect.
func (c *costs) coded(raw, coded int, took time.Duration) {
	saving := 1 - float64(coded)/float64(raw)
	if c.coding == 0 {
		c.coding = firstCodingCost
		c.saving = saving
	}
	c.coding += (min(float64(took)/float64(raw), 4*max(c.coding, firstCodingCost)) - c.coding) / costMemory
	c.saving += (saving - c.saving) / costMemory
}

// wrote records how long the link took to accept some bytes.
func (c *costs) wrote(bytes int, took time.Duration) {
	c.writing += float64(took) - c.writing/costMemory
	c.written += float64(bytes) - c.written/costMemory
}

// ownShare returns this link's share of the time that it has waited. The links inside a site share the node's uplink.
// If each counted all of its wait, each would overestimate what coding saves, and together they would spend several
// cores on it.
func (l *link) ownShare(waited time.Duration) time.Duration {
	if !l.inSite() {
		return waited
	}
	return waited / time.Duration(max(l.transport.siteWriters.Load(), 1))
}

// code returns the body of a coded frame, or nil if the data should go raw.
func (s *stream) code(buffer *[bufferLength]byte, coder Coder, chunk []byte, offset int64) []byte {
	if !s.costs.worthCoding(coder.Ceiling) {
		return nil
	}
	began := time.Now()
	empty := binary.BigEndian.AppendUint32(buffer[:0], uint32(len(chunk)))
	frame := coder.Append(empty, chunk, offset)
	if len(frame) == len(empty) || len(frame) >= len(chunk) {
		s.costs.coded(len(chunk), len(chunk), time.Since(began))
		return nil
	}
	s.costs.coded(len(chunk), len(frame), time.Since(began))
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
	if decoded <= int64(length) || decoded > wire.MaxData || !r.piece.expects(int(decoded)) {
		return fmt.Errorf("%w: coded data of the wrong length", wire.ErrGarbled)
	}
	r.link.progress.Add(decoded - int64(length))
	r.piece.sink.Decode(r.piece.room(int(decoded)), buffer[wire.CodedPrefix:length])
	r.advance(int(decoded))
	return nil
}

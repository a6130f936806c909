package transport

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Coder shrinks the data frames of an upload. The zero value leaves them raw. Its functions are called on the link's goroutine.
type Coder struct {
	// Append appends the blocks that stand for a chunk from some offset of the file, or nothing.
	Append func(frame, chunk []byte, offset int64, effort codec.Effort) []byte
	// Recall, if set, is tried first. It appends the blocks if they are at hand, so that the chunk need not be read.
	Recall func(frame []byte, offset int64, length int, effort codec.Effort) []byte
	// Ceiling, if set, is the rate in bytes a second to which the peer limits its requests. Coding pays on such a link,
	// even though no write to it ever waits.
	Ceiling int64
	// Reception is the peer's latest word.
	Reception wire.Reception
}

// Times are in nanoseconds a byte. See journal/when-to-code.md.
const (
	// slowLink is the time on the link from which entropy coding saves more than it takes. It is 200 MB/s.
	slowLink = 5.0
	// longWait is how long writes must wait for each byte before coding, for that to be more than the cost of the calls.
	longWait = 0.5
	// rawTime is what it is worth to keep a byte off the fastest link. Encrypting and sending it takes a third of this. The
	// rest lets a busy machine go on with deltas, which only lighten its load.
	rawTime = 4.0
	// searchTime is what coding may take while it saves nothing. Finding that there is no base takes a tenth of this, even
	// on a busy machine. A link that gave up then would miss the base of its next file.
	searchTime = 2.5
	// searchShare is the share of the time on the link that such a search may take besides.
	searchShare = 0.1
)

const (
	// costMemory is about how many frames the costs are averaged over.
	costMemory = 16
	// costLife is how long a cost is believed. It may have been that of other files, or of a disk that is now idle.
	costLife = 2 * time.Second
	// retryCodingAfter is how many frames go raw before one is coded again, to keep its cost known.
	retryCodingAfter = 32
)

// cost is a moving average of how long some work takes.
type cost struct {
	average  float64
	observed time.Time
}

// perByte returns the cost in nanoseconds a byte, or zero if it is unknown.
func (c *cost) perByte(now time.Time) float64 {
	if now.Sub(c.observed) > costLife {
		return 0
	}
	return c.average
}

// observe caps the time, so that one long pause of the process or its disk has little effect.
func (c *cost) observe(bytes int, began, now time.Time) {
	before := c.perByte(began)
	sample := min(float64(now.Sub(began))/float64(bytes), 4*max(before, 1))
	*c = cost{average: before + (sample-before)/costMemory, observed: now}
}

// costs decides for each frame whether to code it, and how. A frame gets a quick delta on any link, and a thorough one
// if either end has seen the link to be slow. It goes raw only if coding takes longer than it saves, as when a base is on a
// disk that is slower than the link. It belongs to the goroutine that writes.
type costs struct {
	coding cost
	// saving is the fraction of the bytes that coding removes.
	saving float64
	// writing, written and carried are decaying sums of the nanoseconds that writes took, of their bytes, and of the bytes
	// that those stood for.
	writing, written, carried float64
	skipped                   int
}

// linkTime returns how long the link is known to take for a byte. Writes that take less than the coding may only be short of CPU.
func (c *costs) linkTime(coder Coder, coding float64) (longest float64) {
	if c.writing > max(longWait, coding)*c.carried {
		longest = c.writing / c.written
	}
	if coder.Ceiling > 0 {
		longest = max(longest, timeAt(coder.Ceiling))
	}
	if coder.Reception.Full {
		longest = max(longest, timeAt(coder.Reception.Rate))
	}
	return longest
}

// timeAt returns the time of a byte at a rate.
func timeAt(rate int64) float64 { return float64(time.Second) / float64(max(rate, 1)) }

// choose says whether to code the next frame, and with what effort.
func (c *costs) choose(coder Coder, now time.Time) (effort codec.Effort, code bool) {
	coding := c.coding.perByte(now)
	link := c.linkTime(coder, coding)
	// Under a ceiling the link idles anyway, so the coder only has to keep up.
	keepsUp := coder.Ceiling > 0 && coding*float64(coder.Ceiling) <= float64(time.Second)
	if link >= slowLink || keepsUp {
		effort = codec.Thorough
	}
	bothEnds := coding + c.saving*float64(coder.Reception.Decoding)/wire.DecodingUnit
	// Raw frames on a slow link can take a hundred times as long, and deltas from a slow disk at most twice, since the disk
	// must take the new bytes too. So a link counts as no faster than the peer has been seen to receive.
	saved := max(c.saving, searchShare) * (rawTime + max(link, timeAt(coder.Reception.Rate)))
	if keepsUp || bothEnds <= searchTime+saved || c.skipped == retryCodingAfter {
		c.skipped = 0
		return effort, true
	}
	c.skipped++
	return effort, false
}

// coded records the size of a chunk before and after coding, which took from began until now.
func (c *costs) coded(raw, coded int, began, now time.Time) {
	saving := 1 - float64(coded)/float64(raw)
	if c.coding.perByte(began) == 0 || saving > c.saving { // One delta shows that there is a base.
		c.saving = saving
	}
	c.saving += (saving - c.saving) / costMemory
	c.coding.observe(raw, began, now)
}

// wrote records how long the link took to accept some bytes, which stood for so many raw ones.
func (c *costs) wrote(bytes int, raw int64, took time.Duration) {
	c.writing += float64(took) - c.writing/costMemory
	c.written += float64(bytes) - c.written/costMemory
	c.carried += float64(raw) - c.carried/costMemory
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

// frame returns the type and the body of a part's frame. The body lasts until the next call, and may be in the buffer.
func (w *writer) frame(buffer *[bufferLength]byte, p part) (kind byte, body []byte, err error) {
	costs, length, began := &w.stream.costs, int(p.length), time.Now()
	effort, code := codec.Quick, false
	if p.coder.Append != nil {
		effort, code = costs.choose(p.coder, began)
	}
	if !code {
		body, err = w.next(p)
		return wire.DataFrame, body, err
	}
	empty := binary.BigEndian.AppendUint32(buffer[:0], uint32(length))
	if p.coder.Recall != nil {
		if coded := p.coder.Recall(empty, p.offset, length, effort); len(coded) > len(empty) {
			w.discard()
			costs.coded(length, len(coded), began, time.Now())
			return wire.CodedFrame, coded, nil
		}
	}
	if costs.saving > 0.5 { // The frame and its base then stay in the processor's cache, and the next may be recalled.
		p.ahead = p.length
	}
	if body, err = w.next(p); err != nil {
		return 0, nil, err
	}
	kind, began = wire.DataFrame, time.Now()
	if coded := p.coder.Append(empty, body, p.offset, effort); len(coded) > len(empty) && len(coded) < length {
		kind, body = wire.CodedFrame, coded
	}
	costs.coded(length, len(body), began, time.Now())
	return kind, body, nil
}

func (r *reader) readCoded(length int) error {
	if r.piece == nil || length <= wire.CodedPrefix {
		return fmt.Errorf("%w: coded data that no piece announced", wire.ErrGarbled)
	}
	buffer := buffers.Get().(*[bufferLength]byte)
	defer buffers.Put(buffer)
	if err := r.fillTimed(buffer[:length]); err != nil {
		return err
	}
	decoded := int64(binary.BigEndian.Uint32(buffer[:]))
	if decoded <= int64(length) || decoded > wire.MaxData || !r.piece.expects(int(decoded)) {
		return fmt.Errorf("%w: coded data of the wrong length", wire.ErrGarbled)
	}
	r.link.progress.Add(decoded - int64(length))
	began := time.Now()
	r.piece.sink.Decode(r.piece.room(int(decoded)), buffer[wire.CodedPrefix:length], r.piece.offset)
	r.link.reception().decoded(int(decoded), began, time.Now())
	r.advance(int(decoded))
	return nil
}

package transport

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// lengths is a sink that notes the length of each write, in KiB.
type lengths struct {
	mill
	written []int
}

func (l *lengths) Write(data chunk.Buffer) { l.written = append(l.written, len(data.Bytes)>>10) }

func TestFramesAreGatheredIntoChunksUnlessThatTakesLong(t *testing.T) {
	const frame = 256 << 10
	large := source.Key{Kind: source.SHA256, Size: 2 << 30} // Its pieces have two chunks.
	for name, c := range map[string]struct {
		offset int64
		frames int
		gap    time.Duration
		want   []int
	}{
		"fast":      {frames: 8, want: []int{1024, 1024}},
		"resumed":   {offset: frame, frames: 7, want: []int{768, 1024}},
		"slow":      {frames: 8, gap: 2 * gatherTime, want: []int{512, 512, 512, 512}},
		"cut short": {frames: 5, want: []int{1024, 256}},
	} {
		synctest.Test(t, func(t *testing.T) {
			var sink lengths
			a := newArrival(&wire.Piece{Key: large, Offset: c.offset}, &sink)
			for range c.frames {
				if !a.expects(frame) || a.expects(a.chunkLeft()+wire.MinData) {
					t.Fatalf("%s: at %d, a frame is refused, or may run past its chunk", name, a.offset)
				}
				time.Sleep(c.gap)
				a.advance(len(a.room(frame)))
			}
			if a.flush(); !slices.Equal(sink.written, c.want) {
				t.Errorf("%s: the sink got %v KiB, want %v", name, sink.written, c.want)
			}
		})
	}
}

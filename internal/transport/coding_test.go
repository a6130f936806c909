package transport

import (
	"bytes"
	"encoding/binary"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/codec"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// firstByte codes a chunk of [counting] as its first byte, from which the rest follows.
func firstByte(frame, chunk []byte, _ int64, _ codec.Effort) []byte { return append(frame, chunk[0]) }

func TestCodedAndRawFramesMakeOnePiece(t *testing.T) {
	asker, holder, near, far := request(t, 3)
	calls, offered := 0, 0
	Upload(far, &wire.Piece{ID: 1, Key: key, Index: 3}, counting, Coder{
		Ceiling: 1,
		Append: func(frame, chunk []byte, offset int64, effort codec.Effort) []byte {
			offered += len(chunk)
			switch calls++; calls {
			case 2: // It does not shrink.
				return frame
			case 3: // It grows past any buffer.
				return append(append(frame, chunk...), chunk...)
			default:
				return firstByte(frame, chunk, offset, effort)
			}
		},
	})
	want := make([]byte, key.Layout().Length(3))
	counting(want, key.Layout().Offset(3))
	got, _ := expect[committed](asker)
	if sent, _ := holder.Sent(); !bytes.Equal(got, want) || near.Progress() != int64(len(want)) || sent != near.Progress() {
		t.Errorf("got %d bytes, a progress of %d and %d sent, or wrong bytes", len(got), near.Progress(), sent)
	}
	if calls < 4 || offered != len(want) {
		t.Errorf("%d bytes were offered to the coder, in %d frames", offered, calls)
	}
}

func TestACodedFrameCannotStandForMoreThanIsDue(t *testing.T) {
	for name, c := range map[string]struct {
		piece  int
		length uint32
	}{
		"more than a frame":   {0, wire.MaxData + wire.MinData},
		"more than the piece": {lastPiece, wire.MinData},
		"an odd length":       {0, wire.MinData + 1},
		"nothing":             {0, 0},
		"four gigabytes":      {0, 1<<32 - wire.MinData},
	} {
		t.Run(name, func(t *testing.T) {
			asker, _, _, far := request(t, c.piece)
			Upload(far, &wire.Piece{ID: 1, Key: key, Index: c.piece}, counting, Coder{
				Append: func(frame, chunk []byte, offset int64, effort codec.Effort) []byte {
					binary.BigEndian.PutUint32(frame[len(frame)-wire.CodedPrefix:], c.length)
					return firstByte(frame, chunk, offset, effort)
				},
			})
			expect[aborted](asker)
			asker.expectCause(wire.Garbled)
		})
	}
}

func TestARecalledFrameIsNotRead(t *testing.T) {
	asker, _, _, far := request(t, 3)
	var read, recalled atomic.Int64
	counted := filler(func(p []byte, offset int64) bool {
		read.Add(int64(len(p)))
		return counting(p, offset)
	})
	calls := 0
	Upload(far, &wire.Piece{ID: 1, Key: key, Index: 3}, counted, Coder{
		Ceiling: 1,
		Append:  firstByte,
		Recall: func(frame []byte, offset int64, length int, effort codec.Effort) []byte {
			if calls++; calls%2 == 0 {
				return frame
			}
			first := make([]byte, 1)
			counting(first, offset)
			recalled.Add(int64(length))
			return firstByte(frame, first, offset, effort)
		},
	})
	want := make([]byte, key.Layout().Length(3))
	counting(want, key.Layout().Offset(3))
	if got, _ := expect[committed](asker); !bytes.Equal(got, want) {
		t.Error("the bytes are wrong")
	}
	if recalled.Load() == 0 || read.Load()+recalled.Load() != int64(len(want)) {
		t.Errorf("of %d bytes, %d were read and %d recalled", len(want), read.Load(), recalled.Load())
	}
}

func took(bytes int, rate float64) time.Duration { return time.Duration(float64(bytes) / rate * 1e9) }

func TestTheEffortSuitsTheSlowestPartOfThePath(t *testing.T) {
	const frames, length = 2000, wire.MaxData
	const raw, quick, thorough = "raw", "quick", "thorough"
	const delta, plain = 0.03, 0.67
	for name, c := range map[string]struct {
		// coder and link are rates as the sender sees them, and ratio is what coding leaves.
		coder, link, ratio float64
		ceiling            int64
		reception          wire.Reception
		pause              time.Duration
		want               string
	}{
		"a thin link":                           {coder: 1e9, link: 10e6, ratio: plain, want: thorough},
		"a fast link":                           {coder: 5e9, link: 3e9, ratio: delta, want: quick},
		"a fast link, on a busy machine":        {coder: 500e6, link: 3e9, ratio: delta, reception: wire.Reception{Rate: 3e9}, want: quick},
		"a fast link, and little to save":       {coder: 200e6, link: 3e9, ratio: plain, reception: wire.Reception{Rate: 3e9}, want: raw},
		"no base, a starved coder, a thin link": {coder: 100e6, link: 1e6, ratio: 1, reception: wire.Reception{Rate: 1e6}, want: thorough},
		"no base, on a busy machine":            {coder: 1e9, link: 3e9, ratio: 1, reception: wire.Reception{Rate: 3e9}, want: quick},
		"a fast link under a ceiling":           {coder: 1e9, link: 3e9, ratio: plain, ceiling: 100e6, want: thorough},
		"a full port that no write shows":       {coder: 100e6, link: 3e9, ratio: delta, reception: wire.Reception{Rate: 7e6, Full: true}, want: thorough},
		"a full port that is fast":              {coder: 5e9, link: 3e9, ratio: delta, reception: wire.Reception{Rate: 3e9, Full: true}, want: quick},
		"a receiver short of CPU":               {coder: 5e9, link: 250e6, ratio: plain, want: quick},
		"a base on a slow disk":                 {coder: 50e6, link: 200e6, ratio: delta, reception: wire.Reception{Rate: 200e6}, want: raw},
		"a slow coder, and an unproven link":    {coder: 50e6, link: 3e9, ratio: delta, want: quick},
		"a slow disk at the receiver":           {coder: 5e9, link: 3e9, ratio: delta, reception: wire.Reception{Decoding: 10 * wire.DecodingUnit, Rate: 3e9}, want: raw},
		"a slow disk, and a far slower port":    {coder: 5e9, link: 3e9, ratio: delta, reception: wire.Reception{Decoding: 10 * wire.DecodingUnit, Rate: 7e6, Full: true}, want: thorough},
		"a process that was paused":             {coder: 1e9, link: 100e6, ratio: plain, pause: time.Minute, want: thorough},
	} {
		var costs costs
		counts, now := map[string]int{}, time.Unix(1e9, 0)
		for i := range frames {
			bytes, began := length, now
			effort, code := costs.choose(Coder{Ceiling: c.ceiling, Reception: c.reception}, now)
			if code {
				counts[map[codec.Effort]string{codec.Quick: quick, codec.Thorough: thorough}[effort]]++
				if now = now.Add(took(length, c.coder)); i == frames/2 {
					now = now.Add(c.pause)
				}
				bytes = int(length * c.ratio)
				costs.coded(length, bytes, began, now)
			} else {
				counts[raw]++
			}
			costs.wrote(bytes, length, took(bytes, c.link))
			now = now.Add(took(bytes, c.link))
		}
		// The first frame is quick, since nothing is known yet.
		if (c.want != raw && counts[c.want] < frames-1) || counts[c.want] < frames-frames/20 {
			t.Errorf("%s: got %v, want %s", name, counts, c.want)
		}
	}
}

func TestAPortIsFullOnlyWhileFramesAreSlowToArrive(t *testing.T) {
	var g receptionGauge
	now := time.Unix(1e9, 0)
	// receive takes a second's frames, which come at one rate and each cross the network at another.
	receive := func(what string, rate, network float64, want float64) {
		const length = 16 << 10
		for end := now.Add(time.Second); now.Before(end); now = now.Add(took(length, rate)) {
			g.received(length, now.Add(-took(length, network)), now)
		}
		if got := g.read(now); got.Full != (want > 0) || (got.Full && math.Abs(float64(got.Rate)-want) > want/10) {
			t.Errorf("%s: got %+v, want it full at %.0f", what, got, want)
		}
	}
	receive("a slow origin", 7e6, 3e9, 0)
	g.received(1, now, now.Add(time.Second))
	now = now.Add(time.Second)
	receive("after a pause in the midst of a frame", 7e6, 3e9, 0)
	for end := now.Add(time.Second); now.Before(end); now = now.Add(50 * time.Microsecond) {
		g.received(7<<10, now.Add(-100*time.Microsecond), now)
		g.decoded(wire.MaxData, now.Add(-time.Millisecond), now)
	}
	if g.read(now).Full {
		t.Error("many links on a busy machine were taken for a full port")
	}
	receive("a full port", 7e6, 7e6, 7e6)
	now = now.Add(10 * time.Second)
	receive("deltas, which leave it idle", 1e6, 7e6, 7e6)
	receive("the port has recovered", 500e6, 3e9, 500e6)
	now = now.Add(fullFor)
	receive("much later", 1e6, 3e9, 0)
}

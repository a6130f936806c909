package transport

import (
	"bytes"
	"encoding/binary"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// firstByte codes a chunk of [counting] as its first byte, from which the rest follows.
func firstByte(frame, chunk []byte, _ int64) []byte { return append(frame, chunk[0]) }

func TestCodedAndRawFramesMakeOnePiece(t *testing.T) {
	asker, holder, near, far := request(t, 3)
	calls, offered := 0, 0
	Upload(far, &wire.Piece{ID: 1, Key: key, Index: 3}, counting, Coder{
		Ceiling: 1,
		Append: func(frame, chunk []byte, offset int64) []byte {
			offered += len(chunk)
			switch calls++; calls {
			case 2: // It does not shrink.
				return frame
			case 3: // It grows past any buffer.
				return append(append(frame, chunk...), chunk...)
			default:
				return firstByte(frame, chunk, offset)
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
				Append: func(frame, chunk []byte, offset int64) []byte {
					binary.BigEndian.PutUint32(frame[len(frame)-wire.CodedPrefix:], c.length)
					return firstByte(frame, chunk, offset)
				},
			})
			expect[aborted](asker)
			asker.expectCause(wire.Garbled)
		})
	}
}

func TestFramesAreCodedUnlessTheLinkIsFasterThanTheCoder(t *testing.T) {
	const frames, length = 2000, wire.MaxData
	took := func(bytes int, rate float64) time.Duration { return time.Duration(float64(bytes) / rate * 1e9) }
	for name, c := range map[string]struct {
		coder, link float64
		ceiling     int64
		pause       time.Duration
		coded       bool
	}{
		"a thin link":                 {coder: 1e9, link: 10e6, coded: true},
		"a fast link":                 {coder: 1e9, link: 3e9},
		"a fast link under a ceiling": {coder: 1e9, link: 3e9, ceiling: 100e6, coded: true},
		"a receiver short of CPU":     {coder: 700e6, link: 250e6},
		"a base on a slow disk":       {coder: 50e6, link: 200e6},
		"a process that was paused":   {coder: 1e9, link: 100e6, pause: time.Minute, coded: true},
	} {
		var costs costs
		coded := 0
		for i := range frames {
			bytes := length
			if costs.worthCoding(c.ceiling) {
				coded++
				bytes = length * 2 / 3
				costs.coded(length, bytes, took(length, c.coder))
			}
			if i == frames/2 && c.pause > 0 {
				costs.coded(length, bytes, c.pause)
			}
			costs.wrote(bytes, took(bytes, c.link))
		}
		if (c.coded && coded < frames) || (!c.coded && coded > frames/20) {
			t.Errorf("%s: %d of %d frames were coded", name, coded, frames)
		}
	}
}

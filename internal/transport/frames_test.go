package transport

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestFramesFollowTheSpeedOfTheirConnection(t *testing.T) {
	f := framer{length: firstFrame}
	for _, step := range []struct {
		rate        float64
		least, most int64
	}{
		{1e9, wire.MaxData, wire.MaxData},
		{1e6, 16 << 10, 32 << 10},
		{5e3, wire.MinData, wire.MinData},
		{1e9, wire.MaxData, wire.MaxData},
	} {
		for range 50 {
			f.wrote(nil, f.length, time.Duration(float64(f.length)/step.rate*float64(time.Second)))
		}
		if f.length < step.least || f.length > step.most {
			t.Errorf("at %.0f bytes a second, frames have %d bytes", step.rate, f.length)
		}
	}
}

func TestALinkThatSlowsDownShortensItsFrames(t *testing.T) {
	asker, holder, near, far := request(t, 0)
	var last atomic.Int64 // the length of the last frame, unless the end of the piece cut it short
	measured := func(chunk []byte, offset int64) bool {
		if offset+int64(len(chunk)) < key.Layout().Length(0) {
			last.Store(int64(len(chunk)) / framesPerRead)
		}
		return true
	}
	for id, rate := range []int64{0, 2 << 20} {
		holder.SetRates(rate, 0)
		near.Send(&wire.Request{ID: uint32(id) + 2, Key: key})
		expect[*wire.Request](holder)
		Upload(far, &wire.Piece{ID: uint32(id) + 2, Key: key}, filler(measured), Coder{})
		expect[committed](asker)
	}
	if last.Load() >= wire.MaxData {
		t.Errorf("on a thin link, frames still have %d bytes", last.Load())
	}
}

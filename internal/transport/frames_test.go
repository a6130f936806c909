package transport

import (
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

package swarm

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

func TestBytesThatWereNotTimedDoNotRaiseTheEstimateOfALink(t *testing.T) {
	now := time.Unix(1e9, 0)
	c := capacity{rate: testRate, sampled: now}
	c.elapse(time.Second)
	c.count(manifest.MinPieceLength)
	c.update(now.Add(time.Second))
	if c.rate != testRate {
		t.Errorf("the estimate went from %d to %.0f", int64(testRate), c.rate)
	}
}

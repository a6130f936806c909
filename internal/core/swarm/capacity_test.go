package swarm

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/wire"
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

func TestAShortSampleRaisesTheEstimateOfAFastLinkUnlessItMayBeALump(t *testing.T) {
	const rate, bytes = 1e9, 128 << 20
	for underWay, raised := range map[int64]bool{bytes / 8: true, bytes: false} {
		now := time.Unix(1e9, 0)
		c := capacity{rate: rate, sampled: now, load: load{open: true, peers: 8, bytes: underWay}}
		c.elapse(2 * shortSampleTime)
		c.count(bytes)
		c.update(now.Add(2 * shortSampleTime))
		if (c.rate > rate) != raised {
			t.Errorf("with %d bytes under way, the estimate went from %.0f to %.0f", underWay, rate, c.rate)
		}
	}
}

func TestConnectionsAreAddedOnlyAsFarAsTheLinkCanUseThem(t *testing.T) {
	for rate, want := range map[float64]int{125e6: 1, 400e6: 3, 12.5e9: 1 + maxNewConnections} {
		r := newRig(1000, 0, 1)
		r.meet(0, r.run(0, 1000))
		r.Flush()
		r.down.rate = rate
		r.addConnections()
		if r.Neighbours() != want {
			t.Errorf("at %.0f bytes a second there are %d links, want %d", rate, r.Neighbours(), want)
		}
	}
}

func TestALowEstimateOfTheDownlinkLeavesRoomToCorrectIt(t *testing.T) {
	r := newRig(100, 0, 1)
	r.down = capacity{rate: 5000, sampled: r.now, reached: true}
	for n := range 2 * minDownloads {
		r.Receive(r.meet(n, r.run(0, 100)), &wire.LinkRates{Up: testRate})
	}
	if r.Flush(); r.down.load.peers < minDownloads {
		t.Errorf("only %d of %d willing neighbours were asked", r.down.load.peers, 2*minDownloads)
	}
}

package swarm

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestOnlyAFastDownloadTakesSeveralWholeFilesAtOnce(t *testing.T) {
	const pieces = 100
	for _, c := range []struct {
		intake      float64
		manyWriters bool
		want        int
	}{{250e6, false, 1}, {1.25e9, false, 2}, {3e9, false, 5}, {3e9, true, 1}, {10e9, true, 3}} {
		r, intake, want := newRig(pieces, 0, 1), c.intake, c.want
		r.manyWriters = c.manyWriters
		link := r.meet(0, r.run(0, pieces))
		for i := range 7 {
			r.key = wiretest.Key(2+i, pieces)
			r.Add(r.key)
			r.Want(r.key, wire.Want{Release: 1})
			r.Load(r.key, wire.Partial, r.run(0, 0))
			r.offerOn(link, r.run(0, pieces))
		}
		r.down.intake, r.neighbours[0].rate = intake, intake
		r.Flush()
		asked := map[source.Key]bool{}
		for _, request := range wiretest.Take[wire.Request](link) {
			asked[request.Key] = true
		}
		if len(asked) != want {
			t.Errorf("at %.0f bytes a second, %d files are asked for, want %d", intake, len(asked), want)
		}
	}
}

func TestAFastDownloadGoesInOrderUnlessANeighbourWantsTheFile(t *testing.T) {
	const pieces = 1000
	for _, alone := range []bool{true, false} {
		r := newRig(pieces, 0, 1)
		holder := r.meet(0, r.run(0, pieces))
		if !alone {
			r.meet(1, r.run(0, 0))
		}
		r.down.intake, r.neighbours[0].rate = 2*fileRate, 2*fileRate
		r.Flush()
		requests, last := wiretest.Take[wire.Request](holder), 0
		for _, request := range requests {
			last = max(last, request.Index)
		}
		if len(requests) != maxRequests || last < 64 != alone {
			t.Errorf("alone: %v; %d requests reach piece %d", alone, len(requests), last)
		}
	}
}

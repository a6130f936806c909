package swarm

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

// Links that stall and start again are the mark of loss. Ones that only stall are not.
func TestOnlyAChokedNodeAsksFewNeighboursAtOnce(t *testing.T) {
	for _, resume := range []bool{true, false} {
		r := newRig(200, 0, 1)
		var links []*wiretest.Link
		for n := range 12 {
			links = append(links, r.meet(n, r.run(0, 200)))
		}
		r.pass(2*stuckAfter, nil)
		if resume {
			r.pass(time.Second/2, func() { links[0].Bytes++; links[1].Bytes++ })
		}
		asked := 0
		for _, link := range links[2:] {
			r.answer(link, Stored)
		}
		r.Flush()
		for _, link := range links {
			asked += len(wiretest.Take[wire.Request](link))
		}
		if few := asked <= minAsked; few != resume {
			t.Errorf("links resumed: %v; %d pieces are asked for", resume, asked)
		}
	}
}

// A slow node falls behind long before its neighbours are done.
func TestANodeStragglesBehindNeighboursThatNeedNothingOfIt(t *testing.T) {
	for name, c := range map[string]struct {
		first, end int // what the neighbours have; the node has the first 40
		want       bool
	}{
		"sealed":         {0, 200, true},
		"well ahead":     {2, 100, true},
		"trading":        {20, 100, false},
		"a little ahead": {0, 43, false},
	} {
		r := newRig(200, 40, 1)
		for n := range 8 {
			r.meet(n, r.run(c.first, c.end))
		}
		if got := r.straggling(); got != c.want {
			t.Errorf("%s: straggling is %v", name, got)
		}
	}
}

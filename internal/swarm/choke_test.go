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

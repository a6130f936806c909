package orders

import (
	"slices"
	"testing"
	"time"
)

func TestOfTwoVersionsWithoutRanksTheLastToArriveStandsIn(t *testing.T) {
	for _, standIns := range [][]uint64{{1, 2}, {2, 1}} {
		c := &copies{byID: map[uint64]*orderedCopy{
			1: {stored: stored{Arrived: time.Unix(1, 0)}}, 2: {stored: stored{Arrived: time.Unix(2, 0)}}, 3: {},
		}}
		l := &lineage{wanted: []uint64{3}, standIns: standIns}
		if c.rank(l); !slices.Equal(l.standIns, []uint64{2}) || c.byID[3].Rank == 0 {
			t.Errorf("%v stand in for a version of rank %d", l.standIns, c.byID[3].Rank)
		}
	}
}

package coding

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheCacheKeepsTheLatestDeltasForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		delta := Delta{Blocks: make([]byte, 1000), Bases: []uint64{1}}
		c := deltaCache{capacity: 3 * delta.footprint()}
		expect := func(when string, want ...bool) {
			for offset, kept := range want {
				if _, found := c.get(Frame{Offset: int64(offset)}); found != kept {
					t.Errorf("%s, frame %d is kept: %v", when, offset, found)
				}
			}
		}
		for _, offset := range []int64{0, 1, 1, 1, 2} {
			c.put(Frame{Offset: offset}, delta)
		}
		expect("with one replaced", true, true, true)
		time.Sleep(keepTime - time.Second)
		c.put(Frame{Offset: 3}, delta)
		time.Sleep(keepTime - time.Second)
		expect("when it is full", false, true, true, true)
		time.Sleep(2 * time.Second)
		expect("after the step", false, false, false, false)
		c.put(Frame{Offset: 0}, Delta{Blocks: make([]byte, c.capacity)})
		expect("after one that is too long", false)
	})
}

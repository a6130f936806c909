package cpu

import "testing"

func TestALargeHeapGathersASmallerShareOfGarbage(t *testing.T) {
	for live, want := range map[uint64]uint64{0: maxPercent, 100 << 20: maxPercent, 200 << 20: 28, 1 << 30: minPercent} {
		if got := garbagePercent(live); got != want {
			t.Errorf("a heap of %d MiB may grow by %d%%, want %d%%", live>>20, got, want)
		}
	}
}

package files

import (
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestTheSparedFilesComeFromAllOverALongList(t *testing.T) {
	var entries []source.Entry
	for size := range int64(10) {
		entries = append(entries, source.Entry{Key: source.Key{Size: size}})
	}
	for most, want := range map[int][]int64{3: {1, 4, 7}, 100: {1, 2, 3, 4, 5, 6, 7, 8, 9}} {
		var got []int64
		for _, e := range spread(entries, most) {
			got = append(got, e.Key.Size)
		}
		if !slices.Equal(got, want) {
			t.Errorf("at most %d of the files have the sizes %v, and not %v", most, got, want)
		}
	}
}

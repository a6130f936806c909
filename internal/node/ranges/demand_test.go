package ranges

import (
	"testing"
	"time"
)

func TestWhichRangesAreLeftToTheSwarm(t *testing.T) {
	const m, size = 1 << 20, 4 << 30
	for name, c := range map[string]struct {
		ranges   [][2]int64
		fetching bool
		// admitted is how many of the first ranges are read from the holders.
		admitted int
	}{
		"the first stage of a pipeline":    {[][2]int64{{0, 8}, {8, 900}, {900, 900 + 90*m}, {900 + 90*m, 900 + 180*m}}, false, 4},
		"a header in equal chunks":         {[][2]int64{{0, 2e6}, {2e6, 4e6}, {4e6, 6e6}, {6e6, 8e6}}, false, 4},
		"equal samples":                    {[][2]int64{{0, 20 * m}, {100 * m, 120 * m}, {200 * m, 220 * m}}, false, 3},
		"a download in chunks":             {[][2]int64{{10 * m, 20 * m}, {0, 10 * m}, {20 * m, 30 * m}}, false, 1},
		"a probe, and chunks in any order": {[][2]int64{{0, 1}, {70 * m, 80 * m}, {20 * m, 30 * m}}, false, 2},
		"a download in a few parts":        {[][2]int64{{0, size / 4}, {size / 4, size / 2}, {size / 2, size / 4 * 3}}, false, 3},
		"a file that is on its way":        {[][2]int64{{0, 32 * m}, {size - 8, size}, {40 * m, 41 * m}}, true, 2},
	} {
		var d demand
		for i, r := range c.ranges {
			if _, admitted := d.add(size, r[0], r[1], c.fetching); admitted != (i < c.admitted) {
				t.Errorf("%s: range %d is admitted: %t", name, i, admitted)
			}
		}
	}
}

func TestNoChunkLooksForRoomAgain(t *testing.T) {
	const m = 10 << 20
	f := &File{service: &Service{demands: newDemands()}, found: time.Now().Add(time.Hour)}
	f.key.Size = 100 * m
	f.NoteNoRoom()
	for i := range int64(100) {
		if !f.Admit(t.Context(), i*m, (i+1)*m, false) {
			t.Fatalf("chunk %d was left to the swarm", i)
		}
	}
}

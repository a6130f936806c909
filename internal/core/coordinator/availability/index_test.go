package availability

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestTheIndexIgnoresFilesBeyondItsBounds(t *testing.T) {
	x, next := newIndex(), wire.Fingerprint(0)
	addNew := func(r *row) bool {
		next++
		clear(x.changed)
		return x.add(r, next, true)
	}
	var last row
	for member := range maxStored / maxStoredPerMember {
		last = row{}
		for range maxStoredPerMember {
			if !addNew(&last) {
				t.Fatalf("member %d is refused after %d files", member, last.count)
			}
		}
		if addNew(&last) {
			t.Fatalf("member %d has %d files", member, last.count)
		}
	}
	var newcomer row
	if addNew(&newcomer) {
		t.Errorf("the index has %d files", len(x.slots))
	}
	if !x.add(&newcomer, 1, true) || x.holders(1) != 2 {
		t.Errorf("in a full index, a known file has %d holders", x.holders(1))
	}
}

package availability

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
)

func TestTheIndexIgnoresAMembersFilesBeyondItsBound(t *testing.T) {
	x, member := newIndex(), row{count: maxStoredPerMember - 1}
	if !x.add(&member, 1, false) || !x.add(&member, 1, true) {
		t.Error("its last file is refused")
	}
	if x.add(&member, 2, true) || x.holders(2) != 0 {
		t.Errorf("it has %d files", member.count)
	}
}

func TestAFullIndexTakesOnlyFilesThatItKnows(t *testing.T) {
	const last, beyond = maxStored, maxStored + 1
	x := newIndex()
	x.slots = make(map[wire.Fingerprint]int32, maxStored)
	for f := range wire.Fingerprint(maxStored - 1) {
		x.slots[f] = 0
	}
	var first, second row
	if !x.add(&first, last, true) || !x.add(&second, last, true) || x.holders(last) != 2 {
		t.Errorf("the last file has %d holders", x.holders(last))
	}
	if x.add(&first, beyond, true) {
		t.Errorf("the index has %d files", len(x.slots))
	}
}

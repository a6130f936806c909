package availability_test

import (
	"errors"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/availability"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// The holder is the coordinator. It evicts the file, and is paused before it has told its replicas.
func TestAPausedMemberIsNotCreditedWithAFileThatItHasJustEvicted(t *testing.T) {
	first := availability.New()
	holder := join(first, 1, wire.Holding{Key: key, State: wire.Sealed})
	account := wire.Account{Key: key}
	account.Holder, account.Held = first.File(key).ChiefHolder()
	first.Update(holder, wire.Holding{Key: key, State: wire.Gone})

	next := availability.New()
	next.Credit(&wire.ReplicateBudget{Term: 1, Accounts: []wire.Account{account}}, []wire.Addr{holder.Addr})
	next.SetDormant(next.Member(holder.Addr))
	var bug error
	if next.MayStore(key) {
		bug = errors.New("pulls of the file would wait for a member that does not have it")
	}
	knownissue.Expect(t, bug)
}

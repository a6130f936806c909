package registry

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Retirements returns the records that some publishes end only to make way for later tags. They need no agreement, since
// without one a publish counts as withdrawn.
func Retirements(ids []PublishID) (records [][]byte) {
	for _, id := range ids {
		records = append(records, encode(record{Retired: &id}))
	}
	return records
}

// withdrawals returns the records that a change ends its publishes by name. They outrank retirements, earlier or later.
func (c Change) withdrawals() (records [][]byte) {
	for i := 0; c.Withdraws && i < len(c.Commit); i++ {
		records = append(records, encode(record{Withdrawn: new(IDOf(c.Commit[i]))}))
	}
	return records
}

// Retired reports whether every publish of a binding has made way for later tags, and nobody has withdrawn it by name.
func (t *Table) Retired(b wire.Binding) bool {
	return !slices.ContainsFunc(t.publishes(Key(b)), func(p wire.Binding) bool { return !t.retired[IDOf(p)] || t.withdrawn[IDOf(p)] })
}

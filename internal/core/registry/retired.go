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

// Retired reports whether every publish of a binding has such a record, so that nobody has withdrawn it by name.
func (t *Table) Retired(b wire.Binding) bool {
	return !slices.ContainsFunc(t.publishes(Key(b)), func(publish wire.Binding) bool { return !t.retired[IDOf(publish)] })
}

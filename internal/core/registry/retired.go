package registry

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// reasons returns the records that say why a change ends its publishes. A withdrawal outranks a retirement, earlier or later.
func (c Change) reasons() (records [][]byte) {
	for _, b := range c.Commit {
		if c.Withdraws {
			records = append(records, encode(record{Withdrawn: new(IDOf(b))}))
		} else if c.Retires {
			records = append(records, encode(record{Retired: new(IDOf(b))}))
		}
	}
	return records
}

// Retired reports whether every publish of a binding has made way for later tags, and nobody has withdrawn it by name.
func (t *Table) Retired(b wire.Binding) bool {
	return !slices.ContainsFunc(t.publishes(Key(b)), func(p wire.Binding) bool { return !t.retired[IDOf(p)] || t.withdrawn[IDOf(p)] })
}

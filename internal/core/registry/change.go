package registry

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Change is one command of the state machine. It sets one field. Every change may be applied twice, or late, and then does
// no more than it would have done at once.
//
// Its encoding is stored in the voters' logs, so a field may be added and never changed. A voter that met a field of a later
// release would fall out of step with the others, so a new kind of change must wait until all voters know it.
type Change struct {
	// Bind is a proposal. It is merged unless [Table.Bind] refuses it.
	Bind *wire.Binding `json:"bind,omitempty"`
	// Merge has publishes that were decided before: by another site, by an unpublish, or in a table that was lost.
	Merge []wire.Binding `json:"merge,omitempty"`
}

// Encode returns the change as a command for the log.
func (c Change) Encode() []byte {
	command, _ := json.Marshal(c) // It is plain data.
	return command
}

// DecodeChange undoes Encode.
func DecodeChange(command []byte) (c Change, _ error) {
	if err := json.Unmarshal(command, &c); err != nil {
		return Change{}, fmt.Errorf("a change of published names: %w", err)
	}
	return c, nil
}

// Apply makes a change, and returns the publishes that are new or different. Equal tables give equal results.
func (t *Table) Apply(c Change) (changed []wire.Binding) {
	merge := func(b wire.Binding) {
		if merged, news := t.Merge(b); news {
			changed = append(changed, merged)
		}
	}
	if c.Bind != nil {
		if bound, err := t.Bind(*c.Bind); err == nil {
			merge(bound)
		}
	}
	for _, b := range c.Merge {
		merge(b)
	}
	return changed
}

// Snapshot returns the change that makes this table of an empty one. It is the same for equal tables.
func (t *Table) Snapshot() Change {
	var all []wire.Binding
	for i := range t.buckets {
		for _, key := range slices.Sorted(maps.Keys(t.buckets[i].publishes)) {
			all = append(all, slices.SortedFunc(slices.Values(t.publishes(key)), func(a, b wire.Binding) int {
				return cmp.Compare(a.Nonce, b.Nonce)
			})...)
		}
	}
	return Change{Merge: all}
}

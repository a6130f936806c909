package registry

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// A tentative binding whose keepers have let go is abandoned: only its own publisher could still confirm it. It holds its tag,
// because a site that is cut off may have confirmed it already. Once every site has answered, a publisher of other files
// commits a Free change. The abandoned publish then holds no tag, and can no longer be confirmed.

// Abandoned returns the publishes of other files that a proposal must free before it can have its tag. It returns none if the tag
// is free, or is held by a binding that is or will be confirmed.
func (t *Table) Abandoned(proposal wire.Binding) (abandoned []wire.Binding) {
	for _, b := range t.contenders(t.Entered(proposal.Name)) {
		if b.Tag != proposal.Tag {
			continue
		}
		if !b.Tentative || Key(b) == Key(proposal) || !t.isAbandoned(IDOf(b)) {
			return nil
		}
		abandoned = append(abandoned, t.publishes(Key(b))...)
	}
	return abandoned
}

// isAbandoned reports whether some keeper has let go of a publish, or the publish has been freed.
func (t *Table) isAbandoned(id PublishID) bool { return t.lapses[id] != nil || t.freed[id] }

// isFreed reports whether a publish has given up its tag.
func (t *Table) isFreed(id PublishID) bool {
	publish, entered := t.Publish(id)
	return t.freed[id] && (!entered || publish.Tentative)
}

// contenders leaves out the bindings of which every publish has been freed.
func (t *Table) contenders(entered []wire.Binding) []wire.Binding {
	holdsTag := func(publish wire.Binding) bool { return !t.isFreed(IDOf(publish)) }
	return slices.DeleteFunc(slices.Clone(entered), func(b wire.Binding) bool {
		return b.Tentative && !slices.ContainsFunc(t.publishes(Key(b)), holdsTag)
	})
}

package registry

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// Step is a tag, with its place among those of its name. The zero value comes before them all.
type Step struct {
	Tag      string `json:"tag"`
	Sequence uint64 `json:"sequence"`
}

// StepOf returns a binding's place.
func StepOf(b wire.Binding) Step { return Step{b.Tag, b.Sequence} }

// Compare is positive if the step is later than another. Ties arise when both sides of a split publish. The longer tag is then the
// later, so that step-1000 follows step-900.
func (s Step) Compare(other Step) int {
	return cmp.Or(cmp.Compare(s.Sequence, other.Sequence), cmp.Compare(len(s.Tag), len(other.Tag)), strings.Compare(s.Tag, other.Tag))
}

// After reports whether the step is later than another.
func (s Step) After(other Step) bool { return s.Compare(other) > 0 }

// Unbroken returns the confirmed bindings of a name, the earliest first. After a given step, it stops at the first that follows
// one which the table lacks. A keeper, for one, hears of its own tag before it has caught up on the others.
func (t *Table) Unbroken(name string, after Step) (bindings []wire.Binding) {
	lacking := 0
	entered := t.Entered(name)
	slices.Reverse(entered)
	for earlier, b := range entered {
		missing := b.Place - 1 - earlier
		if missing > lacking && StepOf(b).After(after) {
			break
		}
		if lacking = max(lacking, missing); !b.Tentative {
			bindings = append(bindings, b)
		}
	}
	return bindings
}

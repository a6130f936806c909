package budget

import (
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Leases are written ahead, so a new coordinator inherits some that were never sent. It counts their pieces as paid only until
// each fetcher has said what it has and is fetching. Otherwise any silent member would be taken to hold them.

// maxInheritedLeases is the most that one account keeps apart. The pieces of any more are simply paid.
const maxInheritedLeases = 256

// inheritLeases adds an earlier coordinator's leases to an account that has inherited pieces.
func (b *Book) inheritLeases(a *account, from wire.Account) {
	for _, l := range from.Leased {
		switch {
		case slices.Contains(a.inheritedLeases, l):
		case l.To == 0 || len(a.inheritedLeases) == maxInheritedLeases:
			addLeased(a.inherited, l)
		default:
			a.inheritedLeases = append(a.inheritedLeases, l)
			if !slices.Contains(b.leasedTo[l.To], from.Key) {
				b.leasedTo[l.To] = append(b.leasedTo[l.To], from.Key)
			}
		}
	}
}

// Accounted says that a member has reported all that it holds and is fetching, and has not restarted since it could last have had
// another coordinator's lease. The leases to it that were inherited then show nothing more.
func (b *Book) Accounted(member wire.Tag) {
	for _, key := range b.leasedTo[member] {
		if a := b.accounts[key]; a != nil {
			a.inheritedLeases = slices.DeleteFunc(a.inheritedLeases, func(l wire.Leased) bool { return l.To == member })
			b.Touch(key)
		}
	}
	delete(b.leasedTo, member)
}

// InheritsLease reports whether some file of a kind has an inherited lease whose fetcher has yet to account for it.
func (b *Book) InheritsLease(kind source.Kind) bool {
	for _, keys := range b.leasedTo {
		if slices.ContainsFunc(keys, func(key source.Key) bool { return key.Kind == kind }) {
			return true
		}
	}
	return false
}

// addLeased adds the pieces of some leases to a set.
func addLeased(pieces *bitset.BitSet, leases ...wire.Leased) {
	for _, l := range leases {
		pieces.InPlaceUnion(bitset.New(pieces.Len()).FlipRange(uint(l.First), uint(l.First+l.Count)))
	}
}

package registry

import (
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// What has two keepers is a whole release, or one share of a large release that was published in parts. Both are called a binding
// here, and a share has [wire.Binding.Share] set. So all that places, counts, repairs and trims copies treats them alike.

const (
	// minDivided is the size below which a release is kept whole. It is then lost only with one pair of machines, and not with any of many.
	minDivided = 64 << 20
	// shareBits are the bits of a share's key that have its number.
	shareBits = 2*wire.MaxShares - 1
)

// CopyKey names the copies of a binding, or of one of its shares.
func CopyKey(b wire.Binding) uint64 {
	if b.Share == 0 {
		return Key(b)
	}
	return divisionKey(b) | uint64(b.Share)
}

func divisionKey(b wire.Binding) uint64 { return hash(Key(b), b.Division) &^ shareBits }

// division is one way in which the binding with a key has been published.
type division struct {
	key uint64
	wire.Division
}

// Shares returns what a publish needs two keepers for: each of its shares, or itself.
func Shares(publish wire.Binding) (shares []wire.Binding) {
	if publish.Share = 0; publish.Division == "" {
		return []wire.Binding{publish}
	}
	for _, publish.Share = range publish.Division.Shares() {
		shares = append(shares, publish)
	}
	return shares
}

// LiveShares returns the Shares of the live publishes of the binding with a key. Those have one division, unless they have raced.
func (t *Table) LiveShares(key uint64) (shares []wire.Binding) {
	var seen []wire.Division
	for _, publish := range t.publishes(key) {
		if publish.Live() && !slices.Contains(seen, publish.Division) {
			seen = append(seen, publish.Division)
			shares = append(shares, Shares(t.representative(key, publish.Division))...)
		}
	}
	return shares
}

// representative returns the publish that stands for those of a binding that have a division.
func (t *Table) representative(key uint64, d wire.Division) wire.Binding {
	all := t.publishes(key)
	return standIn(slices.DeleteFunc(slices.Clone(all), func(b wire.Binding) bool { return b.Division != d }), all)
}

// share is Get for the key of a share.
func (t *Table) share(key uint64) (b wire.Binding, found bool) {
	d, known := t.divisions[key&^shareBits]
	if !known || !slices.ContainsFunc(t.publishes(d.key), func(b wire.Binding) bool { return b.Division == d.Division }) {
		return b, false
	}
	b = t.representative(d.key, d.Division)
	b.Share = int(key & shareBits)
	return b, true
}

// ShareOf returns the share for the files of a part. Neighbouring parts have the same one if there are too many.
func ShareOf(part source.Part) int {
	return (part.Index-1)*min(part.Count, wire.MaxShares)/part.Count + 1
}

// IsDivided reports whether a release of some size, in so many parts, is kept in shares.
func IsDivided(size int64, parts int) bool { return parts > 1 && size >= minDivided }

// Divide returns the division of a release in so many parts, given the first part that has each file. ByParts is false if their paths
// are too mixed for that. The shares are then runs of equal size, and as many as a division has room for.
func Divide(files []source.Entry, parts []int, count int) (_ wire.Division, byParts bool) {
	var size int64
	byPath := make(map[string]int, len(files))
	for i, e := range files {
		size, byPath[e.Path] = size+e.Key.Size, ShareOf(source.Part{Index: parts[i], Count: count})
	}
	if !IsDivided(size, count) {
		return "", false
	}
	files = wire.ShareOrder(files)
	shares := make([]int, len(files))
	for i, e := range files {
		shares[i] = byPath[e.Path]
	}
	if d, ok := wire.Divide(shares); ok {
		return d, true
	}
	for runs := min(count, wire.MaxShares); ; runs-- { // One run always fits.
		shareSize, before := size/int64(runs)+1, int64(0)
		for i, e := range files {
			shares[i], before = int(before/shareSize)+1, before+e.Key.Size
		}
		if d, ok := wire.Divide(shares); ok {
			return d, false
		}
	}
}

package availability

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// File is one file across the site.
type File struct {
	Key      source.Key
	Layout   manifest.Layout
	Holdings []*Holding

	wanters int  // the holdings that want it, silent ones included
	listed  bool // in Tracker.wanted
	all     *bitset.BitSet
	sums    sums
	tally   *Tally // nil when out of date
	// discounted are the holdings of accused members, and judged is set while that list is up to date.
	discounted []*Holding
	judged     bool
	touched    uint64 // one more than Tracker.round, while the file is in Tracker.changed

	tracker     *Tracker
	fingerprint wire.Fingerprint
	active      bool      // in Tracker.active
	needed      time.Time // when the site last used the file
	asked       uint64    // the InventoryRequest that named it, or zero
	searched    uint64    // see Tracker.Need
	mayBeStored bool      // when it was last reviewed as wanted
}

// Tally sums up a file's holdings, leaving out those of accused members. Twice ⊆ Once ⊆ Paid.
type Tally struct {
	// Once and Twice are the pieces that at least one, and at least two, usable members hold.
	Once, Twice *bitset.BitSet
	// Paid are the pieces that the site may already have, so that fetching them from the origin costs slack. It adds to
	// Once the pieces of silent members, and every piece if some member has an unproven copy.
	Paid *bitset.BitSet

	// These list usable members only.
	Wanters, Unproven, Doubted, Sealed []*Holding
	// Wants are the distinct wants of the Wanters, without their credentials.
	Wants  []wire.Want
	Askers Askers
	// SilentSealed is set if a silent member has sealed the file.
	SilentSealed bool
}

// Askers counts the usable members that wait for a file: those whose uplinks are proven, or slow, and those that are not
// spot machines.
type Askers struct{ Proven, Slow, Lasting int32 }

// All returns the set of all the file's pieces. The caller must not change it.
func (f *File) All() *bitset.BitSet {
	if f.all == nil {
		f.all = f.None().SetAll()
	}
	return f.all
}

// None returns a new, empty set of the file's pieces.
func (f *File) None() *bitset.BitSet { return bitset.New(uint(f.Layout.Pieces())) }

// Run returns a new set of consecutive pieces.
func (f *File) Run(first, count int) *bitset.BitSet {
	return f.None().FlipRange(uint(first), uint(first+count))
}

// Bytes returns the total length of some of the file's pieces.
func (f *File) Bytes(pieces *bitset.BitSet) int64 {
	n := int64(pieces.Count()) * f.Layout.PieceLength
	if last := f.Layout.Pieces() - 1; last >= 0 && pieces.Test(uint(last)) {
		n -= f.Layout.PieceLength - f.Layout.Length(last)
	}
	return n
}

// Tally returns the file's sums. The caller must not change them. The sets stay as they are, but the lists are good only
// until the tracker next changes.
func (f *File) Tally() *Tally {
	if f.discount(); f.tally == nil {
		f.tally = f.sums.tally(f)
	}
	return f.tally
}

func (s *sums) tally(f *File) *Tally {
	return &Tally{
		Once: s.usable.positive(f), Twice: s.usable.halved().positive(f), Paid: s.paid.positive(f),
		Wanters: s.lists[asWanter], Unproven: s.lists[asUnproven], Doubted: s.lists[asDoubted], Sealed: s.lists[asSealed],
		Wants: s.wants.values, Askers: s.askers, SilentSealed: s.silentSealed > 0,
	}
}

func (f *File) list(as role) []*Holding {
	f.discount()
	return f.sums.lists[as]
}

// Helpers returns the holdings that are there only for others. The list is as those of a Tally.
func (f *File) Helpers() []*Holding { return f.list(asHelper) }

// SlowHolders returns the usable holdings of members whose uplinks are slow. The list is as those of a Tally.
func (f *File) SlowHolders() []*Holding { return f.list(asSlow) }

// Identifiers returns the distinct identifiers of the file's copies, and whether a usable, sealed copy has yet to give its own.
func (f *File) Identifiers() (ids []manifest.Hash, more bool) {
	return f.sums.ids.values, len(f.list(asUnidentified)) > 0
}

// AtRisk returns a new set of the pieces that usable members hold, none of which has proved its uplink.
func (f *File) AtRisk() *bitset.BitSet { return f.Tally().Once.Difference(f.sums.proven.positive(f)) }

// Lacked returns a new set of the pieces that some usable member is waiting for.
func (f *File) Lacked() *bitset.BitSet {
	wanters := len(f.list(asWanter))
	return f.sums.waiting.other(f, wanters)
}

// HeldOnlyBy returns a new set of the pieces that some distinct holdings have, and no other usable one.
func (f *File) HeldOnlyBy(holdings []*Holding) *bitset.BitSet {
	once, others := f.Tally().Once, f.sums.usable.clone()
	for _, h := range holdings {
		others.replace(h.counted.usable, nil)
	}
	return once.Difference(others.positive(f))
}

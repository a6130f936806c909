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
	tally   *Tally // nil when out of date

	tracker     *Tracker
	fingerprint wire.Fingerprint
	active      bool      // in Tracker.active
	needed      time.Time // when the site last used the file
	asked       uint64    // the InventoryRequest that named it, or zero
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
	// SilentSealed is set if a silent member has sealed the file.
	SilentSealed bool
}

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

// Tally returns the file's sums. The caller must not change them.
func (f *File) Tally() *Tally {
	if f.tally == nil {
		f.tally = &Tally{Once: f.None(), Twice: f.None(), Paid: f.None()}
		f.discount()
		for _, h := range f.Holdings {
			f.tally.add(h)
		}
	}
	return f.tally
}

func (t *Tally) add(h *Holding) {
	if h.discounted {
		return
	}
	if !h.Member.present {
		t.Paid.InPlaceUnion(h.Held())
		if h.State == wire.Unproven && !h.Member.dormant {
			t.Paid.SetAll()
		}
		t.SilentSealed = t.SilentSealed || (h.State == wire.Sealed && !h.Member.dormant)
		return
	}
	once := t.Once.Words()
	twice := t.Twice.Words()
	paid := t.Paid.Words()
	for i, word := range h.Held().Words() {
		twice[i] |= once[i] & word
		once[i] |= word
		paid[i] |= word
	}
	if h.Wants() {
		t.Wanters = append(t.Wanters, h)
	}
	switch h.State {
	case wire.Unproven:
		t.Unproven = append(t.Unproven, h)
		t.Paid.SetAll()
	case wire.Doubted:
		t.Doubted = append(t.Doubted, h)
	case wire.Sealed:
		t.Sealed = append(t.Sealed, h)
	default:
	}
}

package budget

import (
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// lentRecord is the pieces of a file that helpers of this site have been sent to fetch for other sites. They stay paid,
// and keep the file's account open, although no member holds them. So the replicas have them too, and a new coordinator
// allows for them before the helpers have reported.
type lentRecord struct {
	pieces *bitset.BitSet
	last   time.Time
}

// MayLend reports whether the book has room to record what is lent of a file. If so, Lent no longer returns nil for it.
func (b *Book) MayLend(now time.Time, key source.Key) bool {
	if b.lent[key] != nil {
		return true
	}
	for other, r := range b.lent {
		if now.Sub(r.last) > wire.LentLife {
			delete(b.lent, other)
			b.Touch(other)
		}
	}
	if len(b.lent) == wire.MaxLent {
		return false
	}
	b.lent[key] = &lentRecord{pieces: bitset.New(uint(key.Layout().Pieces())), last: now}
	return true
}

// NoteLent records pieces that were fetched for other sites, under this coordinator or an earlier one.
func (b *Book) NoteLent(now time.Time, key source.Key, pieces *bitset.BitSet) {
	if b.MayLend(now, key) {
		b.lent[key].pieces.InPlaceUnion(pieces)
		b.lent[key].last = now
		b.Touch(key)
	}
}

// Lend is NoteLent for a lease of this coordinator's.
func (b *Book) Lend(now time.Time, key source.Key, pieces *bitset.BitSet) {
	b.NoteLent(now, key, pieces)
	if len(b.newLoans) < wire.MaxLent {
		b.newLoans = append(b.newLoans, wire.LentPieces{Key: key, Pieces: wire.Pack(pieces)})
	}
}

// NewLoans returns what Lend has been given since the last call. Earlier loans are not passed on, or they would never grow old.
func (b *Book) NewLoans() (loans []wire.LentPieces) {
	loans, b.newLoans = b.newLoans, nil
	return loans
}

// Lent returns the pieces of a file that the site has lent, or nil. The caller must not change them.
func (b *Book) Lent(key source.Key) *bitset.BitSet {
	if r := b.lent[key]; r != nil {
		return r.pieces
	}
	return nil
}

// ForgetLent lets some lent pieces be fetched again, at no cost to the slack.
func (b *Book) ForgetLent(key source.Key, pieces *bitset.BitSet) {
	if pieces.Any() {
		b.lent[key].pieces.InPlaceDifference(pieces)
		b.Touch(key)
	}
}

package availability

import (
	"iter"
	"math/bits"

	"github.com/kettle-swarm/kettle/internal/wire"
)

// These bound what members can make the index remember. Files beyond them are ignored.
const (
	maxStoredPerMember = 1 << 22 // An added file has two keys.
	maxStored          = 1 << 23
)

// index records which members store which files, for the files that nobody is using. Each distinct file has a slot,
// and each member has two bits for each slot, so 1,000 members that store 60,000 files take 17 MB.
type index struct {
	slots   map[wire.Fingerprint]int32
	entries []entry
	free    []int32
	// changed are the files that have come, gone or had another holder named, since the replicas were told.
	changed map[wire.Fingerprint]struct{}
	// added counts the copies that have ever been added.
	added uint64
}

type entry struct {
	fingerprint wire.Fingerprint
	holders     int32
	// named is the holder that the replicas are told of: a paused one, the first, the only one, or else none. Tags is
	// the XOR of all holders' tags, which gives the only one without a search.
	named, tags wire.Tag
}

// row is one member's part of the index. Slots are handed out in order of arrival, so the files that only other
// members store lie together, and their blocks stay nil.
type row struct {
	tag    wire.Tag // the member's
	paused bool     // the member seems to be, and so is named before others
	blocks []*block
	count  int
}

const blockSlots = 4096

type block struct{ stored, sealed [blockSlots / 64]uint64 }

func newIndex() index {
	return index{slots: map[wire.Fingerprint]int32{}, changed: map[wire.Fingerprint]struct{}{}}
}

// holders counts the members that store a file.
func (x *index) holders(f wire.Fingerprint) int {
	if slot, ok := x.slots[f]; ok {
		return int(x.entries[slot].holders)
	}
	return 0
}

// add records that a member stores a file. It reports whether there was room.
func (x *index) add(r *row, f wire.Fingerprint, sealed bool) bool {
	slot, known := x.slots[f]
	if !known || r.state(slot) == wire.Gone {
		if r.count == maxStoredPerMember || (!known && len(x.slots) == maxStored) {
			return false
		}
		if !known {
			slot = x.allocate(f)
		}
		if !known || r.paused {
			x.name(slot, r.tag)
		}
		x.entries[slot].holders++
		x.entries[slot].tags ^= r.tag
		r.count++
		x.added++
	}
	r.set(slot, true, sealed)
	return true
}

func (x *index) name(slot int32, holder wire.Tag) {
	if e := &x.entries[slot]; e.named != holder {
		e.named = holder
		x.changed[e.fingerprint] = struct{}{}
	}
}

func (x *index) allocate(f wire.Fingerprint) int32 {
	slot := int32(len(x.entries))
	if last := len(x.free) - 1; last >= 0 {
		slot = x.free[last]
		x.free = x.free[:last]
	} else {
		x.entries = append(x.entries, entry{})
	}
	x.entries[slot] = entry{fingerprint: f}
	x.slots[f] = slot
	x.changed[f] = struct{}{}
	return slot
}

// remove records that a member does not store a file.
func (x *index) remove(r *row, f wire.Fingerprint) {
	if slot, ok := x.slots[f]; ok && r.state(slot) != wire.Gone {
		r.set(slot, false, false)
		r.count--
		x.release(slot, r.tag)
	}
}

// clear empties a member's row.
func (x *index) clear(r *row) {
	for slot := range r.slots() {
		x.release(slot, r.tag)
	}
	*r = row{tag: r.tag, paused: r.paused}
}

func (x *index) release(slot int32, by wire.Tag) {
	e := &x.entries[slot]
	e.holders--
	e.tags ^= by
	named := e.named
	switch {
	case e.holders == 0:
		delete(x.slots, e.fingerprint)
		x.free = append(x.free, slot)
	case e.holders == 1:
		e.named = e.tags
	case named == by:
		e.named = 0
	}
	if e.holders == 0 || e.named != named {
		x.changed[e.fingerprint] = struct{}{}
	}
}

// state returns Sealed or Unproven if the member stores the file in a slot, and otherwise Gone.
func (r *row) state(slot int32) wire.State {
	i, word, bit := locate(slot)
	switch {
	case i >= len(r.blocks) || r.blocks[i] == nil || r.blocks[i].stored[word]&bit == 0:
		return wire.Gone
	case r.blocks[i].sealed[word]&bit == 0:
		return wire.Unproven
	default:
		return wire.Sealed
	}
}

func (r *row) set(slot int32, stored, sealed bool) {
	i, word, bit := locate(slot)
	for len(r.blocks) <= i {
		r.blocks = append(r.blocks, nil)
	}
	if r.blocks[i] == nil {
		r.blocks[i] = &block{}
	}
	b := r.blocks[i]
	b.stored[word] &^= bit
	b.sealed[word] &^= bit
	if stored {
		b.stored[word] |= bit
	}
	if sealed {
		b.sealed[word] |= bit
	}
}

// slots yields the slots of the files that the member stores.
func (r *row) slots() iter.Seq[int32] {
	return func(yield func(int32) bool) {
		for i, b := range r.blocks {
			for w := 0; b != nil && w < len(b.stored); w++ {
				for word := b.stored[w]; word != 0; word &= word - 1 {
					if !yield(int32(i*blockSlots + w*64 + bits.TrailingZeros64(word))) {
						return
					}
				}
			}
		}
	}
}

func locate(slot int32) (block, word int, bit uint64) {
	return int(slot / blockSlots), int(slot % blockSlots / 64), 1 << (slot % 64)
}

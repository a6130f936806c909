package availability

import (
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member that is paused when the coordinator changes cannot say what it holds, and it may have been the coordinator
// itself. So the replicas' copy names one holder of each file. The successor credits that member with the file until it
// reports or dies, just as if it had reported and then fallen silent.
//
// Only the copy of the latest term is believed. An older one may name a member that has since evicted the file, and
// pulls would wait for that member in vain.

// ChiefHolder returns the member for the replicas to know of, if any, with its pieces unless it has all. A part is
// worth naming only while much of the file has no second copy, since the slack covers the rest.
func (f *File) ChiefHolder() (wire.Tag, wire.Bits) {
	tally := f.Tally()
	whole := len(tally.Sealed) > 0 || tally.SilentSealed
	if !whole && f.Bytes(tally.Paid.Difference(tally.Twice)) <= f.Key.Size/8 {
		return 0, nil
	}
	var chief *Holding
	var most uint
	for _, h := range f.Holdings {
		if h.discounted || h.Helping == wire.Cached || (whole && h.State != wire.Sealed) {
			continue
		}
		// Among equals, one that is silent already is the likeliest to be unable to speak for itself.
		if n := h.Held().Count(); n > most || (n > 0 && n == most && chief.Member.present && !h.Member.present) {
			chief, most = h, n
		}
	}
	switch {
	case chief == nil:
		return 0, nil
	case chief.State == wire.Sealed:
		return chief.Member.stored.tag, nil
	default:
		return chief.Member.stored.tag, wire.Pack(chief.Held())
	}
}

// Credit gives the members that have yet to report the files for which an earlier coordinator's copy names them.
func (t *Tracker) Credit(replica *wire.ReplicateBudget, members []wire.Addr) {
	if replica.Term == 0 || replica.Term < max(t.hearsayTerm, t.situation.ForeignTerm) {
		return
	}
	t.dropHearsayBefore(replica.Term)
	t.hearsayTerm = replica.Term
	unheard := map[wire.Tag]*Member{}
	for _, addr := range members {
		if m := t.Member(addr); m.Reported.IsZero() && m.stored.tag != 0 {
			unheard[m.stored.tag] = m
		}
	}
	if replica.Stored != nil {
		for fingerprint, file := range replica.Stored.All() {
			m, f := unheard[file.Holder], t.fingerprints[fingerprint]
			if m != nil && (f == nil || m.holdings[f.Key] == nil) {
				t.index.add(&m.stored, fingerprint, true)
			}
		}
	}
	for _, a := range replica.Accounts {
		switch m := unheard[a.Holder]; {
		case m == nil:
		case a.Held != nil:
			t.index.remove(&m.stored, wire.FingerprintOf(a.Key))
			t.Update(m, wire.Holding{Key: a.Key, State: wire.Partial, Held: a.Held})
		default:
			t.Update(m, wire.Holding{Key: a.Key, State: wire.Gone})
			t.index.add(&m.stored, wire.FingerprintOf(a.Key), true)
		}
	}
}

// dropHearsayBefore forgets what members were credited with, if that was on the word of an earlier term.
func (t *Tracker) dropHearsayBefore(term uint64) {
	if t.hearsayTerm == 0 || t.hearsayTerm >= term {
		return
	}
	t.hearsayTerm = 0
	for _, m := range t.order {
		if m.Reported.IsZero() {
			t.Clear(m)
		}
	}
}

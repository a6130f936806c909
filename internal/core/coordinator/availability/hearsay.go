package availability

import (
	"maps"
	"slices"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A member that is paused when the coordinator changes cannot say what it holds, and it may have been the coordinator
// itself. So the replicas' copy names one holder of each file. The successor credits that member with the file until it
// reports or dies, just as if it had reported and then fallen silent.
//
// Only the copy of the latest term is believed. An older one may name a member that has since evicted the file, and
// pulls would wait for that member in vain.
//
// A member that is known to be paused is named before any other. The whole site also keeps on disk all that it holds,
// since it cannot speak for itself if the replicas are lost; see OfPaused.

// maxOfPaused bounds the files in the record of paused members, so that it fits in one message.
const maxOfPaused = 1 << 20

// SetPaused says that a silent member seems to be paused. That lasts until it is present or dead.
func (t *Tracker) SetPaused(m *Member) {
	if m.stored.paused || m.present {
		return
	}
	m.stored.paused = true
	t.paused = append(t.paused, m)
	t.coverageChanged, t.pausedChanged = true, true
	m.recount()
	for slot := range m.stored.slots() {
		t.index.name(slot, m.stored.tag)
	}
}

// unpause takes the end of a member's pause. Its files go to the other paused members' names, if they have them.
func (t *Tracker) unpause(m *Member) {
	if !m.stored.paused {
		return
	}
	m.stored.paused = false
	delete(t.saved, m)
	t.paused = slices.DeleteFunc(t.paused, func(other *Member) bool { return other == m })
	t.coverageChanged, t.pausedChanged = true, true
	for _, other := range t.paused {
		for slot := range other.stored.slots() {
			if named := t.index.entries[slot].named; named == 0 || named == m.stored.tag {
				t.index.name(slot, other.stored.tag)
			}
		}
	}
}

// reticence is highest for the members that are likeliest to be unable to speak for themselves to a new coordinator.
func (m *Member) reticence() int {
	switch {
	case m.stored.paused:
		return 2
	case !m.present:
		return 1
	default:
		return 0
	}
}

// SilentHolders returns the holdings of the members that are not present. The caller must not change the list.
func (f *File) SilentHolders() []*Holding { return f.list(asSilent) }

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
	candidates := f.Holdings
	if whole {
		candidates = f.list(asSilent)
		if i := slices.IndexFunc(tally.Sealed, func(h *Holding) bool { return h.Helping != wire.Cached }); i >= 0 {
			candidates = append(slices.Clip(candidates), tally.Sealed[i])
		}
	}
	for _, h := range candidates {
		if h.discounted || h.Helping == wire.Cached || (whole && h.State != wire.Sealed) {
			continue
		}
		if n := h.Held().Count(); n > most || (n > 0 && n == most && h.Member.reticence() > chief.Member.reticence()) {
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
	t.credit(replica, members)
}

// CreditSaved is Credit for what a node has kept on disk. Terms start again with a site, so it goes by the edition of that
// node's roster, which rises whenever a pause ends.
func (t *Tracker) CreditSaved(saved *wire.ReplicateBudget, edition uint64, members []wire.Addr) {
	members = slices.DeleteFunc(members, func(addr wire.Addr) bool {
		m := t.Member(addr)
		return !m.Reported.IsZero() || saved.Stored == nil || !slices.Contains(saved.Stored.Paused, m.stored.tag)
	})
	for _, addr := range members {
		t.saved[t.Member(addr)] = max(t.saved[t.Member(addr)], edition)
	}
	t.credit(saved, members)
}

// DropSavedBefore forgets what members were credited with on the word of a disk with an earlier edition of the roster.
func (t *Tracker) DropSavedBefore(edition uint64) {
	for _, m := range t.paused {
		if from, saved := t.saved[m]; saved && from < edition {
			delete(t.saved, m)
			t.Clear(m)
		}
	}
}

// OfPaused returns the record of all that paused members hold, or nil if they hold nothing. It does so only if that may have
// changed since the last call.
func (t *Tracker) OfPaused() (record *wire.ReplicateBudget, changed bool) {
	if changed, t.pausedChanged = t.pausedChanged, false; !changed {
		return nil, false
	}
	record = &wire.ReplicateBudget{Saved: true, Stored: &wire.StoredFiles{}}
	files := 0
	for _, m := range t.paused {
		before, whole := files, wire.StoredFile{Whole: true, Holder: m.stored.tag}
		for _, key := range slices.SortedFunc(maps.Keys(m.holdings), source.Key.Compare) {
			h := m.holdings[key]
			switch {
			case files == maxOfPaused || h.Helping == wire.Cached:
			case h.State == wire.Sealed:
				record.Stored.Add(h.file.fingerprint, whole)
				files++
			case h.State == wire.Partial && h.held.Any() && len(record.Accounts) < maxWants:
				record.Accounts = append(record.Accounts, wire.Account{Key: key, Holder: m.stored.tag, Held: wire.Pack(h.held)})
				files++
			}
		}
		for slot := range m.stored.slots() {
			if files < maxOfPaused {
				record.Stored.Add(t.index.entries[slot].fingerprint, whole)
				files++
			}
		}
		if files > before {
			record.Stored.Paused = append(record.Stored.Paused, m.stored.tag)
		}
	}
	if files == 0 {
		return nil, true
	}
	return record, true
}

func (t *Tracker) credit(replica *wire.ReplicateBudget, members []wire.Addr) {
	t.pausedChanged = true
	unheard := map[wire.Tag]*Member{}
	for _, addr := range members {
		if m := t.Member(addr); m.Reported.IsZero() && m.stored.tag != 0 {
			unheard[m.stored.tag] = m
		}
	}
	if replica.Stored != nil {
		for _, tag := range replica.Stored.Paused {
			if m := unheard[tag]; m != nil {
				t.SetPaused(m)
			}
		}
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
		if _, saved := t.saved[m]; m.Reported.IsZero() && !saved {
			t.Clear(m)
		}
	}
}

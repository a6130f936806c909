package storage

import (
	"bytes"
	"context"
	"fmt"
	"slices"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file gives back the room of the rows that are not needed, by copying the others to a new pack.
//
// Invariant: a row leaves the disk only if its file has been removed, or has a durable copy that has just been read from the disk and
// found right, or is cache and reads wrong. Any other row of which no right copy can be made keeps its whole pack.

// BrokenPacks returns the packs that [Store.Repack] would change: those with a row whose file has been removed or has left it, those
// that have no file's data, and those with a bad table. With squeeze, any spare row counts. It does no I/O.
func (s *Store) BrokenPacks(squeeze bool) []source.Key {
	var empty, broken []source.Key // The empty ones go first, since the others need room.
	for _, p := range s.packs.all() {
		if shrinks, used := s.wouldShrink(p, squeeze); shrinks && used {
			broken = append(broken, p.key)
		} else if shrinks {
			empty = append(empty, p.key)
		}
	}
	return append(empty, broken...)
}

func (s *Store) wouldShrink(p *storedPack, squeeze bool) (shrinks, used bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs.mu.Lock()
	defer s.packs.mu.Unlock()
	if !p.untidy && !p.torn && !squeeze || s.packs.unread[p.key] != "" {
		return false, false
	}
	used = p.isUsed()
	p.untidy = !used
	needed := func(at *slot) bool {
		p.untidy = p.untidy || at.use == departed || at.use == displaced
		return at.use == placed || at.use == spare && used && !squeeze || at.use != departed && s.records.byKey[at.key()].sum.IsZero()
	}
	for row := range p.slots {
		shrinks = !slices.ContainsFunc(p.inRow(row), needed) || shrinks
	}
	return shrinks || p.torn, used
}

// CheckTables reads both tables of each pack from the disk, and has [Store.Repack] write again any pack with a bad one. Without either,
// the next start would find none of its files.
func (s *Store) CheckTables(ctx context.Context) {
	for _, p := range s.packs.all() {
		if ctx.Err() == nil && !s.hasTables(p) {
			s.packs.mu.Lock()
			p.torn = true
			s.packs.mu.Unlock()
		}
	}
}

func (s *Store) hasTables(p *storedPack) bool {
	data, err := s.fs.Open(s.packs.pathOf(p), vfs.Read)
	if err != nil {
		return false
	}
	defer data.Close()
	data.Evict() // The cache can hide decay.
	has := func(table []byte, offset int64) bool {
		found := make([]byte, len(table))
		n, _ := data.ReadAt(found, offset)
		return bytes.Equal(found[:n], table)
	}
	return has(p.table.Head(), 0) && has(p.table.Tail(), p.key.Size-p.table.Start())
}

// Unfreed returns the size of the rows whose files have been removed. It does no I/O.
func (s *Store) Unfreed() (bytes int64) {
	s.packs.mu.RLock()
	defer s.packs.mu.RUnlock()
	for _, p := range s.packs.packs {
		for row := 0; p.untidy && row < len(p.slots); row++ {
			if !slices.ContainsFunc(p.inRow(row), func(at *slot) bool { return at.use != departed }) {
				bytes += p.table[row].Size
			}
		}
	}
	return bytes
}

// Indivisible returns the files of each pack whose room comes back only if they are all removed: because the disk has no room to repack
// it, or has failed to give a row that must stay.
func (s *Store) Indivisible() (packs [][]source.Key) {
	all := s.packs.all()
	noRoom := len(all) > 0 && !s.hasRoomToRepack()
	s.packs.mu.RLock()
	defer s.packs.mu.RUnlock()
	for _, p := range all {
		var files []source.Key
		for row := 0; (noRoom || p.stuck) && row < len(p.slots); row++ {
			for _, at := range p.inRow(row) {
				if at.use == placed || p.stuck && at.use != departed {
					files = append(files, at.key())
				}
			}
		}
		if files != nil {
			packs = append(packs, files)
		}
	}
	return packs
}

// Repack drops the rows of a pack that are not needed. It fails with ErrOpen unless the pack's own key has been removed. After any
// error, every file still has all its copies.
func (s *Store) Repack(key source.Key) error {
	s.packing.Lock()
	defer s.packing.Unlock()
	old := s.packs.pack(key)
	if old == nil {
		return nil
	} else if s.Has(key) {
		return ErrOpen
	}
	plan, err := s.planRepack(old)
	s.packs.mu.Lock()
	old.stuck = err != nil
	torn, keepsAll := old.torn, len(plan.rows) == len(old.slots)
	s.packs.mu.Unlock()
	if err != nil || keepsAll && !torn {
		return vfs.Problem(err)
	}
	if len(plan.rows) > 0 {
		defer s.lendBallast()()
		if err := s.moveOut(old, plan); err != nil || keepsAll { // With the same table, the new pack has replaced the old.
			return vfs.Problem(err)
		}
	}
	return classify(s.dropPack(old, plan.wrong))
}

// repacking is what is to become of the rows of a pack.
type repacking struct {
	// rows are to be copied, and contents has their checked bytes.
	rows     []int
	contents [][]byte
	// wrong has the cache whose rows read wrong.
	wrong []*slot
}

func (s *Store) planRepack(old *storedPack) (plan repacking, _ error) {
	rows := rowReader{store: s, pack: old}
	defer rows.close()
	for row := range old.slots {
		needing := s.needing(old, row)
		if len(needing) == 0 {
			continue
		}
		content, fault := rows.read(&old.slots[row])
		if fault != nil {
			content = s.otherCopy(old, row)
		}
		switch {
		case content != nil:
			plan.rows, plan.contents = append(plan.rows, row), append(plan.contents, content)
		case unreadable(fault) || slices.ContainsFunc(needing, func(at *slot) bool { return s.Kept(at.key()) }):
			return plan, fmt.Errorf("%v is needed, and has no other good copy: %w", old.table[row], fault)
		default:
			plan.wrong = append(plan.wrong, needing...)
		}
	}
	return plan, nil
}

// otherCopy returns the right bytes of a row from anywhere else in the store, or nil.
func (s *Store) otherCopy(p *storedPack, row int) []byte {
	s.packs.mu.RLock()
	slots := p.inRow(row)
	s.packs.mu.RUnlock()
	for _, at := range slots {
		for _, key := range s.Alike(at.key()) {
			content, err := vfs.ReadFile(s.fs, s.Path(key))
			if err == nil && int64(len(content)) == key.Size && IsContent(context.Background(), at.listed(), content) {
				return content
			}
			for _, spare := range s.packs.spares(key) {
				if content, _, err := s.readRow(spare); err == nil {
					return content
				}
			}
		}
	}
	return nil
}

// needing returns the slots of a row whose files are stored, and have no other data that is right on the disk now.
func (s *Store) needing(p *storedPack, row int) []*slot {
	s.packs.mu.RLock()
	slots := slices.DeleteFunc(p.inRow(row), func(at *slot) bool { return at.use == departed })
	s.packs.mu.RUnlock()
	return slices.DeleteFunc(slots, func(at *slot) bool {
		record, _ := s.Record(at.key())
		if !record.Sealed || s.packs.place(record.Key) == at {
			return false
		}
		_, right := s.readSmall(context.Background(), record, nil)
		return right
	})
}

// moveOut copies some rows to a new pack, which takes over their uses.
func (s *Store) moveOut(old *storedPack, plan repacking) error {
	table := make(pack.Table, len(plan.rows))
	for i, row := range plan.rows {
		table[i] = old.table[row]
	}
	key, keys, added := table.Key(), slices.Clone(table), isAdded(s.packs.pathOf(old))
	known := s.packs.pack(key)
	withGitKeys := added || isAdded(s.packs.knownPath(key))
	for i := 0; withGitKeys && i < len(table); i++ {
		keys = append(keys, gitKeyOf(plan.contents[i]))
	}
	if err := s.PackHooks.Moving(key, keys); err != nil {
		return err
	}
	temp := s.tempPath()
	defer func() { _ = s.unlink(temp) }()
	if err := s.packs.writeWhole(temp, slices.Concat(table.Head(), slices.Concat(plan.contents...), table.Tail())); err != nil {
		return err
	}
	fresh, err := s.namePack(temp, key, table, added)
	if err != nil {
		return err
	}
	for i := range table {
		if withGitKeys {
			s.packs.gitSlot(fresh, i, keys[len(table)+i].Digest)
		}
	}
	s.packs.handOver(old, plan.rows, fresh, known == nil)
	s.packs.setUnread(key, "")
	if s.acquireIdle(key) { // It may have the inode that has just been replaced.
		defer s.release(key, nil)
		s.rejoin(key)
	}
	return nil
}

// handOver gives the rows of a pack the uses that some rows of an older one have. A pack that is not new keeps its own too.
func (p *packRows) handOver(old *storedPack, rows []int, to *storedPack, isNew bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for i, row := range rows {
		from := old.inRow(row)
		for twin, at := range to.inRow(i) {
			use := departed
			if twin < len(from) {
				use = from[twin].use
			}
			if use == placed {
				p.setPlace(at.key(), at)
			} else if at.use != placed && (isNew || use > at.use) {
				at.use, to.untidy = use, to.untidy || use != spare
			}
		}
	}
}

// dropPack removes a pack. It fails with ErrOpen if a row has just become a file's data, other than the wrong ones.
func (s *Store) dropPack(old *storedPack, wrong []*slot) error {
	for _, at := range wrong { // Each is then found missing, as after any other loss of cache.
		if s.packs.place(at.key()) == at {
			s.packs.loosen(s.Path(at.key()))
		}
	}
	setGone := func(gone bool) bool {
		s.packs.mu.Lock()
		defer s.packs.mu.Unlock()
		old.gone = gone && !old.isUsed()
		return old.gone
	}
	if !setGone(true) {
		return ErrOpen
	}
	if err := s.unlink(s.packs.pathOf(old)); err != nil {
		setGone(false)
		return err
	}
	keys := s.packs.leave(old)
	if err := s.syncNames(); err != nil {
		return err // The pack may come back, and needs its marks then. Otherwise the next start removes them.
	}
	s.PackHooks.Gone(old.key)
	for _, key := range keys {
		if !s.MayHave(key) && !s.Reserved(key) && s.acquireIdle(key) {
			s.announceGone(key)
			s.release(key, nil)
		}
	}
	return nil
}

// acquireIdle is acquire, but fails at once for a key that is open or busy.
func (s *Store) acquireIdle(key source.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open[key] != nil || s.busy[key] != nil {
		return false
	}
	s.busy[key] = make(chan struct{})
	return true
}

package storage

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A pack is only a place for bytes. A file has one record, and any number of copies: data of its own, and a row in each pack that has
// come with it. One copy is the file's data. The other rows are tried whenever that copy fails (packs_restore.go).
//
// Invariant: a row is known here for as long as the disk has it, whatever has become of its file. Only [Store.Repack] ends that.

// rowUse is what a row is to its file.
type rowUse uint8

const (
	// departed is for a file that has been removed. A crash brings the file back, so it keeps its marks.
	departed rowUse = iota
	// spare is for a file whose data is elsewhere.
	spare
	// displaced is spare, for a row that was the file's data once. It is not worth its room once the file is sealed again.
	displaced
	// placed is for the file's sealed data. A key has at most one such row.
	placed
)

// packRows knows the rows of every pack. It does no I/O, and is safe for concurrent use.
type packRows struct {
	// bytes is the size of all rows, and of the unread packs that have none.
	bytes atomic.Int64

	mu    sync.RWMutex // guards the rest, and what can change in the packs and slots; taken after Store.mu
	packs map[source.Key]*storedPack
	// first leads to all the slots of a key.
	first map[source.Key]*slot
	// unread has the path of each pack of which some files are unknown, because the disk has failed to read it.
	unread map[source.Key]string
}

// storedPack is a pack whose files are in the store.
type storedPack struct {
	key   source.Key
	table pack.Table
	slots []slot // one for each row of the table

	path string
	// gitSlots has another for each row, if the pack was imported.
	gitSlots []slot
	// untidy is set if a row has departed or been displaced, and stuck if the last repacking had to keep a row that it could not copy.
	untidy, stuck bool
	// torn is set if one of its tables has read wrong, or not at all.
	torn, gone bool
}

// slot is a row of a pack, as the copy of one key.
type slot struct {
	pack *storedPack
	next *slot // of the same key
	// git is the digest of the key, if that is the row's GitBlob twin. A twin that is not known yet has none, and is departed.
	git         *manifest.Hash
	row, offset int32
	use         rowUse
}

// listed returns the key that the pack's table has for the row.
func (s *slot) listed() source.Key { return s.pack.table[s.row] }

func (s *slot) key() source.Key {
	if s.git != nil {
		return source.Key{Kind: source.GitBlob, Digest: *s.git, Size: s.listed().Size}
	}
	return s.listed()
}

func (p *packRows) pack(key source.Key) *storedPack {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return p.packs[key]
}

func (p *packRows) all() (packs []*storedPack) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, stored := range p.packs {
		packs = append(packs, stored)
	}
	slices.SortFunc(packs, func(a, b *storedPack) int { return a.key.Compare(b.key) })
	return packs
}

// enter returns the pack of a key, which is at a path now. The rows of a new pack are spare.
func (p *packRows) enter(key source.Key, path string, table pack.Table) *storedPack {
	p.mu.Lock()
	defer p.mu.Unlock()
	stored := p.packs[key]
	if stored == nil {
		if p.unread[key] != "" {
			p.bytes.Add(-key.Size)
		}
		stored = &storedPack{key: key, table: table, slots: make([]slot, len(table))}
		p.packs[key] = stored
		p.bytes.Add(table.Bytes())
		offset := table.Start()
		for row, file := range table {
			stored.slots[row] = slot{pack: stored, row: int32(row), offset: int32(offset)}
			p.chain(&stored.slots[row])
			offset += file.Size
		}
	}
	stored.path, stored.torn = path, false
	return stored
}

// gitSlot returns the slot of a row's GitBlob twin, which it adds if it is new.
func (p *packRows) gitSlot(stored *storedPack, row int, digest manifest.Hash) *slot {
	p.mu.Lock()
	defer p.mu.Unlock()
	if stored.gitSlots == nil {
		stored.gitSlots = make([]slot, len(stored.slots))
	}
	at := &stored.gitSlots[row]
	if at.git == nil {
		*at = slot{pack: stored, git: &digest, row: int32(row), offset: stored.slots[row].offset}
		p.chain(at)
	}
	return at
}

// chain makes a new slot a spare of its key. The caller holds mu.
func (p *packRows) chain(at *slot) {
	key := at.key()
	at.use, at.next, p.first[key] = spare, p.first[key], at
}

// slotsOf yields the slots of a key. The caller holds mu.
func (p *packRows) slotsOf(key source.Key) iter.Seq[*slot] {
	return func(yield func(*slot) bool) {
		for at := p.first[key]; at != nil && yield(at); {
			at = at.next
		}
	}
}

// inRow returns the one or two slots of a row. The caller holds mu.
func (s *storedPack) inRow(row int) []*slot {
	if s.gitSlots == nil || s.gitSlots[row].git == nil {
		return []*slot{&s.slots[row]}
	}
	return []*slot{&s.slots[row], &s.gitSlots[row]}
}

// pathOf returns where a pack is.
func (p *packRows) pathOf(stored *storedPack) string {
	p.mu.RLock()
	defer p.mu.RUnlock()
	return stored.path
}

// place returns the row that is a key's data, or nil.
func (p *packRows) place(key source.Key) *slot {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for at := p.first[key]; at != nil; at = at.next {
		if at.use == placed {
			return at
		}
	}
	return nil
}

// spares returns the other rows of a key that is stored.
func (p *packRows) spares(key source.Key) (others []*slot) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for at := range p.slotsOf(key) {
		if (at.use == spare || at.use == displaced) && !at.pack.gone {
			others = append(others, at)
		}
	}
	return others
}

// move makes a row a key's data, or none if that is nil, and reports whether it has. It has not if the row's pack has gone.
func (p *packRows) move(key source.Key, to *slot) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if to != nil && to.pack.gone {
		return false
	}
	p.setPlace(key, to)
	return true
}

// setPlace is move for a caller that holds mu.
func (p *packRows) setPlace(key source.Key, to *slot) {
	for at := range p.slotsOf(key) {
		if at == to {
			at.use = placed
		} else if at.use == placed {
			at.use, at.pack.untidy = displaced, true
		}
	}
}

// revive makes a row a spare, if it had departed.
func (p *packRows) revive(at *slot) {
	p.mu.Lock()
	defer p.mu.Unlock()
	at.use = max(at.use, spare)
}

// depart notes that a key has been removed.
func (p *packRows) depart(key source.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for at := range p.slotsOf(key) {
		at.use, at.pack.untidy = departed, true
	}
}

// setUnread notes that a pack at some path has files that are unknown, or with no path that it has none.
func (p *packRows) setUnread(key source.Key, path string) {
	p.mu.Lock()
	defer p.mu.Unlock()
	counted := func() int64 {
		if p.unread[key] != "" && p.packs[key] == nil {
			return key.Size
		}
		return 0
	}
	before := counted()
	if delete(p.unread, key); path != "" {
		p.unread[key] = path
	}
	p.bytes.Add(counted() - before)
}

// knownPath returns where a pack is, whether or not it has been read, or "".
func (p *packRows) knownPath(key source.Key) string {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if stored := p.packs[key]; stored != nil {
		return stored.path
	}
	return p.unread[key]
}

// leave forgets a pack that is no longer on the disk, and returns the keys that it had.
func (p *packRows) leave(old *storedPack) (keys []source.Key) {
	p.mu.Lock()
	defer p.mu.Unlock()
	delete(p.packs, old.key)
	p.bytes.Add(-old.table.Bytes())
	for row := range old.slots {
		for _, at := range old.inRow(row) {
			key := at.key()
			keys = append(keys, key)
			for before := range p.slotsOf(key) {
				if before.next == at {
					before.next = at.next
				}
			}
			if p.first[key] == at && at.next == nil {
				delete(p.first, key)
			} else if p.first[key] == at {
				p.first[key] = at.next
			}
		}
	}
	return keys
}

// hasDeparted reports whether a pack has a row for a file that has been removed.
func (p *packRows) hasDeparted(pack, file source.Key) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for at := range p.slotsOf(file) {
		if at.pack.key == pack && at.use == departed {
			return true
		}
	}
	return false
}

// isUsed reports whether any row is a file's data. The caller holds mu.
func (s *storedPack) isUsed() bool {
	isPlace := func(at slot) bool { return at.use == placed }
	return slices.ContainsFunc(s.slots, isPlace) || slices.ContainsFunc(s.gitSlots, isPlace)
}

package storage

import (
	"errors"
	"strings"
	"sync/atomic"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: no data is written before its room has been set aside, by a Reservation or by the opening of its file.
// Room is set aside only if it fits beside all that is set aside already: in the quota, on the disk and in its inodes.
// It is only counted until File.allocate, so another program can still take it.

const (
	// A file takes more than its size: the rest of its last block, its ledger, its mark and its part of a listing.
	fileOverhead, fileInodes = 12 << 10, 3
	// An import has a second key.
	importOverhead, importInodes = 16 << 10, 2 * fileInodes
	// These are left for the small records that go with new files. Without the first, those would take the disk below
	// the margin, and a file that had just arrived would be evicted.
	marginSlack, inodeSlack = 256 << 10, 16
)

// Need is what somebody is about to write.
type Need struct {
	// Files are to be stored whole. What the store has of them takes no more room.
	Files   []source.Key
	Imports []Import
	// Extra is room for anything else.
	Extra evict.Room
}

// Import is a local file that is to be stored. Its key is not known until it has been read.
type Import struct {
	Size int64
	// Stored says that the quota counts its content already.
	Stored bool
	// Copy says that it needs blocks of its own, since it can share neither its original's nor a stored file's.
	Copy bool
	// ReadBackLater says that nobody relies on the copy until it has been read from the disk, so the import need not read it again.
	ReadBackLater bool
}

func (in Import) cost() evict.Room {
	const ledgers = 3 // one for each key, and one for a moment before the keys are known
	cost := evict.Room{Disk: importOverhead + ledgers*ledgerBytes(in.Size, in.Size), Inodes: importInodes}
	if !in.Stored {
		cost.Quota = in.Size
	}
	if in.Copy {
		cost.Disk += in.Size
	}
	return cost
}

// Footprint returns the room that an imported file of some size takes.
func Footprint(size int64) evict.Room { return Import{Size: size, Copy: true}.cost() }

// ledgerBytes returns the part of a file's ledger that goes with so many bytes of its data.
func ledgerBytes(size, bytes int64) int64 {
	if bytes < manifest.MinPieceLength {
		return 0
	}
	layout := manifest.LayoutOf(size)
	return bytes / layout.PieceLength * ledgerLength(layout) / int64(layout.Pieces())
}

// Reservation is room that is set aside. Its files are not removed while it lasts. It is safe for concurrent use.
type Reservation struct {
	store   *Store
	imports []Import
	// stored counts the bytes of the imports that have ended, and those that the others have copied.
	stored atomic.Int64

	// These are guarded by store.mu.
	room            evict.Room // for its imports and its extra
	files, imported []source.Key
}

// fileClaim is what all reservations have to do with one key.
type fileClaim struct {
	// room is part of Store.reserved, until the file is opened or sealed.
	room           evict.Room
	files, imports int
}

// Reserve sets room aside, or fails with NoSpace. The caller must release it.
func (s *Store) Reserve(need Need) (*Reservation, error) {
	s.allocating.RLock()
	defer s.allocating.RUnlock()
	unwritten, free, err := s.measure(need.Files)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := s.check(s.costOf(need, unwritten), free); err != nil {
		return nil, err
	}
	if len(s.claims) == 0 {
		s.claims = make(map[source.Key]fileClaim, len(unwritten))
	}
	r := &Reservation{store: s, imports: need.Imports, room: s.costOf(need, nil), files: make([]source.Key, 0, len(unwritten))}
	s.reserved = s.reserved.Plus(r.room)
	for key, bytes := range unwritten {
		cost, claim := s.unclaimedCost(key, bytes), s.claims[key]
		claim.room, claim.files = claim.room.Plus(cost), claim.files+1
		s.reserved, s.claims[key] = s.reserved.Plus(cost), claim
		r.files = append(r.files, key)
	}
	return r, nil
}

// ImportSize returns the size of the file at an index of [Need.Imports].
func (r *Reservation) ImportSize(index int) int64 { return r.imports[index].Size }

// Spend gives back some of the room that is not for [Need.Files], since it has been written to or is not to be held.
func (r *Reservation) Spend(room evict.Room) {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	room = evict.Room{Quota: min(room.Quota, r.room.Quota), Disk: min(room.Disk, r.room.Disk), Inodes: min(room.Inodes, r.room.Inodes)}
	r.room, r.store.reserved = r.room.Minus(room), r.store.reserved.Minus(room)
}

// Release gives back the rest of the room, and lets the files be removed. A second call does nothing.
func (r *Reservation) Release() {
	s := r.store
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range r.files {
		s.changeClaim(key, -1, 0)
	}
	for _, key := range r.imported {
		s.changeClaim(key, 0, -1)
	}
	if len(s.claims) == 0 { // A map never gives its memory back.
		s.claims = map[source.Key]fileClaim{}
	}
	s.reserved = s.reserved.Minus(r.room)
	r.room, r.files, r.imported = evict.Room{}, nil, nil
}

func (r *Reservation) claimImport(keys []source.Key) {
	r.store.mu.Lock()
	defer r.store.mu.Unlock()
	for _, key := range keys {
		r.store.changeClaim(key, 0, 1)
	}
	r.imported = append(r.imported, keys...)
}

// changeClaim counts reservations of a key. The caller holds mu.
func (s *Store) changeClaim(key source.Key, files, imports int) {
	claim := s.claims[key]
	claim.files, claim.imports = claim.files+files, claim.imports+imports
	if s.claims[key] = claim; claim.files+claim.imports == 0 {
		s.redeem(key)
		delete(s.claims, key)
	}
}

// redeem ends the reserved room of a file that counts by itself from now on. The caller holds mu.
func (s *Store) redeem(key source.Key) {
	if claim, claimed := s.claims[key]; claimed {
		s.reserved, claim.room = s.reserved.Minus(claim.room), evict.Room{}
		s.claims[key] = claim
	}
}

// Reserved reports whether a reservation has a file. It does no I/O.
func (s *Store) Reserved(key source.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	_, claimed := s.claims[key]
	return claimed
}

func (s *Store) beingImported(key source.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.claims[key].imports > 0
}

// ReservedRoom returns the room that reservations have yet to use.
func (s *Store) ReservedRoom() evict.Room {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.reserved
}

// admit sets aside the room for an open file to write so many more bytes, or fails with NoSpace. It takes over what a
// reservation has for the file.
func (s *Store) admit(key source.Key, bytes int64) error {
	if bytes <= 0 {
		return nil
	}
	s.allocating.RLock()
	defer s.allocating.RUnlock()
	free, err := s.freeRoom()
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	own := s.claims[key].room
	own.Disk += s.diskCost(key, s.unwritten[key])
	if err := s.check(s.fileCost(key, bytes), free.Plus(own)); err != nil {
		return err
	}
	s.redeem(key)
	s.putUnwritten(key, bytes)
	return nil
}

// Spare fails with NoSpace unless so many more bytes fit on the disk. It sets nothing aside.
func (s *Store) Spare(bytes int64) error {
	r, err := s.Reserve(Need{Extra: evict.Room{Disk: bytes}})
	if err == nil {
		r.Release()
	}
	return err
}

// Shortage returns how much room must be made before a need can be met. Where there is enough, the amount is not positive.
func (s *Store) Shortage(need Need) (evict.Room, error) {
	s.allocating.RLock()
	defer s.allocating.RUnlock()
	unwritten, free, err := s.measure(need.Files)
	s.mu.Lock()
	defer s.mu.Unlock()
	cost := s.costOf(need, unwritten)
	for key := range unwritten { // Another program may have taken the room that these were given.
		if s.unwritten[key] > 0 || s.claims[key].room.Any() {
			cost.Disk, cost.Inodes = max(cost.Disk, 1), max(cost.Inodes, 1)
			cost.Quota = max(cost.Quota, min(s.claims[key].room.Quota, 1))
		}
	}
	return s.shortage(cost, free), err
}

// Excess returns by how much the store is over its quota, and the disk below its margin.
func (s *Store) Excess() (excess evict.Room, _ error) {
	free, err := s.Free()
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, bytes := s.size(); s.quota > 0 {
		excess.Quota = bytes - s.quota
	}
	excess.Disk = s.margin - free
	return excess, err
}

// measure returns how many bytes each of some files has yet to write, and the disk's free room.
func (s *Store) measure(keys []source.Key) (unwritten map[source.Key]int64, free evict.Room, err error) {
	unwritten = make(map[source.Key]int64, len(keys))
	for _, key := range keys {
		if unwritten[key] = key.Size; !s.Has(key) {
			continue
		}
		if Small(key.Size) && s.IsSealed(key) { // If it has vanished, it gets its room when it is opened.
			unwritten[key] = 0
		} else if path, info, _ := s.statData(key); strings.HasSuffix(path, sealedSuffix) {
			unwritten[key] = 0
		} else {
			unwritten[key] = max(key.Size-info.Allocated, 0)
		}
	}
	free, err = s.freeRoom()
	return unwritten, free, err
}

func (s *Store) freeRoom() (evict.Room, error) {
	bytes, errBytes := s.fs.Free(s.content)
	inodes, errInodes := s.fs.FreeInodes(s.content)
	return evict.Room{Disk: bytes, Inodes: inodes}, vfs.Problem(errors.Join(errBytes, errInodes))
}

// The functions below are called with mu held.

// costOf returns the room that a need takes beyond what is set aside, given what its files have yet to write.
func (s *Store) costOf(need Need, unwritten map[source.Key]int64) evict.Room {
	cost := need.Extra
	for _, in := range need.Imports {
		cost = cost.Plus(in.cost())
	}
	for key, bytes := range unwritten {
		cost = cost.Plus(s.unclaimedCost(key, bytes))
	}
	return cost
}

// unclaimedCost is fileCost for a file whose room is not set aside yet, and zero for another.
func (s *Store) unclaimedCost(key source.Key, unwritten int64) evict.Room {
	if s.needsCopy[key] {
		unwritten = key.Size
	}
	if s.unwritten[key] > 0 || s.claims[key].room.Any() {
		return evict.Room{}
	}
	return s.fileCost(key, unwritten)
}

// fileCost returns the room that a file needs to write so many more bytes. The quota counts a file in full from its
// start, so one that has been begun may always be finished.
func (s *Store) fileCost(key source.Key, unwritten int64) evict.Room {
	if _, open := s.unwritten[key]; open || s.records.has(key) {
		return evict.Room{Disk: s.diskCost(key, unwritten)}
	}
	return evict.Room{Quota: key.Size, Disk: max(s.diskCost(key, unwritten), fileOverhead), Inodes: fileInodes}
}

func (s *Store) diskCost(key source.Key, unwritten int64) int64 {
	if s.needsCopy[key] { // A repair has its ledger.
		return unwritten
	}
	return newRoom(key, unwritten)
}

// newRoom returns the disk space that so many more bytes of a new file take.
func newRoom(key source.Key, unwritten int64) int64 {
	if unwritten == 0 {
		return 0
	}
	return unwritten + fileOverhead + ledgerBytes(key.Size, unwritten)
}

// shortage returns by how much a cost exceeds the free room that is not set aside. A limit that the cost takes nothing
// of does not count, so a store that is over one can still do what needs only the others.
func (s *Store) shortage(cost, free evict.Room) (short evict.Room) {
	left := free.Minus(s.reserved).Minus(cost)
	if _, stored := s.size(); cost.Quota > 0 && s.quota > 0 {
		short.Quota = stored - s.quota - left.Quota
	}
	if cost.Disk > 0 {
		short.Disk = s.margin + min(s.margin, 1)*marginSlack + s.unwrittenRoom - left.Disk
		for key := range s.needsCopy {
			short.Disk += s.diskCost(key, s.unwritten[key]) - newRoom(key, s.unwritten[key])
		}
	}
	if cost.Inodes > 0 {
		short.Inodes = inodeSlack - left.Inodes
	}
	return short
}

// check fails with NoSpace if there is a shortage.
func (s *Store) check(cost, free evict.Room) error {
	size := func(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
	switch short := s.shortage(cost, free); {
	case short.Quota > 0:
		return errcode.New(errcode.NoSpace, "%s more would pass the --quota of %s", size(cost.Quota), size(s.quota))
	case short.Disk > 0 && s.margin > 0:
		return errcode.New(errcode.NoSpace, "%s more would leave less than the --keep-free of %s in %s; free some space, or lower that setting",
			size(cost.Disk), size(s.margin), s.content)
	case short.Disk > 0:
		return errcode.New(errcode.NoSpace,
			"%s more is needed in %s, which has %s free after downloads under way; free some space, or use a larger disk for --data",
			size(cost.Disk), s.content, size(cost.Disk-short.Disk))
	case short.Inodes > 0:
		return errcode.New(errcode.NoSpace, "the disk that holds %s has too few free inodes; delete some files there", s.content)
	}
	return nil
}

// Package storage keeps one copy of each file on a machine, piece by piece.
//
// Each piece arrives with a [Claim], which gives its hash. A piece is held once it has been hashed and found to match.
// When all are held, [File.Seal] checks the whole file against the origin's digest and makes it read-only. Keys that
// name the same bytes are called twins, and share one inode.
//
// Nothing on disk is trusted. Seal succeeds only on bytes that this process has read, and has matched with their hash or
// with a tag that only this store can make. docs/reference/storage.md gives the format and explains the order of writes.
//
// Everything is safe for concurrent use, except that a Writer is for one goroutine. Failures of the disk are returned
// as errors of kind errcode.NoSpace or errcode.Disk.
package storage

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// The outcomes that a caller is expected to act on.
var (
	ErrOpen       = errors.New("the file is in use")
	ErrClosed     = errors.New("the file or its store is closed")
	ErrAbsent     = errors.New("the file is not in the store")
	ErrIncomplete = errors.New("the file lacks pieces")
	ErrHeld       = errors.New("the piece is already held")
	ErrMissing    = errors.New("a piece is not held")
	ErrSuperseded = errors.New("another writer has taken the piece over")
	ErrClaim      = errors.New("the piece does not match its claim")
	ErrDigest     = errors.New("the file does not match the origin's digest")
	ErrShut       = errors.New("the file takes no pieces until there is room to repair it")
	ErrUnreadable = errors.New("the disk cannot read the stored file")
	ErrChanged    = errors.New("the stored file was changed from outside")
)

// Claim is what a piece's sender says about it. Only sealing the file proves a claim true.
type Claim struct {
	Hash manifest.Hash
	// Start is the state of the whole file's SHA-256 at the piece's first byte,
	// or zero if unknown. It is a hint: a wrong one costs only time.
	Start sha256x.State
}

// Record describes a stored file. The hashes are set only if it is sealed.
type Record struct {
	Key              source.Key
	Sealed           bool
	SHA256, Root, ID manifest.Hash
	// Proven is set if the file was verified by this process, or by an earlier one that closed it cleanly, and showed
	// no change from outside when it was last checked.
	Proven bool
	// Used is when the file was created, last sealed or last touched.
	Used time.Time
	// Version is set only in records from Seal and CheckSmall.
	Version
	// Unshared is set by an import or by CheckSmall, if that has seen that nothing outside the store can reach the inode.
	Unshared bool

	closed mark // as in header
}

// Store is a directory of files, owned by one process at a time.
type Store struct {
	fs      vfs.FS
	packs   *packFS // is fs
	content string  // the directory that holds every file
	format  int     // as the disk says; it changes only before the store is shared
	from    int     // see ConvertFrom, and format
	guessed bool    // see FormatGuessed
	lock    io.Closer
	secret  *secret
	// These bound the stripes that are being checked, and so their memory.
	readers, firstReaders *Readers
	nameSyncs             nameSyncs
	temps                 atomic.Int64 // numbers temporary names
	installing            sync.Map     // see beginInstall
	// previews has the file of each [Preview], and proven the table of each closed file that has or had a draft key; see draft.go.
	previews, proven sync.Map

	// OnNew, if set, is called before anything is stored under a key that the store lacks. Set it before any file is
	// opened.
	OnNew func(source.Key)
	// OnGone, if set, is called once nothing is stored under a key any more.
	OnGone func(source.Key)
	// OnDamage, if set, is called with the record that a file had, once it has stopped being sealed. It must not block.
	OnDamage func(Record)
	// OnTwin, if set, is called before a key is given the data that is stored under another. If it fails, the data is
	// not given. Set it before any file is opened.
	OnTwin    func(key, twin source.Key) error
	PackHooks PackHooks
	// Protection says how the node keeps a key, or may do so; see kept.go. Set it before any file is opened. It must not call the store.
	Protection func(source.Key) Protection

	// minDirectPiece is the constant of that name, except in tests.
	minDirectPiece int64
	// allocating is held while a file takes all its blocks, and for reading while the free space is set against what files
	// have yet to write. That would otherwise count the file twice.
	allocating sync.RWMutex

	ballast ballast
	// packing is held while a pack is removed or found, and for reading while one is unpacked. It is taken before the locks of small files.
	packing  sync.RWMutex
	indexing sync.Mutex // serialises saveIndex; taken before mu
	sharing  sync.Mutex // serialises the decisions on hard links; taken before mu

	mu      sync.Mutex // guards the rest; never held during I/O
	closed  bool
	quota   int64
	margin  int64 // the disk space that new data must leave free
	records records
	open    map[source.Key]*File
	// busy has the keys whose files are being opened, closed, imported or
	// removed. The channel is closed when that ends.
	busy map[source.Key]chan struct{}
	// unwritten has the bytes that each open file has yet to write.
	unwritten map[source.Key]int64
	// unrecorded has those of them that have no record yet, and unwrittenRoom is the sum of their newRoom.
	unrecorded    map[source.Key]bool
	unwrittenRoom int64
	// reserved is the room of all reservations. Claims has their files, with the part of that room which is for each.
	reserved evict.Room
	claims   map[source.Key]fileClaim
	// needsCopy has the damaged files that found no room for the copy that their repair takes.
	needsCopy map[source.Key]bool
	// watches has a flag for each call of Watch that is under way.
	watches map[source.Key][]*atomic.Bool
}

// Open locks the store in dir, creating it if necessary. It hashes only small files that the index lacks, and
// no damage to the files in it makes it fail.
func Open(fs vfs.FS, dir string) (*Store, error) {
	s := &Store{
		readers:        NewReaders(),
		minDirectPiece: minDirectPiece,
		firstReaders:   newReaders(firstReaders),
		nameSyncs:      nameSyncs{turn: make(chan struct{}, 1)},
		Protection:     func(source.Key) Protection { return Unprotected },
		needsCopy:      map[source.Key]bool{},
		records:        newRecords(),
		open:           map[source.Key]*File{},
		busy:           map[source.Key]chan struct{}{},
		unwritten:      map[source.Key]int64{},
		unrecorded:     map[source.Key]bool{},
		claims:         map[source.Key]fileClaim{},
	}
	s.usePacks(fs)
	if err := s.mount(dir); err != nil {
		if s.lock != nil {
			_ = s.lock.Close()
		}
		return nil, vfs.Problem(err)
	}
	return s, nil
}

// Has reports whether any of a file is stored. It does no I/O.
func (s *Store) Has(key source.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.records.has(key)
}

// IsSealed reports whether a file's record is that of a sealed one. It does no I/O.
func (s *Store) IsSealed(key source.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return !s.records.byKey[key].sum.IsZero()
}

// Record returns what the store knows of a file. It does no I/O.
func (s *Store) Record(key source.Key) (r Record, found bool) {
	s.mu.Lock()
	packed, found := s.records.byKey[key]
	s.mu.Unlock()
	if !found {
		return Record{}, false
	}
	return packed.unpack(key), true
}

// Inventory returns what the disk says it has, in key order, with the files of a pack in its place. It does no I/O.
func (s *Store) Inventory() []Record {
	s.mu.Lock()
	keys := s.keys()
	s.mu.Unlock()
	slices.SortFunc(keys, source.Key.Compare)
	records := make([]Record, 0, len(keys))
	for _, key := range keys {
		if r, found := s.Record(key); found {
			records = append(records, r)
		}
	}
	return records
}

// WithSum returns the record of a sealed file that has some SHA-256. It does no I/O.
func (s *Store) WithSum(sum manifest.Hash) (_ Record, found bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, key := range s.records.twins(contentKey(sum, s.records.sizes[prefixOf(sum)])) {
		return s.records.byKey[key].unpack(key), true
	}
	return Record{}, false
}

// Keys returns the keys of all stored files. It does no I/O.
func (s *Store) Keys() []source.Key {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys()
}

func (s *Store) keys() []source.Key {
	return slices.DeleteFunc(slices.AppendSeq(make([]source.Key, 0, len(s.records.byKey)), maps.Keys(s.records.byKey)), s.isUnpacked)
}

// Touch records that a file was used now, without reading its data. An unknown key is no error.
func (s *Store) Touch(ctx context.Context, key source.Key) error {
	f, err := s.acquire(ctx, key)
	if err != nil {
		return err
	}
	if f != nil {
		return f.Touch()
	}
	defer s.release(key, nil)
	return s.touchClosed(key)
}

// touchClosed is Touch for a key that the caller has acquired.
func (s *Store) touchClosed(key source.Key) error {
	record, found := s.Record(key)
	if !found {
		return nil
	}
	record.Used = now()
	if s.remember(record); indexed(key) {
		s.indexUse(key)
		return nil
	}
	file, err := s.openLedger(key, vfs.Update)
	if err != nil {
		return vfs.Problem(err)
	}
	if h, intact := (ledger{file}).header(); intact {
		h.used = record.Used
		err = ledger{file}.putHeader(h)
	}
	return vfs.Problem(errors.Join(err, file.Close()))
}

// Remove deletes a file that is neither open nor reserved. Delivered copies are not affected.
func (s *Store) Remove(key source.Key) error {
	f, err := s.acquire(context.Background(), key)
	if err != nil {
		return err
	}
	if f != nil {
		return ErrOpen
	}
	defer s.release(key, nil)
	if s.Reserved(key) {
		return ErrOpen
	}
	packed := s.packs.place(key) != nil
	if err := s.giveUp(key); err != nil || packed {
		return vfs.Problem(err)
	}
	return vfs.Problem(s.syncNames())
}

// Close closes the open files and unlocks the store. It waits for calls that are
// opening a file, so cancel those first.
func (s *Store) Close() error {
	s.mu.Lock()
	already := s.closed
	s.closed = true
	s.mu.Unlock()
	if already {
		return nil
	}
	var err error
	for {
		s.mu.Lock()
		open, busy := slices.Collect(maps.Values(s.open)), slices.Collect(maps.Values(s.busy))
		s.mu.Unlock()
		if len(open)+len(busy) == 0 {
			s.saveIndex()
			return errors.Join(err, vfs.Problem(s.lock.Close()))
		}
		for _, f := range open {
			err = errors.Join(err, f.Close())
		}
		for _, done := range busy {
			<-done
		}
	}
}

// acquire returns the key's open file if it has one. Otherwise it returns nil,
// and the caller alone may touch the key's names on disk until it calls release.
func (s *Store) acquire(ctx context.Context, key source.Key) (*File, error) {
	for {
		s.mu.Lock()
		closed, f, done := s.closed, s.open[key], s.busy[key]
		if !closed && f == nil && done == nil {
			s.busy[key] = make(chan struct{})
		}
		s.mu.Unlock()
		if closed {
			return nil, ErrClosed
		}
		if done == nil {
			return f, nil
		}
		select {
		case <-done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// retire marks an open key as busy, as acquire does for a closed one. The caller must call release.
func (s *Store) retire(key source.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, key)
	s.busy[key] = make(chan struct{})
}

// release ends acquire or retire, leaving the key open as f unless f is nil.
func (s *Store) release(key source.Key, f *File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	close(s.busy[key])
	delete(s.busy, key)
	if f != nil {
		s.open[key] = f
	} else if _, writing := s.unwritten[key]; writing {
		s.putUnwritten(key, 0)
		delete(s.unwritten, key)
		delete(s.unrecorded, key)
	}
}

// setUnwritten records how many bytes an open file has yet to write.
func (s *Store) setUnwritten(key source.Key, bytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.putUnwritten(key, bytes)
}

// putUnwritten is setUnwritten for a caller that holds mu.
func (s *Store) putUnwritten(key source.Key, bytes int64) {
	s.unwrittenRoom += newRoom(key, bytes) - newRoom(key, s.unwritten[key])
	s.unwritten[key] = bytes
	s.noteUnrecorded(key)
}

// noteUnrecorded follows a change to a key's record, or to what it has yet to write. The caller holds mu.
func (s *Store) noteUnrecorded(key source.Key) {
	if _, writing := s.unwritten[key]; writing && !s.records.has(key) {
		s.unrecorded[key] = true
	} else {
		delete(s.unrecorded, key)
	}
}

func (s *Store) setNeedsCopy(key source.Key, needs bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if delete(s.needsCopy, key); needs {
		s.needsCopy[key] = true
	}
}

// remember puts a record in the inventory.
func (s *Store) remember(r Record) {
	s.mu.Lock()
	if before := s.records.byKey[r.Key]; !r.Sealed && !before.sum.IsZero() && s.OnDamage != nil {
		defer s.OnDamage(before.unpack(r.Key))
	}
	defer s.mu.Unlock()
	if r.Sealed {
		delete(s.needsCopy, r.Key)
		s.redeem(r.Key)
	}
	s.records.put(r)
	s.noteUnrecorded(r.Key)
}

// classify turns an error of the filesystem into an errcode.Error. It leaves alone the errors that callers compare with
// errors.Is.
func classify(err error) error {
	for _, plain := range []error{
		context.Canceled, context.DeadlineExceeded, ErrOpen, ErrClosed, ErrAbsent, ErrHeld,
		ErrMissing, ErrIncomplete, ErrSuperseded, ErrClaim, ErrDigest, ErrChanged, ErrUnreadable,
	} {
		if errors.Is(err, plain) {
			return err
		}
	}
	return vfs.Problem(err)
}

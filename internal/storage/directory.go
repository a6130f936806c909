package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// The names in the content directory are a source key and one of these suffixes.
const (
	partSuffix     = ".part"   // data being written, which has no other name
	sealedSuffix   = ".sealed" // data that was sealed, and is never written under this name
	spareSuffix    = ".spare"  // data that was sealed, and has pieces that were put aside; see aside.go
	ledgerSuffix   = ".ledger"
	audienceSuffix = ".audience" // who has hard links to the sealed data; see share.go
	tempSuffix     = ".temp"     // after a number instead of a key; deleted at start
)

func (s *Store) path(key source.Key, suffix string) string {
	return s.content + "/" + key.String() + suffix
}

func (s *Store) tempPath() string {
	return filepath.Join(s.content, strconv.FormatInt(s.temps.Add(1), 10)+tempSuffix)
}

func (s *Store) mount(dir string) error {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return err
	}
	// Other users must reach the daemon's socket in dir, but never the content.
	if err := s.makeDir(dir, 0o755); err != nil {
		return err
	}
	s.lock, err = s.fs.Lock(filepath.Join(dir, "lock"))
	if errors.Is(err, vfs.ErrLocked) {
		return errcode.New(errcode.Disk, "another kettle is using %s; stop it, or choose another --data", dir)
	}
	if err != nil {
		return err
	}
	s.content = filepath.Join(dir, "content")
	s.packs.content = s.content
	if err := s.checkFormat(dir); err != nil {
		return err
	}
	if err := s.makeDir(s.content, 0o700); err != nil {
		return err
	}
	s.secret = loadSecret(s.fs, filepath.Join(dir, "secret"))
	return s.takeInventory()
}

// makeDir makes a directory exist durably. It syncs one that it finds too: the
// process that made it may have been killed before it could.
func (s *Store) makeDir(dir string, perm fs.FileMode) error {
	parent := filepath.Dir(dir)
	err := s.fs.Mkdir(dir, perm)
	if errors.Is(err, fs.ErrNotExist) && parent != dir {
		if err = s.makeDir(parent, perm); err == nil {
			err = s.fs.Mkdir(dir, perm)
		}
	}
	if errors.Is(err, fs.ErrExist) {
		_ = s.fs.SyncDir(parent) // the node may not be allowed to open a parent that it did not make
		return nil
	}
	if err != nil {
		return err
	}
	return s.fs.SyncDir(parent)
}

// takeInventory reads the index and every ledger's header, and deletes the files that a crash has left behind.
func (s *Store) takeInventory() error {
	names, err := s.fs.List(s.content)
	if err != nil {
		return err
	}
	// A killed process may have renamed a sealed file without syncing the directory. Sync it now, or a power cut could
	// undo the rename after a twin has been linked to that data.
	if len(names) > 0 {
		if err := s.syncNames(); err != nil && !errors.Is(err, syscall.EROFS) {
			return err
		}
	}
	present := map[string]bool{}
	for _, name := range names {
		present[name] = true
	}
	var found []Record
	index, packs := s.readIndex(), map[source.Key]string{}
	for _, name := range names {
		suffix := filepath.Ext(name)
		stem := name[:len(name)-len(suffix)]
		key, err := source.ParseKey(stem)
		sealed := present[stem+sealedSuffix]
		switch {
		case suffix != tempSuffix && err != nil: // not ours
		case key.Kind == source.Draft:
			_ = s.fs.Remove(filepath.Join(s.content, name))
		case suffix == addedSuffix, suffix == packedSuffix && !present[stem+addedSuffix]:
			packs[key] = s.path(key, suffix)
		case suffix == sealedSuffix, suffix == partSuffix && !sealed:
			found = append(found, Record{Key: key, Sealed: sealed})
		case suffix == tempSuffix, suffix == partSuffix, suffix == packedSuffix, suffix == audienceSuffix && !sealed,
			suffix == spareSuffix && (sealed || !present[stem+partSuffix]),
			suffix == ledgerSuffix && !sealed && !present[stem+partSuffix]:
			_ = s.fs.Remove(filepath.Join(s.content, name))
		}
	}
	s.readRecords(found, index)
	if s.mountPacks(packs, index); s.Raised() {
		s.removeSuperseded(names)
	}
	return nil
}

// removeSuperseded deletes, among some names, the ledgers that an earlier format had for small files.
func (s *Store) removeSuperseded(names []string) {
	for _, name := range names {
		if stem, isLedger := strings.CutSuffix(name, ledgerSuffix); isLedger {
			if key, err := source.ParseKey(stem); err == nil && indexed(key) {
				s.saveIndex() // It writes only once.
				_ = s.fs.Remove(filepath.Join(s.content, name))
			}
		}
	}
}

// startReaders is how many files are read at once as the store opens.
const startReaders = 16

// readRecords fills in the records of some files, of which only the key and the name's suffix are known. It reads
// several at once, since a disk with a cold cache spends most of the time waiting.
func (s *Store) readRecords(found []Record, index map[source.Key]packedRecord) {
	const batchSize = 256
	var group errgroup.Group
	group.SetLimit(startReaders)
	for batch := range slices.Chunk(found, batchSize) {
		group.Go(func() error {
			for _, r := range batch {
				s.remember(s.readRecord(r.Key, r.Sealed, index[r.Key]))
			}
			return nil
		})
	}
	_ = group.Wait()
}

func (s *Store) readRecord(key source.Key, sealed bool, entry packedRecord) Record {
	var h header
	if !entry.sum.IsZero() {
		h = entry.header()
	} else if file, err := s.fs.Open(s.path(key, ledgerSuffix), vfs.Read); err == nil {
		h, _ = ledger{file}.header()
		_ = file.Close()
	}
	if !sealed {
		return Record{Key: key, Used: h.used}
	}
	h.used = cmp.Or(h.used, now()) // Without a header it is not known to be old.
	record := h.record(key)
	info, err := s.fs.Stat(s.path(key, sealedSuffix))
	record.Proven = err == nil && h.showsUnchanged(info, key)
	if !record.Proven && indexed(key) {
		if proven, ok := s.proveIndexed(key, h.used); ok {
			return proven
		}
	}
	return record
}

// erase unlinks everything stored under a key.
func (s *Store) erase(key source.Key) error {
	s.proven.Delete(key)
	for _, suffix := range []string{spareSuffix, partSuffix, sealedSuffix, ledgerSuffix, audienceSuffix} {
		if err := s.unlink(s.path(key, suffix)); err != nil {
			return err
		}
	}
	s.forget(key)
	return nil
}

// forget drops a key's record, and with that its claim on any rows.
func (s *Store) forget(key source.Key) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.packs.depart(key)
	s.records.remove(key)
	s.noteUnrecorded(key)
	delete(s.needsCopy, key)
}

// nameSyncs is the state of syncNames.
type nameSyncs struct {
	begun atomic.Int64
	turn  chan struct{} // has an element while somebody uses what follows
	ended int64
	err   error // of the last one
}

// syncNames makes the content directory durable. Callers that come during one sync share the next.
func (s *Store) syncNames() error {
	syncs := &s.nameSyncs
	before := syncs.begun.Load()
	syncs.turn <- struct{}{}
	defer func() { <-syncs.turn }()
	if syncs.ended == before {
		syncs.begun.Add(1)
		syncs.err = s.fs.SyncDir(s.content)
		syncs.ended++
	}
	return syncs.err
}

// checkContent fails if the content directory is out of reach, as when its disk has been unmounted. A name that is
// missing then says nothing about its file.
func (s *Store) checkContent() error {
	_, err := s.fs.Stat(s.content)
	return err
}

// unlink removes a name if it exists.
func (s *Store) unlink(path string) error {
	if err := s.fs.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// link makes a hard link. The kernel finds no file if a rename gives the name a new inode at that moment, as Unshare does.
func (s *Store) link(from, to string) error {
	const attempts = 100
	for attempt := 1; ; attempt++ {
		err := s.fs.Link(from, to)
		if !errors.Is(err, fs.ErrNotExist) || attempt == attempts {
			return err
		}
		if found, _ := s.exists(from); !found {
			return err
		}
	}
}

// linkOver makes a name lead to the data at a path, whether or not it is taken. The caller syncs the directory.
func (s *Store) linkOver(path, name string) error {
	if err := s.link(path, name); !errors.Is(err, fs.ErrExist) {
		return err
	}
	temp := s.tempPath()
	if err := s.link(path, temp); err != nil {
		return err
	}
	return errors.Join(s.fs.Rename(temp, name), s.unlink(temp))
}

// publish makes the complete data at path the key's sealed data, leaving path
// in place. The caller syncs the directory.
func (s *Store) publish(path string, key source.Key) error { return s.linkOver(path, s.Path(key)) }

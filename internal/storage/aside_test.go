package storage

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

// ailing is a disk whose opens, reads and stats fail for a stretch.
type ailing struct {
	*vfstest.FS

	mu              sync.Mutex
	err             error // nil while it is healthy
	suffix          string
	seen, from, end int
}

func newAiling() *ailing {
	a := &ailing{FS: vfstest.New()}
	a.SetHook(func(op vfstest.Op) error {
		if op.Verb == "Open" || op.Verb == "ReadAt" {
			return a.next(op.Name)
		}
		return nil
	})
	return a
}

// fail makes so many operations on the files with a suffix fail, after letting some pass.
func (a *ailing) fail(err error, suffix string, after, count int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.err, a.suffix, a.seen, a.from, a.end = err, suffix, 0, after, after+count
}

// heal ends the failures, and reports whether there was any.
func (a *ailing) heal() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.err = nil
	return a.seen > a.from
}

func (a *ailing) next(name string) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.err == nil || !strings.HasSuffix(name, a.suffix) {
		return nil
	}
	if a.seen++; a.seen > a.from && a.seen <= a.end {
		return a.err
	}
	return nil
}

func (a *ailing) Stat(name string) (vfs.Info, error) {
	if err := a.next(name); err != nil {
		return vfs.Info{}, err
	}
	return a.FS.Stat(name)
}

// useEveryWay does all that a node does with a stored file, whatever fails.
func useEveryWay(t *testing.T, store *Store, key source.Key) {
	if f, err := store.Reopen(t.Context(), key); err == nil {
		_, _ = f.Recheck(0)
		_, _ = f.Verify(t.Context())
		_ = f.Admit()
		_, _ = f.Reread(t.Context())
		_ = f.Touch()
		_ = f.Close()
	}
	if f, err := store.Open(t.Context(), key); err == nil {
		_, _ = f.Isolate(t.Context())
		_ = f.Close()
	}
}

// expectRecovery checks that a file has all its pieces again, though nobody has supplied any.
func expectRecovery(t *testing.T, store *Store, key source.Key) {
	t.Helper()
	f, err := store.Reopen(t.Context(), key)
	check(t, err)
	_, err = f.Reread(t.Context())
	check(t, err)
	small.expect(t, f, 0, 1)
	small.finish(t, f)
	if _, err := store.fs.Stat(store.path(key, spareSuffix)); err == nil {
		t.Fatal("the spare outlives the repair")
	}
}

func TestNoFailedReadOrOpenLosesAPiece(t *testing.T) {
	const forLong = 1 << 30
	type fault struct {
		err    error
		suffix string
		count  int
	}
	for _, kind := range []string{"cached", "kept", "delivered", "pinned and delivered"} {
		for _, fault := range []fault{
			{syscall.EIO, "", 1},
			{syscall.EIO, "", 3},
			{syscall.EIO, "", forLong},
			{syscall.EACCES, sealedSuffix, forLong},
			{syscall.EIO, ledgerSuffix, forLong},
		} {
			t.Run(fmt.Sprint(kind, fault), func(t *testing.T) {
				t.Parallel()
				key := small.urlKey() // It has no digest, so it cannot do without its ledger.
				for after, struck := 0, true; struck; after++ {
					disk := newAiling()
					store := openStore(t, disk, dataDir)
					store.Protection = protectAll(map[string]Protection{"kept": Isolated, "pinned and delivered": Unshared}[kind])
					f := openFile(t, store, key)
					small.finish(t, f)
					if check(t, f.Close()); strings.HasSuffix(kind, "delivered") {
						check(t, disk.Link(f.Path(), "/var/delivery"))
					}
					disk.fail(fault.err, fault.suffix, after, fault.count)
					useEveryWay(t, store, key)
					struck = disk.heal()
					if after%2 == 1 {
						store = openStore(t, disk.Crash(uint64(after)), dataDir)
					}
					expectRecovery(t, store, key)
				}
			})
		}
	}
}

// failReads makes the reads of the files with a suffix fail, until the hook is replaced.
func failReads(fake *vfstest.FS, suffixes ...string) {
	fake.SetHook(func(op vfstest.Op) error {
		for _, suffix := range suffixes {
			if op.Verb == "ReadAt" && strings.HasSuffix(op.Name, suffix) {
				return syscall.EIO
			}
		}
		return nil
	})
}

func TestAFileThatStaysUnreadableCanBeFetchedAgain(t *testing.T) {
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	f := openFile(t, store, small.key)
	small.finish(t, f)
	check(t, f.Close())
	failReads(fake, sealedSuffix, spareSuffix)
	f = openFile(t, store, small.key)
	small.expect(t, f)
	small.write(t, f, 0, 1)
	_, err := f.Seal(t.Context())
	check(t, err)
	fake.SetHook(nil)
	small.finish(t, f)
}

func TestAWrongPieceDoesNotReplaceOneThatCouldNotBeRead(t *testing.T) {
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	store.Protection = protectAll(Isolated)
	_, err := store.ImportStream(t.Context(), bytes.NewReader(small.data))
	check(t, err)
	failReads(fake, sealedSuffix)
	f := openFile(t, store, small.key)
	wantError(t, put(f, 1, &small.claims[1], make([]byte, small.layout.Length(1))), ErrClaim)
	fake.SetHook(nil)
	check(t, f.Close())
	expectRecovery(t, store, small.key)
}

func TestAnIrreplaceableFileOutlivesWrongReads(t *testing.T) {
	for _, delivered := range []bool{false, true} {
		fake := vfstest.New()
		store := openStore(t, fake, dataDir)
		store.Protection = protectAll(Unshared)
		f := openFile(t, store, small.key)
		small.finish(t, f)
		check(t, fake.Link(f.Path(), "/var/link"))
		flip := func(path string) {
			for piece := range 2 {
				check(t, fake.Rot(path, small.layout.Offset(piece)))
			}
		}
		flip(f.Path())
		path := "/var/link"
		if !delivered {
			check(t, fake.Remove(path))
			path = store.path(small.key, partSuffix)
		}
		_, err := f.Verify(t.Context())
		check(t, err)
		small.expect(t, f)
		check(t, f.Close())
		if flip(path); delivered {
			check(t, fake.Remove(path))
		}
		expectRecovery(t, store, small.key)
	}
}

func TestAReadOnlyDiskServesWhatItHas(t *testing.T) {
	for _, state := range []string{"closed", "killed", "damaged", "partial"} {
		t.Run(state, func(t *testing.T) {
			fake := vfstest.New()
			store := openStore(t, fake, dataDir)
			f := openFile(t, store, small.key)
			want := []int{1}
			if small.write(t, f, 1); state != "partial" {
				small.finish(t, f)
			}
			if state == "closed" {
				check(t, f.Close())
			}
			disk := &readOnlyDisk{FS: fake.Kill()}
			if state == "damaged" {
				check(t, disk.Rot(f.Path(), 0))
			} else if state != "partial" {
				want = []int{0, 1}
			}
			store = openStore(t, disk, dataDir)
			disk.set(true)
			f, err := store.Reopen(t.Context(), small.key)
			check(t, err)
			if small.expect(t, f, want...); len(want) == 2 {
				check(t, f.Close())
				small.finish(t, openFile(t, store, small.key))
				return
			}
			if f.Admit() == nil || put(f, 0, nil, small.piece(0)) == nil {
				t.Fatal("it takes pieces")
			}
			disk.set(false)
			check(t, f.Admit())
			small.finish(t, f)
		})
	}
}

// readOnlyDisk refuses every change and sync while it is set, as ext4 does after an error.
type readOnlyDisk struct {
	*vfstest.FS
	readOnly bool
}

func (d *readOnlyDisk) set(readOnly bool) {
	d.readOnly = readOnly
	d.SetHook(func(op vfstest.Op) error {
		if readOnly && op.Verb != "Open" && op.Verb != "ReadAt" {
			return syscall.EROFS
		}
		return nil
	})
}

func (d *readOnlyDisk) Open(name string, access vfs.Access) (vfs.File, error) {
	if access != vfs.Read && d.readOnly {
		return nil, syscall.EROFS
	}
	return d.FS.Open(name, access)
}

func TestADamagedFileOnAFullDiskServesItsGoodPiecesUntilThereIsRoom(t *testing.T) {
	s, fake := newSample(fourPieces), vfstest.New()
	store := openStore(t, fake, dataDir)
	f := openFile(t, store, s.key)
	s.finish(t, f)
	check(t, fake.Link(f.Path(), "/var/delivery"))
	check(t, fake.Rot(f.Path(), s.layout.Offset(1)))
	fake.SetFree(0)
	_, err := f.Verify(t.Context())
	check(t, err)
	s.expect(t, f, 0, 2, 3)
	check(t, f.Close())

	f, err = store.Reopen(t.Context(), s.key)
	check(t, err)
	if s.expect(t, f, 0, 2, 3); f.Admit() == nil || !f.Shut() {
		t.Fatal("it would be repaired through the user's link")
	}
	if short, _ := store.Shortage(Need{Files: []source.Key{s.key}}); short.Disk != s.key.Size {
		t.Errorf("an eviction would free %d bytes, and the repair needs %d", short.Disk, s.key.Size)
	}
	check(t, fake.Remove("/var/delivery")) // Now it needs no room.
	check(t, f.Admit())
	s.finish(t, f)
}

func TestAFileThatCannotBeReadIsNoAbandonedDownload(t *testing.T) {
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	f := openFile(t, store, small.key)
	small.write(t, f, 0)
	if store.MayBeWhole(small.key) {
		t.Error("half of a download may be whole")
	}
	small.finish(t, f)
	check(t, f.Close())
	fake.SetFree(0) // A repair then has to be made in place.
	failReads(fake, sealedSuffix, partSuffix)
	if f, err := store.Open(t.Context(), small.key); err == nil {
		check(t, f.Close())
	}
	if record, _ := store.Record(small.key); record.Sealed || !store.MayBeWhole(small.key) {
		t.Errorf("the file is taken for a download, or its record is %+v", record)
	}
}

package storage

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

// edit changes a file in place as a determined user could, keeping its mode.
func edit(t *testing.T, path string, change func([]byte) []byte) {
	t.Helper()
	info, err := os.Stat(path)
	check(t, err)
	data, err := os.ReadFile(path)
	check(t, err)
	check(t, os.Chmod(path, 0o600))
	check(t, os.WriteFile(path, change(data), 0))
	check(t, os.Chmod(path, info.Mode()))
}

func TestRotCostsOnlyTheRottenPiece(t *testing.T) {
	s := newSample(fourPieces)
	for _, suffix := range []string{partSuffix, sealedSuffix} {
		for name, notice := range map[string]func(*File) *File{
			"recheck": func(f *File) *File {
				for piece := range 4 {
					if ok, err := f.Recheck(piece); err != nil || ok == (piece == 1) {
						t.Fatalf("piece %d: good is %v (%v)", piece, ok, err)
					}
				}
				return f
			},
			"verify": func(f *File) *File {
				if ok, err := f.Verify(t.Context()); err != nil || ok {
					t.Fatalf("good is %v (%v)", ok, err)
				}
				return f
			},
			"reopen": func(f *File) *File {
				check(t, f.Close())
				return openFile(t, f.store, s.key)
			},
		} {
			t.Log(name, suffix)
			fake := vfstest.New()
			store := openStore(t, fake, dataDir)
			f := openFile(t, store, s.key)
			if s.write(t, f, 0, 1, 2, 3); suffix == sealedSuffix {
				s.finish(t, f)
			}
			check(t, fake.Rot(store.path(s.key, suffix), s.layout.Offset(1)+7))
			f = notice(f)
			if s.expect(t, f, 0, 2, 3); store.Inventory()[0].Sealed {
				t.Fatal("still sealed")
			}
			s.finish(t, f)
		}
	}
}

func TestAnUnreadablePieceIsTheOnlyLoss(t *testing.T) {
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	f := openFile(t, store, small.key)
	small.finish(t, f)
	check(t, f.Close())
	once := make(chan error, 1)
	once <- syscall.EIO
	close(once)
	fake.SetHook(func(op vfstest.Op) error {
		if op.Verb == "ReadAt" && strings.HasSuffix(op.Name, sealedSuffix) {
			return <-once
		}
		return nil
	})
	if f = openFile(t, store, small.key); len(small.held(t, f)) != 1 {
		t.Fatalf("held %v, want one piece", f.Held())
	}
	small.finish(t, f)
}

// forEachRemedy runs a test with each way to put a changed file right.
func forEachRemedy(t *testing.T, name string, test func(*testing.T, func(*File) *File)) {
	t.Run(name+"/verify", func(t *testing.T) {
		test(t, func(f *File) *File {
			if ok, err := f.Verify(t.Context()); ok || err != nil || looksChanged(f) {
				t.Fatalf("good is %v (%v)", ok, err)
			}
			return f
		})
	})
	t.Run(name+"/reopen", func(t *testing.T) {
		test(t, func(f *File) *File {
			check(t, f.Close())
			f, err := f.store.Reopen(t.Context(), f.key)
			check(t, err)
			return f
		})
	})
}

func TestADeliveredFileChangedByItsUser(t *testing.T) {
	s := newSample(fourPieces)
	for name, tc := range map[string]struct {
		change func([]byte) []byte
		forge  bool
		good   []int
	}{
		"edited":              {change: flipped, good: []int{0, 2, 3}},
		"edited, time forged": {change: flipped, forge: true, good: []int{0, 2, 3}},
		"cut short":           {change: func(b []byte) []byte { return b[:s.layout.Offset(2)+1] }, good: []int{0, 1}},
		"emptied":             {change: func([]byte) []byte { return nil }},
		"appended to":         {change: func(b []byte) []byte { return append(b, 0) }, good: []int{0, 1, 2, 3}},
	} {
		forEachRemedy(t, name, func(t *testing.T, remedy func(*File) *File) {
			dir := t.TempDir()
			store := openStore(t, vfs.OS{}, dir)
			f := openFile(t, store, s.key)
			record := s.finish(t, f)
			delivered := filepath.Join(dir, "delivered")
			check(t, os.Link(f.Path(), delivered))
			if s.finish(t, f); looksChanged(f) {
				t.Fatal("a delivery is no change")
			}

			if tc.forge {
				time.Sleep(20 * time.Millisecond) // a tick of the kernel's coarse clock
			}
			if edit(t, delivered, tc.change); tc.forge {
				check(t, os.Chtimes(delivered, time.Time{}, record.Modified))
			} else if !looksChanged(f) {
				t.Error("the change does not show")
			}
			_, err := f.Seal(t.Context())
			if wantError(t, err, ErrChanged); !looksChanged(f) {
				t.Error("the change was forgotten")
			}

			f = remedy(f)
			s.expect(t, f, tc.good...)
			s.finish(t, f)
			if !bytes.Equal(contents(t, vfs.OS{}, delivered), tc.change(bytes.Clone(s.data))) {
				t.Error("the repair wrote into the user's file")
			}
		})
	}
}

func TestAWriteToAPartFromOutsideIsNeverSealed(t *testing.T) {
	for _, later := range [][]int{nil, {1}} {
		fake := vfstest.New()
		store := openStore(t, fake, dataDir)
		f := openFile(t, store, small.key)
		if small.write(t, f, 0); later == nil {
			small.write(t, f, 1)
		}
		intruder, err := fake.Open(store.path(small.key, partSuffix), vfs.Update)
		check(t, err)
		_, err = intruder.WriteAt([]byte("garbage"), 0)
		check(t, err)
		small.write(t, f, later...)
		_, err = f.Seal(t.Context())
		wantError(t, err, ErrChanged)
		if ok, err := f.Verify(t.Context()); ok || err != nil || looksChanged(f) {
			t.Fatalf("good is %v (%v)", ok, err)
		}
		small.expect(t, f, 1)
		small.finish(t, f)
	}
}

func TestRemovedDataIsNotSealedUntilRescued(t *testing.T) {
	store := openStore(t, vfs.OS{}, t.TempDir())
	f := openFile(t, store, small.key)
	small.write(t, f, 0, 1)
	for _, suffix := range []string{partSuffix, sealedSuffix} {
		check(t, os.Remove(store.path(small.key, suffix)))
		_, err := f.Seal(t.Context())
		wantError(t, err, ErrChanged)
		if ok, err := f.Verify(t.Context()); ok || err != nil {
			t.Fatalf("good is %v (%v)", ok, err)
		}
		small.expect(t, f, 0, 1)
		small.finish(t, f)
	}
}

func TestReopenTrustsOnlyACleanCloseAndOnlyForServing(t *testing.T) {
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	_, err := store.Reopen(t.Context(), small.key)
	wantError(t, err, ErrAbsent)
	f := openFile(t, store, small.key)
	small.finish(t, f)
	unclean := fake.Kill()
	check(t, store.Close())

	reopen := func(fs *vfstest.FS, proven, sealed bool) *File {
		t.Helper()
		store := openStore(t, fs, dataDir)
		listed := store.Inventory()[0]
		f, err := store.Reopen(t.Context(), small.key)
		check(t, err)
		if record, _ := f.Record(); listed.Proven != proven || record.Sealed != sealed {
			t.Fatalf("listed as %+v, and opened as %+v", listed, record)
		}
		return f
	}
	small.finish(t, reopen(unclean.Kill(), false, true))
	small.finish(t, reopen(fake.Kill(), true, true))

	check(t, unclean.Rot(f.Path(), 0))
	small.expect(t, reopen(unclean, false, false), 1)
	check(t, fake.Rot(f.Path(), 0))
	_, err = reopen(fake, true, true).Seal(t.Context())
	wantError(t, err, ErrChanged)
	small.expect(t, reopen(fake.Kill(), false, false), 1)
}

func TestDamagedLedgers(t *testing.T) {
	s := newSample(fourPieces)
	all := []int{0, 1, 2, 3}
	flip := func(slot int) func([]byte) []byte {
		return func(b []byte) []byte { b[slot*entrySize+3] ^= 1; return b }
	}
	lose := func([]byte) []byte { return nil }
	for name, tc := range map[string]struct {
		key           source.Key
		written, kept []int
		seal          bool
		damage        func([]byte) []byte
	}{
		"one claim of a partial file": {s.key, []int{0, 1, 3}, []int{0, 3}, false, flip(2)},
		"header of a partial file":    {s.key, []int{0, 1}, []int{0, 1}, false, flip(0)},
		"lost, partial":               {s.key, []int{0, 1}, nil, false, lose},
		"lost, complete":              {s.key, all, all, false, lose},
		"zeroed, complete":            {s.key, all, all, false, func(b []byte) []byte { clear(b); return b }},
		"lost, sealed":                {s.gitKey(), all, all, true, lose},
		"garbage, sealed":             {s.key, all, all, true, func([]byte) []byte { return s.data[:999] }},
		"one claim of a sealed URL":   {s.urlKey(), all, all, true, flip(2)},
		"header of a sealed URL":      {s.urlKey(), all, all, true, flip(0)},
		"lost, sealed URL":            {s.urlKey(), all, nil, true, lose},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			store := openStore(t, vfs.OS{}, dir)
			f := openFile(t, store, tc.key)
			if s.write(t, f, tc.written...); tc.seal {
				s.finish(t, f)
			}
			check(t, store.Close())
			edit(t, store.path(tc.key, ledgerSuffix), tc.damage)
			edit(t, filepath.Join(dir, "format"), func([]byte) []byte { return s.data[:99] })

			f = openFile(t, openStore(t, vfs.OS{}, dir), tc.key)
			s.expect(t, f, tc.kept...)
			s.finish(t, f)
		})
	}
}

func TestSalvageRefusesWrongData(t *testing.T) {
	store := openStore(t, vfs.OS{}, t.TempDir())
	f := openFile(t, store, small.key)
	small.finish(t, f)
	check(t, f.Close())
	check(t, os.Remove(store.path(small.key, ledgerSuffix)))
	edit(t, f.Path(), flipped)
	small.expect(t, openFile(t, store, small.key))
	_, err := os.Stat(f.Path())
	wantError(t, err, fs.ErrNotExist)
}

func FuzzLedger(f *testing.F) {
	good := entry{[32]byte{1}, [32]byte{2}, [3]int64{3}}.encode(1)
	f.Add(append(make([]byte, entrySize), good[:]...), uint16(0))
	f.Add([]byte("short"), uint16(999))
	f.Fuzz(func(t *testing.T, data []byte, bit uint16) {
		file, err := vfstest.New().Open("/ledger", vfs.Update)
		check(t, err)
		_, err = file.WriteAt(data, 0)
		check(t, err)
		ledger{file}.header()
		if claims, intact := (ledger{file}).claims(3); len(claims) != 3 || intact && len(data) < 4*entrySize {
			t.Fatalf("%d bytes gave %d claims, intact %v", len(data), len(claims), intact)
		}

		want := entry{numbers: [3]int64{1, int64(bit), -1}}
		copy(want.first[:], data)
		encoded := want.encode(7)
		if got, ok := decodeEntry(encoded, 7); !ok || got != want {
			t.Fatalf("decoded %v, want %v", got, want)
		}
		_, misplaced := decodeEntry(encoded, 8)
		encoded[bit/8%entrySize] ^= 1 << (bit % 8)
		if _, damaged := decodeEntry(encoded, 7); misplaced || damaged {
			t.Fatalf("accepted an entry that is misplaced (%v) or damaged (%v)", misplaced, damaged)
		}
	})
}

func TestAKeptFileIsRepairedOnAFullDisk(t *testing.T) {
	s, fake := newSample(fourPieces), vfstest.New()
	store := openStore(t, fake, dataDir)
	store.Protection = isolateOnly(s.key)
	for _, key := range []source.Key{s.urlKey(), s.key} {
		f := openFile(t, store, key)
		s.finish(t, f)
		check(t, f.Close())
	}
	check(t, fake.Rot(store.path(s.key, sealedSuffix), s.layout.Offset(1)))
	fake.SetFree(0)
	f := openFile(t, store, s.key)
	s.expect(t, f, 0, 2, 3)
	s.finish(t, f)
}

func TestAKeptFileIsNeverRepairedThroughAUsersLink(t *testing.T) {
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	store.Protection = protectAll(Isolated)
	f := openFile(t, store, small.key)
	small.finish(t, f)
	check(t, fake.Link(f.Path(), "/var/delivery"))
	check(t, fake.Rot(f.Path(), 0))
	edited := contents(t, fake, "/var/delivery")
	_, err := f.Verify(t.Context())
	check(t, err)
	if small.finish(t, f); !bytes.Equal(contents(t, fake, "/var/delivery"), edited) {
		t.Error("the user's file was written")
	}
}

package storage

import (
	"bytes"
	"errors"
	"io"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

// countReads counts the reads of sealed data from now on.
func countReads(fake *vfstest.FS) *atomic.Int64 {
	reads := new(atomic.Int64)
	fake.SetHook(func(op vfstest.Op) error {
		if op.Verb == "ReadAt" && strings.HasSuffix(op.Name, sealedSuffix) {
			reads.Add(1)
		}
		return nil
	})
	return reads
}

// expectAnnex checks that a sealed file has its voucher, and the true tags and midstates of every piece.
func (s sample) expectAnnex(t *testing.T, store *Store, key source.Key) {
	t.Helper()
	e, err := store.Excerpt(key)
	check(t, err)
	defer e.Close()
	if !e.annex.vouches(key, header{sum: s.key.Digest, root: manifest.Root(s.layout, s.layer())}) {
		t.Error("there is no voucher")
	}
	for piece, midstates := range s.midstates() {
		want := store.secret.appendTags(nil, s.piece(piece), s.layout.Offset(piece))
		if !bytes.Equal(e.annex.tags(piece, s.claims[piece].Hash), want) || !bytes.HasPrefix(e.annex.midstates(piece), midstates) {
			t.Errorf("piece %d lacks its tags or its midstates", piece)
		}
	}
}

func TestEveryWayIntoTheStoreLeavesAnAnnex(t *testing.T) {
	s := newSample(fourPieces)
	for name, fill := range map[string]func(*Store){
		"download": func(store *Store) {
			f := openFile(t, store, s.key)
			s.write(t, f, 2, 3, 1) // Their starts are not known yet.
			s.finish(t, f)
		},
		"import": func(store *Store) {
			_, err := store.ImportStream(t.Context(), bytes.NewReader(s.data))
			check(t, err)
		},
		"twin": func(store *Store) {
			s.finish(t, openFile(t, store, s.urlKey()))
			s.finish(t, openFile(t, store, s.key))
		},
	} {
		t.Log(name)
		store := openStore(t, vfstest.New(), dataDir)
		fill(store)
		s.expectAnnex(t, store, s.key)
	}
}

func TestALostAnnexOrSecretCostsOnlyAHash(t *testing.T) {
	s := newSample(fourPieces)
	slots := annex{layout: s.layout}.voucherAt()
	for name, damage := range map[string]func(fake *vfstest.FS, ledger vfs.File) error{
		"as in earlier formats": func(_ *vfstest.FS, ledger vfs.File) error { return ledger.Truncate(slots) },
		"garbage": func(_ *vfstest.FS, ledger vfs.File) error {
			_, err := ledger.WriteAt(s.data[:ledgerLength(s.layout)-slots], slots)
			return err
		},
		"one tag": func(_ *vfstest.FS, ledger vfs.File) error {
			_, err := ledger.WriteAt(s.data[:tagLength], slots+tagLength)
			return err
		},
		"another secret": func(fake *vfstest.FS, _ vfs.File) error { return fake.Remove(filepath.Join(dataDir, "secret")) },
	} {
		t.Run(name, func(t *testing.T) {
			fake := vfstest.New()
			store := openStore(t, fake, dataDir)
			f := openFile(t, store, s.key)
			s.finish(t, f)
			check(t, damage(fake, f.ledger))
			check(t, store.Close())

			store = openStore(t, fake, dataDir)
			e, err := store.Excerpt(s.key)
			check(t, err)
			defer e.Close()
			_, err = e.Copy(io.Discard, 0, s.key.Size)
			check(t, errors.Join(err, e.Check(t.Context())))
			f = openFile(t, store, s.key)
			s.expect(t, f, 0, 1, 2, 3)
			s.finish(t, f)
			s.expectAnnex(t, store, s.key)
		})
	}
}

// A power cut may keep a piece's new claim, with its old bytes and their old tags.
func TestATagFitsOnlyItsOwnClaimPlaceAndStore(t *testing.T) {
	f := openFile(t, openStore(t, vfstest.New(), dataDir), small.key)
	small.write(t, f, 0)
	a, hash, data := f.annex(), small.claims[0].Hash, small.piece(0)
	elsewhere := openStore(t, vfstest.New(), dataDir).annexOf(f.ledger, f.layout)
	if !a.secret.fits(a.tags(0, hash), data, 0, f.layout) {
		t.Fatal("a tag does not fit its own bytes")
	}
	for name, fits := range map[string]bool{
		"bytes": a.secret.fits(a.tags(0, hash), flipped(data), 0, f.layout),
		"claim": a.secret.fits(a.tags(0, small.claims[1].Hash), data, 0, f.layout),
		"place": a.secret.fits(a.tags(0, hash), data, f.layout.PieceLength, f.layout),
		"store": elsewhere.secret.fits(elsewhere.tags(0, hash), data, 0, f.layout),
	} {
		if fits {
			t.Errorf("a tag fits with a change of %s", name)
		}
	}
}

func TestAnEditWithALedgerToMatchIsNeverSealed(t *testing.T) {
	dir := t.TempDir()
	store := openStore(t, vfs.OS{}, dir)
	f := openFile(t, store, small.key)
	record := small.finish(t, f)
	check(t, f.Close())
	edit(t, f.Path(), flipped)
	claims := slices.Clone(small.claims)
	claims[0].Hash = manifest.HashPiece(small.layout, flipped(small.data)[:small.layout.PieceLength])
	layer, _ := splitClaims(claims)
	file, err := store.fs.Open(store.path(small.key, ledgerSuffix), vfs.Update)
	check(t, err)
	forged := header{sum: record.SHA256, root: manifest.Root(small.layout, layer), used: now()}
	check(t, errors.Join(ledger{file}.putClaims(claims), ledger{file}.putHeader(forged), file.Close()))
	for range 2 { // The first time, the edited piece gains tags.
		f = openFile(t, store, small.key)
		_, err = f.Seal(t.Context())
		wantError(t, err, ErrDigest)
		check(t, f.Close())
	}
}

// Only the store could make these tags, so the change that they hide shows which checks rely on them.
func TestDeliveriesUseTagsAndVerifyHashes(t *testing.T) {
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	f := openFile(t, store, small.key)
	small.finish(t, f)
	check(t, fake.Rot(f.Path(), 0))
	rotten := contents(t, fake, f.Path())[:small.layout.PieceLength]
	f.annex().put(0, small.claims[0].Hash, store.secret.appendTags(nil, rotten, 0), nil)
	check(t, store.Close())

	f = openFile(t, openStore(t, fake, dataDir), small.key)
	f.Distrust(time.Now())
	_, err := f.Seal(t.Context())
	check(t, err)
	if ok, err := f.Verify(t.Context()); ok || err != nil {
		t.Fatalf("good is %v (%v)", ok, err)
	}
}

func TestAStoredRangeIsReadOnceAndNeverSentWrong(t *testing.T) {
	s, fake := newSample(fourPieces), vfstest.New()
	store := openStore(t, fake, dataDir)
	f := openFile(t, store, s.key)
	s.finish(t, f)
	e, err := store.Excerpt(s.key)
	check(t, err)
	defer e.Close()
	reads := countReads(fake)
	var got bytes.Buffer
	if _, err := e.Copy(&got, 1, s.key.Size); err != nil || reads.Load() != 4 || !bytes.Equal(got.Bytes(), s.data[1:]) {
		t.Fatalf("%d bytes in %d reads (%v)", got.Len(), reads.Load(), err)
	}
	check(t, fake.Rot(f.Path(), s.layout.Offset(3)-1))
	n, err := e.Copy(io.Discard, 0, s.key.Size)
	for _, err := range []error{err, e.Check(t.Context())} {
		if bad, _ := errors.AsType[*BadPieceError](err); bad == nil || bad.Piece != 2 || !errors.Is(err, ErrChanged) {
			t.Errorf("got error %v", err)
		}
	}
	if n != s.layout.Offset(2) || f.Sound(2) || !f.Sound(3) {
		t.Errorf("%d bytes were sent, and the last two pieces are sound: %v, %v", n, f.Sound(2), f.Sound(3))
	}
	fake.SetHook(func(vfstest.Op) error { return syscall.EIO })
	if err := e.Check(t.Context()); !errors.Is(err, syscall.EIO) || errors.Is(err, ErrChanged) {
		t.Errorf("an error of the disk became %v", err)
	}
}

func TestARequestDuringACheckNeedsOnlyTheStripesThatItMissed(t *testing.T) {
	s := newSample(stripeLength + 1001)
	synctest.Test(t, func(t *testing.T) {
		fake := vfstest.New()
		store := openStore(t, fake, dataDir)
		f := openFile(t, store, s.key)
		s.finish(t, f)
		store.readers = newReaders(1) // so that the stripes take turns
		var reads atomic.Int64
		fake.SetHook(func(op vfstest.Op) error {
			if op.Verb == "ReadAt" && !strings.HasSuffix(op.Name, ledgerSuffix) && reads.Add(1) == 1 {
				time.Sleep(2 * time.Second)
			}
			return nil
		})
		const spans = stripeLength / spanLength
		first := time.Now()
		for _, request := range []struct {
			at    time.Time
			reads int64 // so far
		}{
			{first, spans + 1},
			{first, spans + 1},
			{first.Add(time.Second), 2*spans + 1},
		} {
			f.Distrust(request.at)
			if _, err := f.Seal(t.Context()); err != nil || reads.Load() != request.reads {
				t.Fatalf("%d reads, want %d (%v)", reads.Load(), request.reads, err)
			}
		}
		time.Sleep(time.Second)
		check(t, fake.RotBehindCache(f.Path(), s.key.Size-1))
		f.Distrust(time.Now())
		_, err := f.Seal(t.Context())
		wantError(t, err, ErrChanged)
	})
}

func TestASmallFileTakesTwoSyncsAndThenNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, fake := newSample(1001), vfstest.New()
		store := openStore(t, fake, dataDir)
		var syncs atomic.Int64
		fake.SetHook(func(op vfstest.Op) error {
			if strings.HasPrefix(op.Verb, "Sync") || op.Verb == "Remove" {
				syncs.Add(1)
			}
			return nil
		})
		for range 2 {
			f := openFile(t, store, s.key)
			s.finish(t, f)
			if check(t, f.Close()); syncs.Load() != 2 {
				t.Fatalf("%d syncs and unlinks", syncs.Load())
			}
		}
	})
}

func TestASyncOfNamesServesOnlyThoseWhoAskedBeforeItBegan(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fake := vfstest.New()
		store := openStore(t, fake, dataDir)
		outcomes, results := make(chan error), make(chan error, 4)
		fake.SetHook(func(vfstest.Op) error { return <-outcomes })
		for range cap(results) {
			go func() { results <- store.syncNames() }()
			synctest.Wait()
		}
		outcomes <- nil
		check(t, <-results)
		outcomes <- syscall.EIO
		for range cap(results) - 1 {
			wantError(t, <-results, syscall.EIO)
		}
	})
}

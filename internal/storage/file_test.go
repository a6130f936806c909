package storage

import (
	"bytes"
	"crypto/sha1"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/manifest/sha256x"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func flipped(data []byte) []byte {
	data = bytes.Clone(data)
	data[len(data)/2] ^= 1
	return data
}

func (s sample) gitKey() source.Key {
	key := source.Key{Kind: source.GitBlob, Size: s.key.Size}
	sum := sha1.Sum(append(fmt.Appendf(nil, "blob %d\x00", len(s.data)), s.data...))
	copy(key.Digest[:], sum[:])
	return key
}

func TestSealsEverySizeUnderEveryKindOfKey(t *testing.T) {
	for _, size := range []int{0, 1, 64, manifest.MinPieceLength, 2 * manifest.MinPieceLength, fourPieces} {
		s := newSample(size)
		for _, key := range []source.Key{s.key, s.gitKey(), s.urlKey()} {
			dir := t.TempDir()
			store := openStore(t, vfs.OS{}, dir)
			f := openFile(t, store, key)
			first := s.finish(t, f)
			if again := s.finish(t, f); again != first || looksChanged(f) {
				t.Fatalf("%v: sealed as %+v, then as %+v", key, first, again)
			}
			check(t, store.Close())

			store = openStore(t, vfs.OS{}, dir)
			if got := store.Inventory(); len(got) != 1 || got[0].ID != first.ID || !got[0].Used.Equal(first.Used) {
				t.Fatalf("%v: the inventory is %+v, want %+v", key, got, first)
			}
			f = openFile(t, store, key)
			if f.Durable() != key.Size {
				t.Fatalf("%v: only %d bytes came back", key, f.Durable())
			}
			s.finish(t, f)
		}
	}
}

func TestStartsNeverChangeTheResult(t *testing.T) {
	s := newSample(fourPieces)
	for name, start := range map[string]func(piece int) sha256x.State{
		"true":    func(piece int) sha256x.State { return s.claims[piece].Start },
		"unknown": func(int) sha256x.State { return unknown },
		"wrong":   func(piece int) sha256x.State { return sha256x.State{byte(piece + 1)} },
		"shifted": func(piece int) sha256x.State { return s.claims[(piece+1)%4].Start },
	} {
		t.Run(name, func(t *testing.T) {
			f := openFile(t, openStore(t, vfs.OS{}, t.TempDir()), s.urlKey())
			for _, piece := range []int{3, 1, 2, 0} {
				check(t, put(f, piece, &Claim{s.claims[piece].Hash, start(piece)}, s.piece(piece)))
			}
			s.finish(t, f)
			for piece, want := range s.claims {
				if got, _ := f.Claim(piece); got != want {
					t.Errorf("piece %d is passed on as %x, want %x", piece, got, want)
				}
			}
		})
	}
}

func TestWrongPiecesAreRefused(t *testing.T) {
	s := newSample(fourPieces)
	f := openFile(t, openStore(t, vfs.OS{}, t.TempDir()), s.key)
	wantError(t, put(f, 0, &s.claims[0], flipped(s.piece(0))), ErrClaim)
	wantError(t, put(f, 0, nil, s.piece(0)[1:]), ErrClaim)
	wantError(t, put(f, 0, nil, nil), ErrClaim)
	wantError(t, put(f, 3, nil, s.piece(0)), ErrClaim)
	wantError(t, put(f, 4, nil, s.piece(0)), ErrClaim)
	wantError(t, put(f, -1, nil, s.piece(0)), ErrClaim)
	s.expect(t, f)
	_, err := f.ReadAt(make([]byte, 1), 0)
	wantError(t, err, ErrMissing)
	_, err = f.Seal(t.Context())
	wantError(t, err, ErrIncomplete)
}

func TestTheLatestWriterOwnsThePiece(t *testing.T) {
	s := newSample(fourPieces)
	f := openFile(t, openStore(t, vfs.OS{}, t.TempDir()), s.key)
	early, late := f.Write(0, nil), f.Write(0, nil)
	_, err := early.Write(s.piece(0))
	check(t, err)
	_, err = late.Write([]byte("garbage"))
	check(t, err)
	late.Abort()
	_, err = early.Commit() // its bytes were overwritten, though the other is gone
	wantError(t, err, ErrSuperseded)

	s.write(t, f, 0)
	wantError(t, put(f, 0, nil, s.piece(1)), ErrHeld)
	s.expect(t, f, 0)
}

func TestRacingWritersAndRepairs(t *testing.T) {
	seed := rand.Uint64()
	t.Logf("seed %d", seed)
	s := newSample(fourPieces)
	f := openFile(t, openStore(t, vfs.OS{}, t.TempDir()), s.key)
	var group sync.WaitGroup
	for worker := range uint64(6) {
		group.Go(func() {
			random := rand.New(rand.NewPCG(seed, worker))
			for range 30 {
				switch piece := random.IntN(4); random.IntN(8) {
				case 0:
					if err := f.Drop(piece); err != nil {
						t.Error(err)
					}
				case 1:
					_, _ = f.Seal(t.Context())
				case 2:
					_ = put(f, piece, &s.claims[piece], flipped(s.piece(piece)))
				case 3:
					if ok, err := f.Verify(t.Context()); err != nil || !ok || looksChanged(f) {
						t.Errorf("a held piece went bad (%v)", err)
					}
				default:
					_ = put(f, piece, nil, s.piece(piece))
				}
			}
		})
	}
	group.Wait()
	s.finish(t, f)
}

func TestAWrongClaimIsRepaired(t *testing.T) {
	s := newSample(fourPieces)
	for _, key := range []source.Key{s.key, s.gitKey()} {
		f := openFile(t, openStore(t, vfs.OS{}, t.TempDir()), key)
		s.write(t, f, 0, 2, 3)
		check(t, put(f, 1, nil, flipped(s.piece(1))))
		_, err := f.Seal(t.Context())
		wantError(t, err, ErrDigest)
		if dropped, err := f.Adopt(s.layer()); err != nil || !slices.Equal(dropped, []int{1}) {
			t.Fatalf("dropped %v (%v), want piece 1", dropped, err)
		}
		s.expect(t, f, 0, 2, 3)
		s.finish(t, f)
	}
}

func TestADroppedPieceStaysDropped(t *testing.T) {
	s := newSample(fourPieces)
	store := openStore(t, vfs.OS{}, t.TempDir())
	f := openFile(t, store, s.key)
	s.finish(t, f)
	check(t, f.Drop(2))
	check(t, f.Close())
	s.expect(t, openFile(t, store, s.key), 0, 1, 3)
}

// looksChanged reports whether the file's data was changed from outside, as far as a stat can tell.
func looksChanged(f *File) bool {
	f.changing.Lock()
	defer f.changing.Unlock()
	return f.changed()
}

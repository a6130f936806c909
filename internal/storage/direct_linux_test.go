package storage

import (
	"math"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"
	"unsafe"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func openDirect(t *testing.T, fs vfs.FS, dir string, key source.Key) *File {
	t.Helper()
	store := openStore(t, fs, dir)
	store.minDirectPiece = 0
	f := openFile(t, store, key)
	if _, ok := f.data.Direct(); !ok {
		t.Skip("the temporary folder is on neither ext4 nor XFS")
	}
	return f
}

// cached returns the whole pieces whose first page is in the page cache.
func (s sample) cached(t *testing.T, path string) (pieces []int) {
	t.Helper()
	file, err := os.Open(path)
	check(t, err)
	defer file.Close()
	data, err := unix.Mmap(int(file.Fd()), 0, len(s.data), unix.PROT_READ, unix.MAP_SHARED)
	check(t, err)
	defer unix.Munmap(data)
	for piece := range int(s.layout.Size / s.layout.PieceLength) {
		var state byte
		_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&data[s.layout.Offset(piece)])), 1, uintptr(unsafe.Pointer(&state)))
		if errno != 0 {
			t.Fatal(errno)
		}
		if state&1 != 0 {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}

func TestPiecesPassThePageCacheUntilAPeerReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newSample(fourPieces)
		f := openDirect(t, vfs.OS{}, t.TempDir(), s.key)
		s.write(t, f, 0, 1)
		_, err := f.ReadAt(make([]byte, 1), 0)
		check(t, err)
		s.write(t, f, 2)
		if got := s.cached(t, f.store.path(s.key, partSuffix)); slices.Contains(got, 1) || !slices.Contains(got, 2) {
			t.Errorf("pieces %v are cached", got)
		}
		if s.finish(t, f); f.data.HasWriter() {
			t.Error("the sealed file is still open for writing")
		}
	})
}

func TestOnlyAReleaseThatFitsIsLeftInThePageCache(t *testing.T) {
	s := newSample(stripeLength + 1001)
	f := openDirect(t, vfs.OS{}, t.TempDir(), s.key)
	s.finish(t, f)
	for release, fits := range map[int64]bool{s.key.Size: true, math.MaxInt64: false} {
		f.Distrust(time.Now())
		_, err := f.Seal(InRelease(t.Context(), release))
		if got := s.cached(t, f.Path()); err != nil || len(got) > s.layout.Pieces()/2 != fits {
			t.Errorf("in a release of %d bytes, pieces %v are cached (%v)", release, got, err)
		}
	}
	edit(t, f.Path(), flipped)
	_, err := f.Seal(InRelease(t.Context(), math.MaxInt64))
	wantError(t, err, ErrChanged)
}

func TestFilesThatTakeTheirBlocksAtOnceAreCountedOnce(t *testing.T) {
	const files = 8
	fake := vfstest.New()
	store := openStore(t, fake, dataDir)
	store.minDirectPiece = 0
	fake.SetFree(files*small.key.Size + small.key.Size/2)
	var pulls errgroup.Group
	for i := range byte(files) {
		pulls.Go(func() error {
			f, err := store.Open(t.Context(), contentKey(manifest.Hash{i, 1}, small.key.Size))
			if err != nil {
				return err
			}
			return put(f, 1, nil, small.piece(1))
		})
	}
	check(t, pulls.Wait())
	if free, err := store.Free(); err != nil || free < 0 {
		t.Errorf("%d bytes are free (%v)", free, err)
	}
}

func TestBlocksThatWereOnlyAllocatedAreNotTakenForLostPieces(t *testing.T) {
	s := newSample(fourPieces)
	for dir, fs := range map[string]vfs.FS{dataDir: vfstest.New(), t.TempDir(): vfs.OS{}} {
		f := openDirect(t, fs, dir, s.key)
		f.store.Protection = protectAll(Unshared)
		s.write(t, f, 0)
		check(t, f.Close())
		f = openFile(t, f.store, s.key)
		if aside, _ := f.Aside(); aside > 0 {
			t.Errorf("%d pieces were put aside", aside)
		}
		s.finish(t, f)
	}
}

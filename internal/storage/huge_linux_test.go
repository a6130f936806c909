package storage

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func dirInMemory(t *testing.T) string {
	t.Helper()
	dir, err := os.MkdirTemp("/dev/shm", "kettle") //nolint:usetesting // It has to be on tmpfs.
	check(t, err)
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	return dir
}

// openHuge returns a file on tmpfs that has its first piece.
func openHuge(t *testing.T, s sample) *File {
	t.Helper()
	store := openStore(t, vfs.OS{}, dirInMemory(t))
	if free, _ := store.Free(); free < 2*minFreeForHuge {
		t.Skip("/dev/shm is too small")
	}
	f := openFile(t, store, s.key)
	if !f.huge.InUse() {
		t.Fatal("huge pages are not even tried")
	}
	s.write(t, f, 0)
	return f
}

func TestHugePagesTakeNoMoreRoomThanTheFileAndChangeNoByte(t *testing.T) {
	s := newSample(19<<20 + 1001)
	f := openHuge(t, s)
	info, err := f.data.Stat()
	check(t, err)
	if unwritten := f.store.unwritten[s.key]; info.Allocated+unwritten != s.key.Size {
		t.Errorf("%d bytes are allocated and %d set aside, for a file of %d", info.Allocated, unwritten, s.key.Size)
	}
	var writers errgroup.Group
	for piece := 1; piece < s.layout.Pieces(); piece++ {
		writers.Go(func() error { return put(f, piece, nil, s.piece(piece)) })
	}
	check(t, writers.Wait())
	s.finish(t, f)
	if info, err := f.data.Stat(); err != nil || info.Allocated > s.key.Size+int64(os.Getpagesize()) {
		t.Errorf("a file of %d bytes takes %d (%v)", s.key.Size, info.Allocated, err)
	}
}

// nearlyFull is a filesystem with too little room for huge pages.
type nearlyFull struct{ vfs.OS }

func (nearlyFull) Free(string) (int64, error) { return minFreeForHuge / 2, nil }

func TestNoMappingOutlastsASealOrAClose(t *testing.T) {
	s := newSample(8 << 20)
	sealed, closed := openHuge(t, s), openHuge(t, s)
	cramped := openFile(t, openStore(t, nearlyFull{}, dirInMemory(t)), s.key)
	s.finish(t, cramped)
	s.finish(t, sealed)
	check(t, closed.Close())
	mappings, err := os.ReadFile("/proc/self/maps")
	check(t, err)
	for _, f := range []*File{sealed, closed, cramped} {
		if strings.Contains(string(mappings), f.store.content) {
			t.Errorf("%s is still mapped, and so could never be freed", f.Path())
		}
	}
}

func TestHugePagesThatWereNeverWrittenAreNotTakenForLostPieces(t *testing.T) {
	s := newSample(8 << 20)
	f := openHuge(t, s)
	_, err := f.data.WriteAt(make([]byte, s.key.Size-s.layout.PieceLength), s.layout.PieceLength) // in case the kernel gave none
	check(t, err)
	f.store.Protection = protectAll(Unshared)
	check(t, f.Close())
	f = openFile(t, f.store, s.key)
	if aside, _ := f.Aside(); aside > 0 {
		t.Errorf("%d pieces were put aside", aside)
	}
	s.finish(t, f)
}

func TestACheckInPlaceFindsEveryChange(t *testing.T) {
	s := newSample(9<<20 + 1001)
	f := openHuge(t, s)
	s.finish(t, f)
	check(t, os.Chmod(f.Path(), 0o600))
	other, err := os.OpenFile(f.Path(), os.O_RDWR, 0)
	check(t, err)
	defer other.Close()
	view := vfs.NewView(f.data, s.key.Size)
	defer view.Close()
	failing := func(data io.ReaderAt) []int {
		return slices.Sorted(maps.Keys(stripe{end: s.layout.Pieces()}.faults(t.Context(), f.checkInPlace(view, f.excerpt(data)))))
	}
	if got := failing(strings.NewReader("")); !slices.Equal(got, []int{32, 33, 34, 35, 36}) {
		t.Errorf("pieces %v were copied, want only those after the last huge page", got)
	}
	for _, offset := range []int64{0, 2<<20 - 1, 8<<20 - 1, s.key.Size - 1} {
		_, err := other.WriteAt([]byte{^s.data[offset]}, offset)
		check(t, err)
	}
	if got := failing(f.data); !slices.Equal(got, []int{0, 7, 31, 36}) {
		t.Errorf("after four bytes changed, pieces %v failed", got)
	}
	check(t, other.Truncate(s.layout.Offset(24))) // Reading the view beyond that is a fault.
	if got := failing(f.data); len(got) != 2+s.layout.Pieces()-24 {
		t.Errorf("after the file was cut at piece 24, pieces %v failed", got)
	}
}

func TestAFileThatIsCutShortAmongItsWritersIsNeverSealed(t *testing.T) {
	s := newSample(24 << 20)
	f := openHuge(t, s)
	last := s.layout.Pieces() - 1
	for piece := last; piece > 40; piece-- { // The whole-file hash will have to read these.
		s.write(t, f, piece)
	}
	check(t, os.Truncate(f.store.path(s.key, partSuffix), s.layout.Offset(3)+5))
	for piece := 1; piece <= 40; piece++ {
		check(t, put(f, piece, nil, s.piece(piece)))
	}
	if _, err := f.Seal(t.Context()); !errors.Is(err, ErrChanged) {
		t.Errorf("sealing gave %v", err)
	}
	if ok, err := f.Verify(t.Context()); ok || err != nil {
		t.Fatalf("a check finds it sound: %v (%v)", ok, err)
	}
	s.finish(t, f)
}

func TestACopyIntoHugePagesHasEveryByteOrFails(t *testing.T) {
	s := newSample(2*stripeLength + 3<<20 + 1001)
	copied, err := os.Create(filepath.Join(dirInMemory(t), "copy"))
	check(t, err)
	defer copied.Close()
	check(t, Copy(t.Context(), copied, bytes.NewReader(s.data), s.key.Size))
	if got, err := os.ReadFile(copied.Name()); err != nil || !bytes.Equal(got, s.data) {
		t.Errorf("the copy differs (%v)", err)
	}
	if err := Copy(t.Context(), copied, bytes.NewReader(s.data[:stripeLength+5]), s.key.Size); !errors.Is(err, io.EOF) {
		t.Errorf("copying too few bytes gave %v", err)
	}
}

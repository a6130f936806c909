package storage

import (
	"bytes"
	"errors"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func TestASmallFileIsCheckedFromItsDiskWithoutBeingOpened(t *testing.T) {
	sample := newSample(1000)
	for name, spoil := range map[string]func(*vfstest.FS, *Store) error{
		"decay behind the cache": func(disk *vfstest.FS, s *Store) error { return disk.RotBehindCache(s.Path(sample.key), 999) },
		"a link from outside":    func(disk *vfstest.FS, s *Store) error { return disk.Link(s.Path(sample.key), "/outside") },
		"no data":                func(disk *vfstest.FS, s *Store) error { return disk.Remove(s.Path(sample.key)) },
		"a record that was forged to match": func(disk *vfstest.FS, s *Store) error {
			err := disk.Rot(s.Path(sample.key), 0)
			forged, errHash := Describe(t.Context(), bytes.NewReader(contents(t, disk, s.Path(sample.key))), sample.key.Size)
			s.remember(Record{Key: sample.key, Sealed: true, Proven: true, SHA256: forged.SHA256, Root: forged.Root})
			return errors.Join(err, errHash)
		},
	} {
		disk := vfstest.New()
		s := openStore(t, disk, "/store")
		f := openFile(t, s, sample.key)
		sealed := sample.finish(t, f)
		check(t, f.Close())
		if record, ok := s.CheckSmall(t.Context(), sample.key); !ok || record.ID != sealed.ID || record.Version != sealed.Version {
			t.Fatalf("a sound file gives %+v and %v, and was sealed as %+v", record, ok, sealed)
		}
		check(t, spoil(disk, s))
		if _, ok := s.CheckSmall(t.Context(), sample.key); ok {
			t.Errorf("it passes with %s", name)
		}
	}
}

func TestARetainedFileIsNotRemoved(t *testing.T) {
	sample, s := newSample(1000), openStore(t, vfstest.New(), "/store")
	f := openFile(t, s, sample.key)
	sample.finish(t, f)
	check(t, f.Close())
	release := s.Retain(sample.key)
	wantError(t, s.Remove(sample.key), ErrOpen)
	release()
	check(t, s.Remove(sample.key))
}

// A job's endpoint needs it, and a small file that is stored already is held without being opened.
func TestASmallFileHasItsLayerWhileItIsClosed(t *testing.T) {
	sample, s := newSample(1000), openStore(t, vfstest.New(), "/store")
	f := openFile(t, s, sample.key)
	sealed, want := sample.finish(t, f), f.Layer()
	check(t, f.Close())
	if got := s.Layer(sample.key, sealed.Root); len(got) != 1 || got[0] != want[0] {
		t.Errorf("its layer is %v, want %v", got, want)
	}
	excerpt, err := s.Excerpt(sample.key)
	check(t, err)
	defer excerpt.Close()
	check(t, excerpt.Check(t.Context()))
	if sealed.Root[0]++; excerpt.Vouches(sealed) {
		t.Error("it vouches for another root")
	}
}

// Its claim is only in memory, and so is lost when it is closed.
func TestASmallFileOutlivesReadErrorsAcrossAClose(t *testing.T) {
	sample, disk := newSample(1000), vfstest.New()
	s := openStore(t, disk, "/store")
	f := openFile(t, s, sample.key)
	sample.write(t, f, 0)
	check(t, f.Close())
	try := func() uint {
		f, err := s.Reopen(t.Context(), sample.key)
		check(t, err)
		_, err = f.Reread(t.Context())
		check(t, errors.Join(err, f.Close()))
		return f.Held().Count()
	}
	failReads(disk, partSuffix)
	if try() != 0 {
		t.Error("it is held although it cannot be read")
	}
	failReads(disk)
	if try() != 1 {
		t.Error("it is not held once it can be read")
	}
}

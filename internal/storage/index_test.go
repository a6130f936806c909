package storage

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func TestSmallFilesNeedNeitherALedgerNorTheIndex(t *testing.T) {
	const index = "/store/index"
	for name, spoil := range map[string]func(*vfstest.FS) error{
		"whole":   nil,
		"lost":    func(disk *vfstest.FS) error { return disk.Remove(index) },
		"damaged": func(disk *vfstest.FS) error { return disk.Rot(index, 70) },
	} {
		disk, sample := vfstest.New(), newSample(1000)
		s := openStore(t, disk, "/store")
		f := openFile(t, s, sample.key)
		sealed := sample.finish(t, f)
		check(t, s.Close())
		if names, _ := disk.List(s.content); len(names) != 1 {
			t.Errorf("one small file is stored as %q", names)
		}
		if spoil != nil {
			check(t, spoil(disk))
		}
		found, _ := openStore(t, disk, "/store").Record(sample.key)
		if !found.Proven || found.ID != sealed.ID || found.Used.Equal(sealed.Used) != (spoil == nil) {
			t.Errorf("with the index %s, the record is %+v, and was %+v", name, found, sealed)
		}
	}
}

func TestTheIndexTakesOverASmallFilesLedgerFromAnEarlierFormat(t *testing.T) {
	for _, readable := range []bool{true, false} {
		disk, sample := vfstest.New(), newSample(1000)
		s := openStore(t, disk, "/store")
		sealed := sample.finish(t, openFile(t, s, sample.key))
		check(t, s.Close())
		check(t, disk.Remove(s.indexPath()))
		file, err := disk.Open(s.path(sample.key, ledgerSuffix), vfs.Update)
		check(t, err)
		used := now().Add(-time.Hour)
		check(t, ledger{file}.putHeader(header{sum: sealed.SHA256, root: sealed.Root, used: used}))
		check(t, file.Close())
		disk.SetHook(func(op vfstest.Op) error {
			if !readable && op.Name == s.Path(sample.key) {
				return syscall.EIO
			}
			return nil
		})
		for start := range 2 {
			later := openStore(t, disk, "/store")
			found, _ := later.Record(sample.key)
			names, _ := disk.List(s.content)
			if found.ID != sealed.ID || !found.Used.Equal(used) || found.Proven != (readable || start > 0) || len(names) != 1 {
				t.Errorf("at start %d, with readable %t, the record is %+v and the files are %q", start, readable, found, names)
			}
			check(t, later.Close())
			disk.SetHook(nil)
		}
	}
}

func TestASmallFileSurvivesACrashAtEveryStep(t *testing.T) {
	tiny, random := newSample(3000), newRandom(t)
	download := func(l *life) {
		l.open(tiny.key)
		l.step(func() error { return put(l.file, 0, nil, tiny.data) })
		l.then(func(p *promises) { p.held = []int{0} })
		l.sync()
		l.seal()
	}
	add := func(l *life) {
		l.step(func() error { _, err := l.store.ImportStream(t.Context(), bytes.NewReader(tiny.data)); return err })
		l.promise(tiny.key, func(p *promises) { *p = promises{held: []int{0}, durable: []int{0}, sealed: true} })
	}
	inspect := func(m moment, disk *vfstest.FS, p promises) {
		s := openStore(t, disk, dataDir)
		record, _ := s.Record(tiny.key)
		f := openFile(t, s, tiny.key)
		if held := tiny.held(t, f); len(held) < len(p.durable) || p.sealed && !record.Proven {
			t.Fatalf("after a crash before %v, it holds %v, as %+v, and had promised %+v", m.op, held, record, p)
		}
		tiny.finish(t, f)
	}
	for _, story := range []func(*life){download, add} {
		l := live(t, story, healthy)
		check(t, l.err)
		for _, m := range l.moments {
			inspect(m, m.fs.Kill(), afterKill(m.made)[tiny.key])
			for range 4 * *cutsFlag {
				inspect(m, m.fs.Crash(random.Uint64()), m.made[tiny.key])
			}
		}
	}
}

// BenchmarkOpenWithoutTheIndex times a start that must hash 100,000 small files.
func BenchmarkOpenWithoutTheIndex(b *testing.B) {
	dir := b.TempDir()
	s := openStore(b, vfs.OS{}, dir)
	data := make([]byte, 8000)
	for i := range uint64(100_000) {
		binary.BigEndian.PutUint64(data, i)
		check(b, os.WriteFile(s.Path(source.Key{Kind: source.SHA256, Digest: sha256.Sum256(data), Size: int64(len(data))}), data, 0o444))
	}
	for b.Loop() {
		b.StopTimer()
		check(b, s.Close())
		check(b, os.RemoveAll(s.indexPath()))
		b.StartTimer()
		s = openStore(b, vfs.OS{}, dir)
	}
}

func TestTheUseOfASmallFileOutlastsAKill(t *testing.T) {
	for _, open := range []bool{true, false} {
		dir, sample := t.TempDir(), newSample(1000)
		s := openStore(t, vfs.OS{}, dir)
		f := openFile(t, s, sample.key)
		if sample.finish(t, f); !open {
			check(t, f.Close())
		}
		s.saveIndex()
		check(t, s.Touch(t.Context(), sample.key))
		killed := t.TempDir()
		check(t, os.CopyFS(killed, os.DirFS(dir)))
		want, _ := s.Record(sample.key)
		if got, _ := openStore(t, vfs.OS{}, killed).Record(sample.key); !got.Used.Equal(want.Used) {
			t.Errorf("it was used at %v, and not %v", want.Used, got.Used)
		}
	}
}

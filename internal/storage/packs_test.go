package storage

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

// samplePack is a pack of several pieces, with files on both sides of one leaf's length.
type samplePack struct {
	files []sample
	table pack.Table
	whole []byte
}

func newSamplePack() (p samplePack) {
	for _, size := range []int{1, 700, 16 << 10, 16<<10 + 1, 100_002, pack.MaxFileSize, 90_003} {
		p.files = append(p.files, newSample(size))
		p.table = append(p.table, p.files[len(p.files)-1].key)
	}
	p.table[1] = gitKeyOf(p.files[1].data)
	p.whole = p.table.Head()
	for _, file := range p.files {
		p.whole = append(p.whole, file.data...)
	}
	p.whole = append(p.whole, p.table.Tail()...)
	return p
}

// receive stores the pack as a pull does.
func (p samplePack) receive(t *testing.T, s *Store) error {
	f, err := s.Open(t.Context(), p.table.Key())
	if err != nil {
		return err
	}
	if err = f.writeAll(p.whole); err == nil {
		_, err = f.Seal(t.Context())
	}
	return errors.Join(err, f.Close())
}

// rows returns those of the files that can be delivered, having checked their bytes and their records.
func (p samplePack) rows(t *testing.T, s *Store) (rows []int) {
	t.Helper()
	b := s.ReadSmall(t.Context(), p.table)
	defer b.Release()
	for row, r := range b.Records {
		if file := p.files[row]; r.Sealed && (!bytes.Equal(b.Contents[row], file.data) || r.Root != file.claims[0].Hash || r.SHA256 != file.key.Digest) {
			t.Fatalf("file %d is delivered wrong", row)
		} else if r.Sealed {
			rows = append(rows, row)
		}
	}
	return rows
}

func (p samplePack) expect(t *testing.T, s *Store, rows ...int) {
	t.Helper()
	if got := p.rows(t, s); !slices.Equal(got, rows) {
		t.Fatalf("files %v can be delivered, want %v", got, rows)
	}
}

func repackAll(s *Store) (err error) {
	for _, key := range s.BrokenPacks(false) {
		if err = s.Remove(key); err == nil {
			err = s.Repack(key)
		}
	}
	return err
}

var allRows = []int{0, 1, 2, 3, 4, 5, 6}

func TestAPacksFilesAreOrdinaryFilesOfTheStore(t *testing.T) {
	p, dir := newSamplePack(), t.TempDir()
	s := openStore(t, vfs.OS{}, dir)
	check(t, p.receive(t, s))
	for range 2 {
		p.expect(t, s, allRows...)
		if files, size := s.Size(); files != len(p.files) || size != p.table.Bytes() || len(s.Inventory()) != files || len(s.Packs()) != 1 {
			t.Fatalf("the store counts %d files and %d bytes", files, size)
		}
		f, err := s.Reopen(t.Context(), p.table[4])
		check(t, err)
		p.files[4].finish(t, f)
		check(t, f.Close())
		opened, err := s.OpenData(s.Path(p.table[5]))
		check(t, err)
		if sum, err := ContentKey(t.Context(), opened, p.table[5].Size); err != nil || sum != p.table[5] || opened.Close() != nil {
			t.Fatalf("an opened file has other bytes (%v)", err)
		}
		check(t, s.Close())
		s = openStore(t, vfs.OS{}, dir)
	}
	for _, key := range p.table {
		check(t, s.Remove(key))
	}
	check(t, repackAll(s))
	wantEmpty(t, s)
}

func TestAPackWithAWrongFileIsNotSealed(t *testing.T) {
	for _, offset := range []int{0, 9, int(newSamplePack().table.Start()) + 5, 300_000, len(newSamplePack().whole) - 1} {
		p, s := newSamplePack(), openStore(t, vfstest.New(), "/data")
		p.whole[offset]++
		wantError(t, p.receive(t, s), ErrDigest)
		p.expect(t, s)
	}
}

func TestDamageCostsOnlyTheFileThatItHits(t *testing.T) {
	for _, protection := range []Protection{Unprotected, Isolated} {
		p, disk := newSamplePack(), vfstest.New()
		s := openStore(t, disk, "/data")
		s.Protection = func(source.Key) Protection { return protection }
		check(t, p.receive(t, s))
		check(t, disk.RotBehindCache(s.Path(p.table.Key()), p.table.Start()+800))
		check(t, disk.Rot(s.Path(p.table.Key()), 6))
		p.expect(t, s, 0, 1, 3, 4, 5, 6)

		whole, err := s.Reopen(t.Context(), p.table.Key()) // A peer complains of the pack.
		check(t, err)
		if ok, err := whole.Verify(t.Context()); ok || errors.Join(err, whole.Close()) != nil {
			t.Fatalf("the pack passes, or cannot be checked (%v)", err)
		}
		p.expect(t, s, 0, 1, 3, 4, 5, 6)

		f := openFile(t, s, p.table[2])
		p.files[2].expect(t, f)
		p.files[2].finish(t, f)
		check(t, f.Close())
		p.expect(t, openStore(t, disk.Crash(1), "/data"), allRows...)
	}
}

func TestAnImportedPackKeepsItsGitKeys(t *testing.T) {
	p, disk := newSamplePack(), vfstest.New()
	s := openStore(t, disk, "/data")
	p.table[1] = p.files[1].key
	var contents [][]byte
	for _, file := range p.files {
		contents = append(contents, file.data)
	}
	room, err := s.Reserve(Need{})
	check(t, err)
	_, err = room.ImportPack(t.Context(), p.table, contents)
	check(t, err)
	room.Release()
	check(t, errors.Join(s.Remove(p.table[0]), s.Remove(gitKeyOf(contents[0])), repackAll(s)))
	for row, content := range contents {
		p.table[row] = gitKeyOf(content)
	}
	p.expect(t, s, allRows[1:]...)
	p.expect(t, openStore(t, disk.Crash(1), "/data"), allRows[1:]...)
	check(t, s.Close())
	p.expect(t, openStore(t, disk, "/data"), allRows[1:]...)
}

// The story: a pack arrives, two of its files are removed, and the rest move to a new pack.
func TestAPowerCutOrAnErrorAtAnyStepLosesNoPackedFile(t *testing.T) {
	p, left := newSamplePack(), []int{1, 2, 4, 5, 6}
	for fail := -1; ; fail++ {
		var mu sync.Mutex
		var steps int
		var promised []int
		type cut struct {
			disk     *vfstest.FS
			promised []int
		}
		var cuts []cut
		disk := vfstest.New()
		s := openStore(t, disk, "/data")
		disk.SetHook(func(vfstest.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if steps++; steps-1 == fail {
				return syscall.EIO
			} else if fail < 0 {
				cuts = append(cuts, cut{disk.Kill(), promised}, cut{disk.Crash(uint64(steps)), promised}, cut{disk.Crash(uint64(steps) << 20), promised})
			}
			return nil
		})
		if p.receive(t, s) == nil {
			mu.Lock()
			promised = left
			mu.Unlock()
			_ = errors.Join(s.Remove(p.table[0]), s.Remove(p.table[3]), repackAll(s))
		}
		disk.SetHook(healthy)
		if promised != nil {
			check(t, errors.Join(s.Remove(p.table[0]), s.Remove(p.table[3]), repackAll(s)))
			p.expect(t, s, left...)
		}
		for i, c := range append(cuts, cut{disk.Crash(1), promised}) {
			after := openStore(t, c.disk, "/data")
			check(t, repackAll(after))
			if got := p.rows(t, after); slices.ContainsFunc(c.promised, func(row int) bool { return !slices.Contains(got, row) }) {
				t.Fatalf("with step %d failing, cut %d leaves files %v", fail, i, got)
			}
			check(t, p.receive(t, after))
			p.expect(t, after, allRows...)
		}
		if fail >= steps {
			return
		}
	}
}

func TestStashedFilesAreCheckedAgainAndNeverClaimed(t *testing.T) {
	p, s := newSamplePack(), openStore(t, vfs.OS{}, t.TempDir())
	f := openFile(t, s, p.table.Key())                                  // It stays open, as at a kill.
	stash := slices.Clone(p.whole[:len(p.whole)-len(p.table.Tail())-1]) // The last file is cut short.
	stash[p.table.Start()]++                                            // And the first is wrong.
	stash[len(stash)-1]++
	check(t, f.Stash(stash, 0))
	files, contents, resumable := s.Stashed(t.Context(), p.table.Key())
	if resumable || !slices.Equal(files, p.table[1:len(p.table)-1]) || !bytes.Equal(contents[0], p.files[1].data) {
		t.Errorf("got %v, and resumable is %v", files, resumable)
	}
}

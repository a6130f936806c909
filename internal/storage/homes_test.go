package storage

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

// Whatever holds for a small file by itself holds for one in a pack. These tests try each fault in each home that a file can have.

// shelf is a store with a kept file, the victim, and some cache beside it.
type shelf struct {
	t      *testing.T
	disk   *vfstest.FS
	s      *Store
	victim sample
	others []sample
}

// homes are the ways in which a shelf's files can come.
var homes = map[string]func(h *shelf) error{
	"alone": func(h *shelf) (err error) {
		for _, file := range h.all() {
			err = errors.Join(err, h.fetch(file))
		}
		return err
	},
	"pulled pack": func(h *shelf) error { return h.put(false, h.all()...) },
	"added pack":  func(h *shelf) error { return h.put(true, h.all()...) },
	"pulled, then added": func(h *shelf) error {
		return errors.Join(h.put(false, h.all()...), h.put(true, h.all()...))
	},
	"two packs": func(h *shelf) error {
		return errors.Join(h.put(false, h.victim, h.others[0], h.others[1]), h.put(false, h.others[2], h.victim, h.others[3]))
	},
	"alone, then in a pack": func(h *shelf) error { return errors.Join(h.fetch(h.victim), h.put(false, h.all()...)) },
}

func newShelf(t *testing.T, disk *vfstest.FS) *shelf {
	h := &shelf{t: t, victim: newSample(700)}
	for size := range 4 {
		h.others = append(h.others, newSample(600+size))
	}
	disk.SetFree(ballastSize / 2) // With a ballast, each copy of the disk would take a hundred times as long.
	h.start(disk)
	return h
}

func inEachHome(t *testing.T, test func(h *shelf)) {
	for name, arrive := range homes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newShelf(t, vfstest.New())
			check(t, arrive(h))
			test(h)
		})
	}
}

func (h *shelf) all() []sample { return slices.Insert(slices.Clone(h.others), 1, h.victim) }

func (h *shelf) start(disk *vfstest.FS) {
	h.disk, h.s = disk, openStore(h.t, disk, "/data")
	h.s.Protection = func(key source.Key) Protection {
		return map[bool]Protection{true: Unshared}[key == h.victim.key]
	}
}

// restart stops the store cleanly and opens it again, on a disk that has the same hook.
func (h *shelf) restart() {
	check(h.t, h.s.Close())
	h.start(h.disk)
}

func (h *shelf) put(added bool, files ...sample) error {
	var table pack.Table
	var contents [][]byte
	for _, file := range files {
		table, contents = append(table, file.key), append(contents, file.data)
	}
	_, err := h.s.putPack(h.t.Context(), table, contents, added)
	return err
}

// fetch stores a file by itself, unless the store has it whole.
func (h *shelf) fetch(file sample) error {
	f, err := h.s.Open(h.t.Context(), file.key)
	if err != nil {
		return err
	}
	if _, err = f.Verify(h.t.Context()); err == nil {
		err = f.Admit()
	}
	if err == nil {
		err = f.writeAll(file.data)
	}
	if err == nil {
		_, err = f.Seal(h.t.Context())
	}
	return errors.Join(err, f.Close())
}

// wantInVain is a pull of the victim that finds no source.
func (h *shelf) wantInVain() {
	if f, err := h.s.Open(h.t.Context(), h.victim.key); err == nil {
		_, _ = f.Verify(h.t.Context())
		_, _ = f.Reread(h.t.Context())
		_ = f.Close()
	}
}

// verify does what the node does to check a file, and reports whether that is whole.
func (h *shelf) verify(file sample) bool {
	f, err := h.s.Reopen(h.t.Context(), file.key)
	if err != nil {
		return false
	}
	defer f.Close()
	_, _ = f.Mend(h.t.Context())
	ok, _ := f.Verify(h.t.Context())
	_, err = f.Seal(h.t.Context())
	return ok && err == nil
}

func (h *shelf) wantWhole(when string, files ...sample) {
	h.t.Helper()
	_ = h.s.RetryPacks()
	for _, file := range append(slices.Clip(files), h.victim) {
		whole := h.verify(file)
		b := h.s.ReadSmall(h.t.Context(), []source.Key{file.key})
		if !whole || !bytes.Equal(b.Contents[0], file.data) {
			h.t.Fatalf("%s, the file of %d bytes is lost", when, file.key.Size)
		}
		b.Release()
	}
}

// tidy removes some cache, and gives back all the room that it can.
func (h *shelf) tidy(files ...sample) (err error) {
	for _, file := range files {
		err = errors.Join(err, h.s.Remove(file.key), h.s.Remove(gitKeyOf(file.data)))
	}
	for _, key := range h.s.BrokenPacks(true) {
		err = errors.Join(err, h.s.Remove(key), h.s.Repack(key))
	}
	return err
}

// inodes calls visit once for each inode in the store.
func (h *shelf) inodes(visit func(path string, content []byte)) {
	names, err := h.disk.List(h.s.content)
	check(h.t, err)
	seen := map[uint64]bool{}
	for _, name := range names {
		if path := filepath.Join(h.s.content, name); !seen[inode(h.t, h.disk, path)] {
			seen[inode(h.t, h.disk, path)] = true
			visit(path, contents(h.t, h.disk, path))
		}
	}
}

// flip changes a bit in the victim's data, or in every copy of it. The result changes them back, in whatever inodes are left.
func (h *shelf) flip(everyCopy bool) (undo func()) {
	wrong := slices.Clone(h.victim.data)
	wrong[9] ^= 1
	home, packed := h.s.PackOf(h.victim.key)
	if !packed {
		home = h.victim.key
	}
	flipped := map[uint64]bool{}
	h.inodes(func(path string, content []byte) {
		if at := bytes.Index(content, h.victim.data); at >= 0 && (everyCopy || strings.Contains(path, home.String())) {
			check(h.t, h.disk.Rot(path, int64(at)+9))
			flipped[inode(h.t, h.disk, path)] = true
		}
	})
	return func() {
		h.inodes(func(path string, content []byte) {
			if at := bytes.Index(content, wrong); at >= 0 && flipped[inode(h.t, h.disk, path)] {
				check(h.t, h.disk.Rot(path, int64(at)+9))
			}
		})
	}
}

// failReads fails every read of stored data.
func (h *shelf) failReads() (undo func()) {
	h.disk.SetHook(func(op vfstest.Op) error {
		if op.Verb == "ReadAt" && strings.HasPrefix(op.Name, "/data/content/") {
			return syscall.EIO
		}
		return nil
	})
	return func() { h.disk.SetHook(nil) }
}

// wantCounted fails unless the quota counts the files' bytes that are on the disk.
func (h *shelf) wantCounted(when string) {
	h.t.Helper()
	var onDisk int64
	h.inodes(func(path string, content []byte) {
		key, _ := source.ParseKey(strings.TrimSuffix(filepath.Base(path), filepath.Ext(path)))
		if table, err := pack.ReadTable(key, bytes.NewReader(content)); err == nil {
			onDisk += table.Bytes()
		} else if filepath.Ext(path) != ledgerSuffix {
			onDisk += int64(len(content))
		}
	})
	if _, counted := h.s.Size(); counted != onDisk {
		h.t.Fatalf("%s, the quota counts %d bytes of %d", when, counted, onDisk)
	}
}

func TestAFaultThatPassesCostsNoKeptFile(t *testing.T) {
	faults := map[string]func(h *shelf) (undo func()){
		"wrong reads":  func(h *shelf) func() { return h.flip(true) },
		"failed reads": (*shelf).failReads,
	}
	meanwhile := map[string]func(h *shelf){
		"verify": func(h *shelf) { h.verify(h.victim) },
		"pull":   (*shelf).wantInVain,
		"rm":     func(h *shelf) { _ = h.tidy(h.others[0], h.others[3]) },
		"stop":   (*shelf).restart,
		"no index": func(h *shelf) {
			check(h.t, errors.Join(h.s.Close(), h.s.unlink(h.s.indexPath())))
			h.start(h.disk)
		},
	}
	for fault, begin := range faults {
		for first := range meanwhile {
			for second := range meanwhile {
				t.Run(fmt.Sprint(fault, "/", first, ", ", second), func(t *testing.T) {
					t.Parallel()
					inEachHome(t, func(h *shelf) {
						undo := begin(h)
						meanwhile[first](h)
						meanwhile[second](h)
						_ = h.tidy(h.others[1])
						undo()
						again := newShelf(h.t, h.disk.Kill())
						check(h.t, again.tidy())
						again.wantWhole("after a kill")
						h.wantWhole("once the disk reads right")
						check(h.t, h.tidy(h.others...))
						h.restart()
						h.wantWhole("after a restart")
						h.wantCounted("at the end")
					})
				})
			}
		}
	}
}

func TestAReadErrorThatPassesCostsNoCache(t *testing.T) {
	inEachHome(t, func(h *shelf) {
		h.s.Protection = func(source.Key) Protection { return Unprotected }
		undo := h.failReads()
		h.wantInVain()
		_ = h.tidy(h.others[0])
		undo()
		h.wantWhole("once the disk reads", h.others[1:]...)
	})
}

func TestARepairOutlastsARestart(t *testing.T) {
	for name, repair := range map[string]func(h *shelf) error{
		"by itself":     func(h *shelf) error { return h.fetch(h.victim) },
		"by a pack":     func(h *shelf) error { return h.put(false, newSample(50), h.victim) },
		"by another":    func(h *shelf) error { return h.put(false, newSample(51), h.victim) }, // Its name is listed elsewhere.
		"by an import":  func(h *shelf) error { return h.put(true, newSample(52), h.victim) },
		"before a look": nil,
	} {
		t.Run(name, func(t *testing.T) {
			inEachHome(t, func(h *shelf) {
				if h.flip(true); repair == nil {
					check(h.t, h.put(false, newSample(50), h.victim))
				} else if h.verify(h.victim) {
					h.t.Fatal("the damage is not seen")
				} else {
					check(h.t, repair(h))
				}
				for _, disk := range []*vfstest.FS{h.disk.Kill(), h.disk.Crash(1), h.disk.Crash(2)} {
					after := newShelf(h.t, disk)
					check(h.t, after.tidy(h.others[0]))
					after.wantWhole("after a crash", h.others[1:]...)
				}
				h.restart()
				h.wantWhole("after a restart")
				check(h.t, h.tidy())
				h.restart()
				h.wantWhole("after a repacking", h.others...)
				h.wantCounted("at the end")
			})
		})
	}
}

func TestASpareRowStandsInForDataThatHasGoneBad(t *testing.T) {
	for _, home := range []string{"two packs", "alone, then in a pack"} {
		for _, deleted := range []bool{false, true} {
			h := newShelf(t, vfstest.New())
			check(t, homes[home](h))
			if at := h.s.packs.place(h.victim.key); !deleted {
				h.flip(false)
			} else if at != nil {
				check(t, h.disk.Remove(at.pack.path))
			} else {
				check(t, h.disk.Remove(h.s.Path(h.victim.key)))
			}
			h.wantWhole(home)
		}
	}
}

func TestAPackCompletesAFileThatIsOpen(t *testing.T) {
	h := newShelf(t, vfstest.New())
	var told []Record
	h.s.PackHooks.After = func(_ source.Key, files []Record) { told = files }
	empty, begun, whole := openFile(t, h.s, h.victim.key), openFile(t, h.s, h.others[0].key), openFile(t, h.s, h.others[1].key)
	w := begun.Write(0, nil)
	_, err := w.Write(h.others[0].data[:10])
	check(t, err)
	h.others[1].write(t, whole, 0)

	check(t, h.put(false, h.all()...))
	_, err = w.Write(h.others[0].data[10:])
	wantError(t, err, ErrSuperseded)
	for f, file := range map[*File]sample{empty: h.victim, begun: h.others[0], whole: h.others[1]} {
		if _, sealed := f.Record(); !sealed || len(told) != len(h.all()) {
			t.Fatalf("an open file is not sealed, and the node hears of %d files", len(told))
		}
		file.expect(t, f, 0)
		file.finish(t, f)
	}
	for seed := range uint64(8) {
		after := newShelf(t, h.disk.Crash(seed))
		if !after.s.IsSealed(h.victim.key) {
			t.Fatal("a power cut unseals the file")
		}
		after.wantCounted("after a power cut")
	}
	check(t, errors.Join(empty.Close(), begun.Close(), whole.Close()))
	h.wantWhole("once they are closed", h.others...)
	h.wantCounted("once they are closed")
}

func TestAPackThatCannotBeReadIsKnownAndTriedAgain(t *testing.T) {
	h := newShelf(t, vfstest.New())
	check(t, h.put(true, h.all()...))
	_, before := h.s.Size()
	own := sample{key: h.s.Packs()[0].Key}
	undo := h.failReads()
	h.restart()
	var gone, found []source.Key
	h.s.OnGone = func(key source.Key) { gone = append(gone, key) }
	h.s.PackHooks.Found = func(_ source.Key, files []source.Key) error { found = files; return nil }
	h.wantInVain()
	waiting := openFile(t, h.s, h.others[0].key)
	if _, size := h.s.Size(); h.s.UnreadPacks() != 1 || h.s.RetryPacks() == nil || !h.s.MayHave(h.victim.key) || size < before || gone != nil {
		t.Fatalf("%d packs are unread, the quota counts %d bytes, and %v have gone", h.s.UnreadPacks(), size, gone)
	} else if slices.ContainsFunc(h.s.Keys(), func(key source.Key) bool { return key.Kind == source.Pack }) {
		t.Fatal("the pack passes for cache")
	}
	undo()
	check(t, h.s.RetryPacks())
	if _, sealed := waiting.Record(); !sealed || h.s.UnreadPacks() > 0 || len(found) != 2*len(h.all()) || !h.s.IsImported(h.victim.key) {
		t.Fatalf("%d keys have been found, and an open file is sealed: %v", len(found), sealed)
	}
	check(t, waiting.Close())
	h.verify(own) // The node tries that again too, since its ledger could not be read.
	h.wantCounted("once it has been read")
}

func TestARemovedFileKeepsItsMarksWhileAPackHasIt(t *testing.T) {
	inEachHome(t, func(h *shelf) {
		var gone []source.Key
		h.s.OnGone = func(key source.Key) { gone = append(gone, key) }
		check(h.t, h.s.Remove(h.victim.key))
		back := newShelf(h.t, h.disk.Kill()).s.Has(h.victim.key)
		if slices.Contains(gone, h.victim.key) == back || h.s.MayHave(h.victim.key) != back || len(h.s.PacksOf(h.victim.key)) > 0 != back {
			h.t.Fatalf("%v have gone, and a kill brings the file back: %v", gone, back)
		}
		check(h.t, h.tidy(h.victim))
		if !slices.Contains(gone, h.victim.key) || newShelf(h.t, h.disk.Crash(1)).s.Has(h.victim.key) {
			h.t.Fatal("the file has not gone with its rows")
		}
	})
}

func TestTheQuotaCountsWhatIsOnTheDisk(t *testing.T) {
	inEachHome(t, func(h *shelf) {
		h.wantCounted("at first")
		check(h.t, h.s.Remove(h.others[0].key))
		h.wantCounted("after a removal")
		check(h.t, h.put(true, h.others[1], h.others[2], newSample(50)))
		if _, packed := h.s.PackOf(h.others[3].key); packed {
			h.wantCounted("after an import")
		}
		check(h.t, h.tidy(h.others...))
		h.restart()
		h.wantCounted("after a restart")
		if _, size := h.s.Size(); size != h.victim.key.Size+50 {
			h.t.Fatalf("%d bytes are left", size)
		}
	})
}

func TestACopyWithoutHardLinksKeepsAPackOnce(t *testing.T) {
	h := newShelf(t, vfstest.New())
	check(t, h.put(false, h.all()...))
	own := h.s.Path(h.s.Packs()[0].Key)
	whole := contents(t, h.disk, own)
	check(t, errors.Join(h.disk.Remove(own), h.s.packs.writeWhole(own, whole)))
	h.restart()
	h.wantCounted("after a restart")
}

func TestRepackingWorksOnAFullDisk(t *testing.T) {
	h := newShelf(t, vfstest.New())
	h.disk.SetFree(2 * ballastSize)
	check(t, h.put(false, h.all()...))
	for _, file := range h.others {
		h.restart()
		h.disk.SetFree(0)
		open, err := h.s.Reopen(t.Context(), h.victim.key)
		check(t, err)
		check(t, h.tidy(file))
		if free, _ := h.disk.Free(""); free < vfs.SectorSize || h.s.Unfreed() > 0 || h.s.Indivisible() != nil {
			t.Fatalf("a removal frees %d bytes", free)
		}
		h.victim.expect(t, open, 0)
	}
}

// The story: the files come, the victim goes bad and is repaired by a pack, and two others are removed.
func TestAPowerCutOrAnErrorAtAnyStepOfARepackingLosesNoFile(t *testing.T) {
	for name, arrive := range homes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			h := newShelf(t, vfstest.New())
			check(t, arrive(h))
			h.flip(false)
			check(t, errors.Join(h.put(false, newSample(50), h.victim), h.s.Close()))
			for fail, steps := -1, 0; fail < steps; fail++ {
				var mu sync.Mutex
				var cuts []*vfstest.FS
				run := newShelf(t, h.disk.Kill())
				steps = 0
				run.disk.SetHook(func(op vfstest.Op) error {
					mu.Lock()
					defer mu.Unlock()
					if steps++; steps-1 == fail {
						return syscall.EIO
					} else if fail < 0 && op.Verb != "ReadAt" {
						cuts = append(cuts, run.disk.Kill(), run.disk.Crash(uint64(steps)), run.disk.Crash(uint64(steps)<<20))
					}
					return nil
				})
				_ = run.tidy(h.others[0], h.others[3])
				run.disk.SetHook(nil)
				for i, disk := range append(cuts, run.disk.Crash(1)) {
					after := newShelf(t, disk)
					check(t, after.tidy())
					after.wantWhole(fmt.Sprintf("with step %d failing, after cut %d", fail, i), h.others[1:3]...)
				}
				check(t, run.tidy(h.others[0], h.others[3]))
				run.wantWhole(fmt.Sprintf("with step %d failing", fail), h.others[1:3]...)
			}
		})
	}
}

func TestAnAdditionOfPulledFilesGivesThemGitKeys(t *testing.T) {
	for _, samePack := range []bool{true, false} {
		h := newShelf(t, vfstest.New())
		check(t, h.put(false, h.all()...))
		served, err := h.s.Reopen(t.Context(), h.s.Packs()[0].Key)
		check(t, err)
		room, err := h.s.Reserve(Need{Imports: []Import{{Size: h.victim.key.Size}}})
		check(t, err)
		if records, err := room.ImportPacked(t.Context(), []int{0}, []source.Key{h.victim.key}); err != nil || records[0].Sealed {
			t.Fatalf("a file without a git key passes for imported (%v)", err)
		}
		room.Release()
		files := h.all()
		if !samePack {
			slices.Reverse(files)
		}
		check(t, errors.Join(h.put(true, files...), served.Close(), h.tidy()))
		for _, after := range []*shelf{h, newShelf(t, h.disk.Crash(1))} {
			if _, size := after.s.Size(); !after.s.IsImported(h.victim.key) || size != 3106 {
				t.Fatalf("the file has the keys %v, and the store %d bytes", after.s.Alike(h.victim.key), size)
			}
		}
	}
}

// Commands of earlier releases compare the two.
func TestAnOpenedFileHasTheDateOfItsRecord(t *testing.T) {
	p, s := newSamplePack(), openStore(t, vfs.OS{}, t.TempDir())
	check(t, p.receive(t, s))
	record, _ := s.CheckSmall(t.Context(), p.table[2])
	opened, err := s.OpenData(s.Path(p.table[2]))
	check(t, err)
	defer opened.Close()
	if info, err := opened.Stat(); err != nil || !info.ModTime().Equal(record.Modified) {
		t.Errorf("it is dated %v, and its record %v (%v)", info.ModTime(), record.Modified, err)
	}
}

func TestAPackThatCannotBeSealedDoesNotPassForOneThatIsAboutToBe(t *testing.T) {
	for _, verb := range []string{"Rename", "Link"} {
		h := newShelf(t, vfstest.New())
		h.disk.SetHook(func(op vfstest.Op) error { return map[bool]error{true: syscall.EIO}[op.Verb == verb] })
		err := h.put(false, h.all()...)
		if _, stays := errors.AsType[SealWriteError](err); err == nil || stays {
			t.Errorf("a failed %s gives %#v", verb, err)
		}
		h.disk.SetHook(nil)
		check(t, h.s.FinishPack(t.Context(), h.s.Keys()[0]))
		h.wantWhole("once the disk takes writes", h.others...)
	}
}

package storage

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func TestAFileIsFoundByItsSumAlone(t *testing.T) {
	inEachHome(t, func(h *shelf) {
		if r, found := h.s.WithSum(h.victim.key.Digest); !found || r.SHA256 != h.victim.key.Digest {
			h.t.Fatalf("it finds %+v", r)
		}
		check(h.t, h.s.Remove(h.victim.key))
		if _, found := h.s.WithSum(h.victim.key.Digest); found != h.s.Has(gitKeyOf(h.victim.data)) {
			h.t.Errorf("without its own key, it is found: %v", found)
		}
		if _ = h.tidy(h.all()...); len(h.s.records.sizes) > 0 {
			h.t.Error("the sums of removed files stay in memory")
		}
	})
}

func TestAnOpenFileThatRootHasClosedToTheNodeGetsANewInode(t *testing.T) {
	sample, disk := newSample(fourPieces), vfstest.New()
	s := openStore(t, disk, "/data")
	f := openFile(t, s, sample.key)
	sample.finish(t, f)
	given := inode(t, disk, f.Path())
	check(t, disk.Link(f.Path(), "/delivered"))
	disk.SetHook(func(op vfstest.Op) error {
		if info, err := disk.Stat(op.Name); op.Verb == "Open" && err == nil && info.Inode == given {
			return fs.ErrPermission
		}
		return nil
	})
	if _, err := f.Seal(t.Context()); !errors.Is(err, ErrChanged) {
		t.Fatalf("a file that cannot be opened is handed over (%v)", err)
	}
	_, err := f.Verify(t.Context())
	check(t, err)
	sample.expect(t, f, 0, 1, 2, 3)
	sample.finish(t, f)
}

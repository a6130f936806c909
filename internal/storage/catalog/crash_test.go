package catalog

import (
	"path"
	"syscall"
	"testing"

	"github.com/google/go-cmp/cmp"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func TestPowerCutKeepsEveryConfirmedSave(t *testing.T) {
	filesystem := vfstest.New()
	// A cut may show either the last confirmed listing or the one being saved.
	var confirmed, saving source.Listing
	cut := func(op vfstest.Op) error {
		for seed := range uint64(20) {
			c, err := Open(filesystem.Crash(seed), "/catalog")
			must(t, err)
			if got, _ := c.Search(branch, every); !cmp.Equal(got, confirmed) && !cmp.Equal(got, saving) {
				t.Fatalf("seed %d, cut before %v: got %+v, want %+v", seed, op, got, confirmed)
			}
		}
		return nil
	}
	filesystem.SetHook(cut)

	c, err := Open(filesystem, "/catalog")
	must(t, err)
	sealed, _ := seal(listing(1, 10), 0, 2)
	for _, saving = range []source.Listing{listing(1, 10), sealed, listing(2, 20)} {
		must(t, c.Save(branch, saving, nil))
		confirmed = saving
		must(t, cut(vfstest.Op{Verb: "the next save"}))
	}
}

func TestFullDiskIsReported(t *testing.T) {
	filesystem := vfstest.New()
	c, err := Open(filesystem, "/catalog")
	must(t, err)
	filesystem.SetFree(0)
	if err := c.Save(branch, listing(1, 10), nil); !errcode.Is(err, errcode.NoSpace) {
		t.Errorf("got %v", err)
	}
}

func TestARecordThatCouldNotBeReadIsNeitherForgottenNorOverwritten(t *testing.T) {
	for _, verb := range []string{"Open", "ReadAt"} {
		filesystem := vfstest.New()
		c, err := Open(filesystem, "/catalog")
		must(t, err)
		sealed, ids := seal(listing(1, 10), 0, 2)
		must(t, c.Save(branch, sealed, ids))
		want, id := part(t, sealed, 0, 2)

		c, err = Open(filesystem, "/catalog")
		must(t, err)
		filesystem.SetHook(func(op vfstest.Op) error {
			if op.Verb == verb && path.Base(op.Name) != draftName {
				return syscall.EIO
			}
			return nil
		})
		c.Search(id, every)
		if err := c.Save(branch, listing(1, 11), nil); !errcode.Is(err, errcode.Disk) {
			t.Errorf("saving over it gives %v", err)
		}
		filesystem.SetHook(nil)
		if got, _ := c.Search(id, every); !cmp.Equal(got, want) {
			t.Errorf("after %s had failed, the identifier gives %+v", verb, got)
		}
	}
}

func TestASaveIsNotConfirmedByWhatAFailedOneLeft(t *testing.T) {
	filesystem := vfstest.New()
	c, err := Open(filesystem, "/catalog")
	must(t, err)
	filesystem.SetHook(func(op vfstest.Op) error {
		if op.Verb == "SyncDir" {
			return syscall.EIO
		}
		return nil
	})
	for range 3 {
		if err := c.Save(branch, listing(1, 10), nil); err == nil {
			t.Fatal("a save that cannot be durable succeeded")
		}
	}
	filesystem.SetHook(nil)
	must(t, c.Save(branch, listing(1, 10), nil))
}

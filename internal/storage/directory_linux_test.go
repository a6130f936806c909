package storage

import (
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func TestAKeyIsLinkedFromANameThatIsGettingANewInode(t *testing.T) {
	store := openStore(t, vfs.OS{}, t.TempDir())
	from := store.Path(small.key)
	replace := func() error {
		temp := store.tempPath()
		if err := os.WriteFile(temp, nil, 0o400); err != nil {
			return err
		}
		return os.Rename(temp, from)
	}
	check(t, replace())
	var both errgroup.Group
	both.Go(func() (err error) {
		for i := 0; i < 800 && err == nil; i++ {
			err = replace()
		}
		return err
	})
	both.Go(func() (err error) {
		for i := 0; i < 800 && err == nil; i++ {
			if err = store.publish(from, small.gitKey()); err == nil {
				err = store.unlink(store.Path(small.gitKey()))
			}
		}
		return err
	})
	check(t, both.Wait())
}

package storage

import (
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func TestAWatchSeesAHashOfItsOwnFilesOnly(t *testing.T) {
	store := openStore(t, vfs.OS{}, t.TempDir())
	f := openFile(t, store, small.key)
	small.finish(t, f)
	moved, stop := store.Watch([]source.Key{small.key})
	othersMoved, stopOther := store.Watch([]source.Key{small.urlKey()})
	f.Distrust(time.Now())
	_, err := f.Seal(t.Context())
	check(t, err)
	if !moved() || moved() || othersMoved() {
		t.Error("the hash should show once, and only to its own watch")
	}
	stop()
	if stopOther(); len(store.watches) > 0 {
		t.Errorf("%d watches are left", len(store.watches))
	}
}

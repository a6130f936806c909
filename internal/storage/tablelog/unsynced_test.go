package tablelog_test

import (
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/tablelog"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
)

func TestWhatCannotBeSyncedAtTheStartIsReadAndNotCalledSaved(t *testing.T) {
	for _, verb := range []string{"Sync", "SyncDir"} {
		fsys := vfstest.New()
		log, _ := open(t, fsys, 0)
		save(t, log, write(0, 2))
		fsys.SetHook(func(op vfstest.Op) error {
			if op.Verb == verb {
				return syscall.EIO
			}
			return nil
		})
		if _, stored, err := tablelog.Open(fsys, data); err != nil || len(stored.Records) != 2 || stored.Unsynced == nil {
			t.Errorf("after a failed %s there are %d records, and the errors %v and %v", verb, len(stored.Records), err, stored.Unsynced)
		}
	}
}

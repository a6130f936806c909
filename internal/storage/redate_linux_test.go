package storage

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func TestADeliveryIsDatedByItsLinkAndTheFileStaysProven(t *testing.T) {
	for _, overwritten := range []bool{false, true} {
		dir := t.TempDir()
		store, link := openStore(t, vfs.OS{}, dir), filepath.Join(dir, "link")
		_, err := store.ImportStream(t.Context(), bytes.NewReader(small.data))
		check(t, err)
		check(t, os.Chtimes(store.Path(small.key), time.Time{}, time.Now().Add(-time.Hour)))
		file, err := store.Open(t.Context(), small.key)
		check(t, err)
		_, err = file.Seal(t.Context())
		check(t, err)
		began := time.Now()
		check(t, share(t, store, small.key, Recipient{UID: alice}, link))
		info, err := os.Stat(link)
		if check(t, err); began.Sub(info.ModTime()) > vfs.Backdate+time.Second {
			t.Errorf("the link is dated %v", info.ModTime())
		}
		if overwritten {
			check(t, os.Chtimes(link, time.Time{}, time.Now()))
		}
		check(t, file.Close())
		if record, _ := store.Record(small.key); record.Proven == overwritten || !overwritten && record.closed.modified != info.ModTime().UnixNano() {
			t.Errorf("with a later write (%t), the record is %+v", overwritten, record)
		}
	}
}

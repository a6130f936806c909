package publishing

import (
	"os"
	"path/filepath"
	"testing"
)

func TestKeepersWhoseRecordsWereDeletedWhileStoppedRemoveNothing(t *testing.T) {
	f := start(t, 2, 0, "--restart-grace", "1h") // No repair by the coordinator hides the loss.
	id := f.publish(f.here[0], "one", "team/policy@v1")
	f.awaitTwo(id, f.here)
	for range 2 { // The second round needs what the first has restored.
		for _, n := range f.here {
			n.Kill()
		}
		for _, n := range f.here {
			f.Must(os.RemoveAll(filepath.Join(n.Data, "names/kept")))
			n.Restart()
		}
		for _, n := range f.here {
			f.kettle(0, n, "gc", "--unused-for", "1ms")
		}
		for _, n := range f.here {
			f.Await("the record is written again", func() bool {
				records, _ := filepath.Glob(filepath.Join(n.Data, "names/kept/*"))
				return len(records) > 0
			})
		}
		f.expect(f.here[1], "team/policy@v1", "one")
	}
	f.kettle(0, f.here[0], "unpublish", "team/policy@v1")
	for _, n := range f.here {
		f.Await("the receipt has gone", func() bool {
			receipts, _ := filepath.Glob(filepath.Join(n.Data, "names/receipts/*"))
			return len(receipts) == 0
		})
	}
}

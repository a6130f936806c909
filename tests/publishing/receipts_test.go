package publishing

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestKeepersWhoseRecordsWereDeletedWhileStoppedRemoveNothing(t *testing.T) {
	f := start(t, 2, 0, "--restart-grace", "1h") // No repair by the coordinator hides the loss.
	id := f.publish(f.here[0], "one", "team/policy@v1")
	f.awaitTwo(id, f.here)
	// Each round needs what the one before has restored.
	for _, lost := range [][]string{{"names/kept"}, {"names/kept", "store/receipts"}, {"names/kept", "names/receipts"}} {
		for _, n := range f.here {
			n.Kill()
		}
		for _, n := range f.here {
			for _, folder := range lost {
				f.Must(os.RemoveAll(filepath.Join(n.Data, folder)))
			}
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
			receipts, _ := filepath.Glob(filepath.Join(n.Data, "*/receipts/*"))
			return len(receipts) == 0
		})
	}
}

func TestAKeeperThatHasLostAllButItsStoreRemovesNothing(t *testing.T) {
	f := start(t, 3, 0, "--restart-grace", "1h", "--bootstrap-expect", "2")
	keepers := f.awaitTwo(f.publish(f.here[0], "one", "team/policy@v1"), f.here)
	n, other := keepers[0], keepers[1]
	for _, node := range f.here {
		node.Kill()
	}
	f.Must(os.RemoveAll(filepath.Join(n.Data, "names")))
	f.Must(os.RemoveAll(filepath.Join(n.Data, "catalog")))
	n.Boot()
	if r := n.Start("kettle", "gc", "--data", n.Data, "--unused-for", "1ms")(); !strings.Contains(r.Stderr, "nothing is removed") {
		t.Errorf("gc ends with %+v", r)
	}

	f.Must(os.RemoveAll(filepath.Join(other.Data, "store", "content"))) // It has only the list.
	each(without(f.here, n), (*cluster.Node).Boot)
	f.Await("the record is written again", func() bool { return len(promises([]*cluster.Node{n})) == 1 })
	f.kettle(0, n, "gc", "--unused-for", "1ms")
	f.expect(other, "team/policy@v1", "one")
}

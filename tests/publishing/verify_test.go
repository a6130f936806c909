package publishing

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestVerifyFailsOnAKeeperThatHasLostItsFiles(t *testing.T) {
	f := start(t, 2, 0, patient...)
	f.publish(f.here[0], "one", "team/policy@v1")
	f.kettle(0, f.here[0], "verify")
	for _, n := range f.here {
		n.Kill()
		stored, _ := filepath.Glob(filepath.Join(n.Data, "store", "content", "*.sealed"))
		for _, path := range stored {
			f.Must(os.Remove(path))
		}
	}
	f.here[0].Boot()
	if r := f.kettle(8, f.here[0], "verify"); !strings.Contains(r.Stdout+r.Stderr, "team/policy") {
		t.Errorf("%+v", r)
	}
}

func TestTheIdentifierOfAPartChoosesItsRelease(t *testing.T) {
	f := start(t, 2, 0, patient...)
	n := f.here[0]
	_, err := f.Hub.Commit("org/model", "main", []hub.File{{Path: "w.bin", Size: 3 << 20}, {Path: "a.txt", Size: 9}, {Path: "b.json", Size: 9}})
	f.Must(err)
	part := f.kettle(0, n, "pull", "org/model", "--to", f.Me().Home, "--exclude", "*.json").Stdout
	id := f.Me().Run(0, "kettle", "hash", part).Stdout
	f.refused(invalid, n, "rm "+id, "only some files of org/model")
	f.kettle(0, n, "pin", id)
	f.refused(invalid, n, "rm hf://org/model", "is pinned")
}

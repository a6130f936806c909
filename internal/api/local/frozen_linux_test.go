package local

import (
	"errors"
	"os"
	"testing"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAProcessInAFrozenCgroupIsSuspended(t *testing.T) {
	dir := t.TempDir()
	for group, frozen := range map[string]string{"/groups/frozen": "1", "/groups/running": "0", "/outside": "1"} {
		err := os.MkdirAll(dir+group, 0o700)
		if err := errors.Join(err, os.WriteFile(dir+group+"/cgroup.events", []byte("populated 1\nfrozen "+frozen+"\n"), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	for group, want := range map[string]bool{"/frozen": true, "/running": false, "/": false, "/../outside": false} {
		if err := os.WriteFile(dir+"/cgroup", []byte("1:cpu:/frozen\n0::"+group+"\n"), 0o600); err != nil {
			t.Fatal(err)
		}
		if isFrozen(dir, dir+"/groups") != want {
			t.Errorf("in %s it is frozen: %v", group, !want)
		}
	}
}

func TestAProcessInAFrozenCgroupOfVersion1IsSuspended(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.MkdirAll(dir+"/freezer/job", 0o700), os.WriteFile(dir+"/freezer/job/freezer.state", []byte("FROZEN\n"), 0o600),
		os.WriteFile(dir+"/cgroup", []byte("6:freezer:/job\n0::/\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	var bug error
	if !isFrozen(dir, dir) {
		bug = errors.New("it passes for one that runs")
	}
	knownissue.Expect(t, bug)
}

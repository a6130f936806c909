package delivery

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func wantDatedSince(t *testing.T, began time.Time, path ...string) {
	t.Helper()
	info, err := os.Stat(filepath.Join(path...))
	if err != nil {
		t.Fatal(err)
	} else if early := began.Sub(info.ModTime()); early > vfs.Backdate {
		t.Errorf("%s is dated %v before its pull", filepath.Join(path...), early)
	}
}

func TestWeightsAreDatedByTheirPullWithoutRoomForACopy(t *testing.T) {
	c, root := onASmallDisk(t)
	to := filepath.Join(root.Home, "model")
	root.Run(0, "kettle", "prefetch", fitsOnce.Name, "--all")
	root.Run(0, "kettle", "pull", cached.Name, "--to", to)
	began := time.Now()
	root.Run(0, "kettle", "pull", fitsOnce.Name, "--to", to)
	c.Holds(to, fitsOnce.Name)
	wantDatedSince(t, began, to, shard)
}

func TestStoredPrivateWeightsAreDatedByEachPullThatLinksThem(t *testing.T) {
	m := newMachine(t, daemonUID, private)
	alice := m.User(aliceUID)
	m.pull(alice, "022", private.Name, "--to", "model", "--copy")
	for _, before := range []string{"true", "rm -r model"} { // A copy becomes a link, and then the folder is emptied.
		alice.Run(0, "sh", "-c", before)
		began := time.Now()
		to := m.pull(alice, "022", private.Name, "--to", "model")
		if wantDatedSince(t, began, to, shard); !m.linked(to, shard) {
			t.Errorf("after %q, the weights are copied", before)
		}
	}
}

func TestWeightsThatAreLinkedElsewhereAreDatedByTheirPull(t *testing.T) {
	m := newMachine(t, daemonUID, public, other)
	alice, bob := m.User(aliceUID), m.User(bobUID)
	first := m.pull(alice, "022", public.Name, "--to", "first")
	before := *m.stat(first, shard)
	for _, u := range []cluster.User{alice, bob} {
		m.pull(u, "022", other.Name, "--to", "model")
		began := time.Now()
		wantDatedSince(t, began, m.pull(u, "022", public.Name, "--to", "model"), shard)
	}
	if after := m.stat(first, shard); after.Mtim != before.Mtim || after.Nlink != before.Nlink {
		t.Error("the first delivery has a new date, or a new link")
	}
}

func TestTwoUsersShareStoredPrivateWeightsThatReplaceOthers(t *testing.T) {
	m := newMachine(t, 0, private, gated)
	alice, bob, to := m.User(aliceUID), m.User(bobUID), filepath.Join(m.User(aliceUID).Home, "shared")
	alice.Run(0, "sh", "-c", "mkdir -m 777 shared; chmod 755 .")
	m.pull(alice, "022", gated.Name, "--to", "earlier", "--copy")
	for _, name := range []string{private.Name, gated.Name} {
		m.pull(alice, "022", name, "--to", to)
		m.pull(bob, "022", name, "--to", to)
	}
}

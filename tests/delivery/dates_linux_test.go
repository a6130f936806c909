package delivery

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// rollBack pulls a stored release over another on a disk with no room for a copy, and returns what that said and how early it is dated.
func rollBack(t *testing.T) (said string, early time.Duration) {
	t.Helper()
	c, root := onASmallDisk(t)
	to := filepath.Join(root.Home, "model")
	root.Run(0, "kettle", "prefetch", fitsOnce.Name, "--all")
	root.Run(0, "kettle", "pull", cached.Name, "--to", to)
	began := time.Now()
	said = root.Run(0, "kettle", "pull", fitsOnce.Name, "--to", to).Stderr
	c.Holds(to, fitsOnce.Name)
	info, err := os.Stat(filepath.Join(to, shard))
	c.Must(err)
	return said, began.Sub(info.ModTime())
}

func TestStoredWeightsReplaceOthersWithoutRoomForACopy(t *testing.T) {
	if said, _ := rollBack(t); !strings.Contains(said, "date") {
		t.Errorf("the pull does not mention the date: %s", said)
	}
}

func TestWeightsAreDatedByTheirPullWithoutRoomForACopy(t *testing.T) {
	var bug error
	if _, early := rollBack(t); early > vfs.Backdate {
		bug = errors.New("they are dated before the pull")
	}
	knownissue.Expect(t, bug)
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

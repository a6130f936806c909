package delivery

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire/status"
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

func TestACopyForADateLeavesWhatTheDaemonKeepsFree(t *testing.T) {
	c, root := onASmallDisk(t)
	c.Nodes[0].Restart("--keep-free", "5MiB")
	to := filepath.Join(root.Home, "model")
	root.Run(0, "kettle", "prefetch", fitsTwice.Name, "--all")
	root.Run(0, "kettle", "pull", cached.Name, "--to", to)
	root.Run(0, "kettle", "pull", fitsTwice.Name, "--to", to)
	if free, err := (vfs.OS{}).Free(to); err != nil || free < 5<<20 {
		t.Errorf("%d bytes are free: %v", free, err)
	}
}

// rival watches a pull, and takes the room for its copies just after it has counted that.
type rival struct{ fill func() }

func (r rival) Note(text string) {
	if strings.HasPrefix(text, "Copying") {
		r.fill()
	}
}
func (rival) Waiting(string)       {}
func (rival) Planned(pull.Plan)    {}
func (rival) Progress(status.File) {}
func (rival) Placed(pull.File)     {}

func TestAPullLinksAfterAllIfAnotherTakesTheRoomForItsCopies(t *testing.T) {
	c, root := onASmallDisk(t)
	to, filled := filepath.Join(root.Home, "model"), false
	root.Run(0, "kettle", "prefetch", fitsTwice.Name, "--all")
	root.Run(0, "kettle", "pull", cached.Name, "--to", to)
	p := pull.New(pull.Request{Target: source.Target{Repo: fitsTwice.Name, Revision: "main"}, To: to}, rival{func() {
		filled = os.WriteFile(filepath.Join(root.Home, "other"), make([]byte, 5<<20), 0o600) == nil
	}})
	if _, err := p.Run(t.Context(), local.Client{Data: c.Nodes[0].Data}); err != nil || !filled {
		t.Fatalf("the room was taken: %t; the pull ended with %v", filled, err)
	}
	c.Holds(to, fitsTwice.Name)
}

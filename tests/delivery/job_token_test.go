package delivery

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// askInAnOutage has a job that was run with the token "one" ask for a held file, with the token that a shell expression gives.
func askInAnOutage(t *testing.T, token, patience string) error {
	repo := hub.Repo{Name: "org/private", Access: hub.Private, Tokens: []string{"one", "two"}, Files: []hub.File{{Path: shard, Size: 9}}}
	c := cluster.New(t, 0, repo)
	n := c.Me().Serve("--bootstrap-expect", "1")
	wait := n.Start("kettle", "run", "--data", n.Data, "--token", "one", repo.Name, "--", "sh", "-c",
		`touch running; while [ -e running ]; do sleep 0.1; done
		curl -fsSL -m $0 -H "Authorization: Bearer `+token+`" $HF_ENDPOINT/org/private/resolve/main/`+shard, patience)
	running := filepath.Join(n.Home, "running")
	c.Await("the job runs", func() bool {
		_, err := os.Stat(running)
		return err == nil
	})
	c.Inject(hub.Fault{Kind: hub.Outage})
	c.Must(os.Remove(running))
	if r := wait(); r.Code != 0 {
		return errors.New(r.Stderr)
	}
	return nil
}

func TestAJobIsGivenTheTokenOfItsHold(t *testing.T) {
	if err := askInAnOutage(t, "$HF_TOKEN", "120"); err != nil {
		t.Error(err)
	}
}

func TestAJobWithAnotherTokenDoesNotWaitForTheHub(t *testing.T) {
	knownissue.Expect(t, askInAnOutage(t, "two", "3"))
}

func TestAJobThatChangesItsUserCanOpenItsCache(t *testing.T) {
	m := newMachine(t, daemonUID, public, private)
	if err := vfs.CloseNewFolders(t.TempDir()); err != nil {
		t.Skip("this test needs ACLs in the temporary folder:", err)
	}
	const script = `cd "$HF_HUB_CACHE"; umask 0; mkdir later; echo secret >later/file
		for f in */snapshots/*/config.json */snapshots/*/$1 */refs/main later/file; do
			setpriv --reuid $0 --regid $0 --clear-groups cat "$HF_HUB_CACHE/$f" >/dev/null && echo "${f%%/*}/${f##*/}"
		done; true`
	got := m.user(0).Run(0, "kettle", "run", "--token", token, public.Name, private.Name, "--", "sh", "-c", script, strconv.Itoa(aliceUID), shard).Stdout
	if got != "models--org--public/config.json\nmodels--org--public/"+shard+"\nmodels--org--public/main" {
		t.Errorf("the other user can read:\n%s", got)
	}
}

func TestAWorkerThatOutlivesItsLauncherStillGetsTheHeldCommit(t *testing.T) {
	c := cluster.New(t, 0, public)
	n, held := c.Me().Serve(), c.Hub.Versions(public.Name, hub.DefaultBranch)[0].Commit
	_, err := c.Hub.Commit(public.Name, hub.DefaultBranch, other.Files)
	c.Must(err)
	me := n.With("KETTLE_DATA=" + n.Data)
	me.Run(0, "kettle", "run", public.Name+"@"+held, "--", "sh", "-c",
		`touch wait; (while [ -e wait ]; do sleep 0.1; done; $0 pull org/public --to got; touch done) >/dev/null 2>&1 &`, me.Command("kettle").Path)
	me.Run(0, "sh", "-c", "rm wait; until [ -e done ]; do sleep 0.1; done")
	c.Holds(filepath.Join(me.Home, "got"), public.Name)
}

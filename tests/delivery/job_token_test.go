package delivery

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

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
	n := cluster.New(t, 0, public).Me().Serve("--bootstrap-expect", "1")
	var bug error
	if n.Run(0, "kettle", "run", "--data", n.Data, public.Name, "--", "sh", "-c", `stat -c %a "$HF_HUB_CACHE"`).Stdout == "700" {
		bug = errors.New("it is closed to other users")
	}
	knownissue.Expect(t, bug)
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

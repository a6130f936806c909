package delivery

import (
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAPullWithNothingToWriteNeedsNoRightToWrite(t *testing.T) {
	c := cluster.New(t, 0, public)
	alice := c.User(aliceUID).With("HF_ENDPOINT=" + c.Hub.URL(cluster.Site))
	for flag, place := range map[string]string{"--cache-dir": "cache", "--to": "folder"} {
		folder := alice.Run(0, "kettle", "pull", public.Name, flag, place, "--copy").Stdout
		alice.Run(0, "sh", "-c", "rm -rf $0/*/trees; chmod -R a-w $0", place) // Older clients write no tree.
		c.Holds(alice.Run(0, "kettle", "pull", public.Name, flag, place).Stdout, public.Name)
		alice.Run(7, "kettle", "pull", public.Name, flag, place, "--copy")
		scribble(c, filepath.Join(folder, public.Files[0].Path))
		alice.Run(7, "kettle", "pull", public.Name, flag, place)
	}
}

func TestNotesThatMisleadNobodyFailNoPull(t *testing.T) {
	c := cluster.New(t, 0, public)
	alice := c.User(aliceUID).With("HF_ENDPOINT=" + c.Hub.URL(cluster.Site))
	alice.Run(0, "sh", "-c", "mkdir -p closed/.cache/huggingface; chmod 0 closed/.cache/huggingface")
	alice.Run(0, "kettle", "pull", public.Name, "--to", "closed")

	alice.Run(0, "kettle", "pull", public.Name, "--to", "m")
	alice.Run(0, "sh", "-c", `cd m; n=.cache/huggingface/upload; mkdir -p $n
		for f in *.*; do printf '1.5\n3\n0\n%.64s\n' "$(sha256sum <$f)" >$n/$f.metadata; done; chmod a-w $n`)
	alice.Run(0, "kettle", "pull", public.Name, "--to", "m")
}

func TestAFileStaysIfTheHubClientsNoteOfItCannotGo(t *testing.T) {
	c := cluster.New(t, 0, public)
	alice, name := c.User(aliceUID).With("HF_ENDPOINT="+c.Hub.URL(cluster.Site)), public.Files[0].Path
	alice.Run(0, "sh", "-c", "n=m/.cache/huggingface/download; mkdir -p $n; echo old | tee m/$0 >$n/$0.metadata; chmod a-w $n", name)
	for range 2 {
		alice.Run(7, "kettle", "pull", public.Name, "--to", "m")
		alice.Run(0, "grep", "-x", "old", "m/"+name)
	}
}

func TestRootsJobLeavesAUsersLocksToThatUser(t *testing.T) {
	c := cluster.New(t, 0, public)
	alice := c.User(aliceUID)
	alice.Run(0, "sh", "-c", "umask 002; mkdir -p cache/models--org--mine")
	c.Me().With("HF_ENDPOINT="+c.Hub.URL(cluster.Site), "HF_HUB_CACHE="+alice.Home+"/cache").Run(0, "kettle", "run", public.Name, "--", "true")
	alice.Run(0, "mkdir", "cache/.locks/models--org--new", "cache/.locks/models--org--mine/lock")
}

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

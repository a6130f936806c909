package upgrade

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestAnEarlierReleasesLedgersOfDownloadsAreRemoved(t *testing.T) {
	eachFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0, model("org/model"))
		n := c.Me().Running(commit).Serve()
		downloadAndLook := func() error {
			resp, err := web.Client.Get(n.URL + "/org/model/resolve/main/config.json")
			c.Must(err)
			if c.Must(resp.Body.Close()); resp.StatusCode != http.StatusOK {
				t.Fatal(resp.Status)
			}
			_, err = os.Stat(filepath.Join(n.Data, "served"))
			return err
		}
		c.Must(downloadAndLook())
		n.Stop()
		n.Upgrade()
		if err := downloadAndLook(); !errors.Is(err, fs.ErrNotExist) {
			t.Errorf("they are still there (%v)", err)
		}
	})
}

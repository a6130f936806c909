package upgrade

import (
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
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

func TestNoResumeJoinsWhatAnEarlierReleaseSent(t *testing.T) {
	everyFormat(t, func(t *testing.T, commit string) {
		c := cluster.New(t, 0, model("org/model"))
		n := c.Me().Running(commit).Serve()
		get := func(part string, want int) {
			r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL+"/org/model/resolve/main/config.json", nil)
			c.Must(err)
			r.Header.Set("Range", "bytes="+part)
			resp, err := web.Client.Do(r)
			c.Must(err)
			if c.Must(resp.Body.Close()); resp.StatusCode != want {
				t.Errorf("the range %s got %s", part, resp.Status)
			}
		}
		get("0-4", http.StatusPartialContent)
		n.Stop()
		_, err := c.Hub.Commit("org/model", hub.DefaultBranch, []hub.File{{Path: "config.json", Size: 77, Content: "pushed", Plain: true}})
		c.Must(err)
		n.Upgrade()
		get("5-", http.StatusConflict)
		get("0-4", http.StatusPartialContent)
		get("5-", http.StatusConflict) // Somebody else may have begun the new version.
		get("5-76", http.StatusPartialContent)
	})
}

package clients

import (
	"net/http"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestTheProfileKeepsWhatAUserHasSet(t *testing.T) {
	c := cluster.New(t, 0)
	profile, err := filepath.Abs("../../deploy/profile.d/kettle.sh")
	c.Must(err)
	const show = `. "$0"; exec sh -c 'echo "$HF_ENDPOINT $no_proxy $NO_PROXY"'`
	for variable, want := range map[string]string{
		"A=b":                        "http://127.0.0.1:7480 127.0.0.1 127.0.0.1",
		"NO_PROXY=.corp":             "http://127.0.0.1:7480 .corp,127.0.0.1 .corp,127.0.0.1",
		"no_proxy=*":                 "http://127.0.0.1:7480 * *",
		"HF_ENDPOINT=https://mirror": "https://mirror",
	} {
		if got := c.Me().With(variable).Run(0, "sh", "-eu", "-c", show, profile).Stdout; got != want {
			t.Errorf("with %s: got %q, want %q", variable, got, want)
		}
	}
}

// This is the daemon's half of TestPythonOutlastsARestart, which needs no Python.
func TestAStoppingDaemonDoesNotHangUpOnAWaitingClient(t *testing.T) {
	c := cluster.New(t, 4<<20, model)
	n := c.Serve(1)[0]
	r, err := http.NewRequestWithContext(t.Context(), http.MethodGet, n.URL+"/org/model/resolve/main/"+shard, nil)
	c.Must(err)
	r.Header.Set("User-Agent", "hf_hub/1.28.0; python/3.11")
	done := make(chan struct{})
	go func() {
		defer close(done)
		resp, err := web.Client.Do(r)
		if err != nil {
			t.Error(err)
			return
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusTooManyRequests || resp.Header.Get("RateLimit") == "" {
			t.Errorf("got %s with %v", resp.Status, resp.Header)
		}
	}()
	awaitMidShard(c)
	c.Inject(hub.Fault{Kind: hub.Stall})
	n.Stop()
	<-done
}

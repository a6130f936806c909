package streams

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAPublishGetsTheRoomOfAStreamedCache(t *testing.T) {
	t.Parallel()
	for name, onHolder := range map[string]bool{"on the holder": true, "with the holder as its keeper": false} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 0, nil)
			holder := s.Me().Serve("--namespace", "team", "--quota", "136MiB")
			publisher, step := s.join(), t.TempDir()
			s.on(holder).Run(0, "kettle", "pull", model, "--copy", "--to", t.TempDir())
			for shard := shards; shard < 2*shards; shard++ { // As large as the model, so every shard has to go.
				s.Must(os.WriteFile(filepath.Join(step, fmt.Sprintf("model-%d.safetensors", shard)), makeShard(shard), 0o644))
			}
			l := s.begin(s.join("--spot", "--memory", "64MiB"), 1)
			l.step()
			publish := func(timeout string) cluster.Result {
				wait, ended := s.on(publisher).Start("kettle", "publish", step, "team/policy@one", "--timeout", timeout), make(chan cluster.Result)
				go func() { ended <- wait() }()
				for {
					select {
					case r := <-ended:
						return r
					case <-time.After(4 * time.Second): // A stream that reads nothing loses its files anyway.
						l.step()
					}
				}
			}
			if onHolder {
				publisher = holder
				if r := publish("10s"); r.Code != 5 || !strings.Contains(r.Stderr, "still reading") {
					t.Errorf("an impatient publish exits %d: %s", r.Code, r.Stderr)
				}
			}
			if r := publish("90s"); r.Code != 0 {
				t.Errorf("the publish exits %d: %s", r.Code, r.Stderr)
			}
			finish(0, l) // The rest comes from the hub.
		})
	}
}

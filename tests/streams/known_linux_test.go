package streams

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAPublishGetsTheRoomOfAStreamedCacheOrSaysWhoHasIt(t *testing.T) {
	s := newSite(t, 0, nil)
	holder := s.Me().Serve("--namespace", "team", "--quota", "136MiB")
	s.on(holder).Run(0, "kettle", "pull", model, "--copy", "--to", t.TempDir())
	cached, step := s.stored(holder), t.TempDir()
	for shard := shards; shard < 2*shards; shard++ { // As large as the model, so every shard has to go.
		s.Must(os.WriteFile(filepath.Join(step, fmt.Sprintf("model-%d.safetensors", shard)), makeShard(shard), 0o644))
	}
	l := s.begin(s.joinAsWorker(), 1)
	l.step()
	wait, ended := s.on(holder).Start("kettle", "publish", step, "team/policy@one", "--timeout", "5s"), make(chan cluster.Result, 1)
	go func() { ended <- wait() }()
	for len(ended) == 0 { // A stream that reads nothing loses its files.
		time.Sleep(time.Second)
		l.step()
	}
	stays := slices.ContainsFunc(s.stored(holder), func(path string) bool { return slices.Contains(cached, path) })
	var bug error
	if r := <-ended; r.Code != 0 && r.Code != 5 {
		t.Fatalf("the publish exits %d: %s", r.Code, r.Stderr)
	} else if r.Code == 5 && stays && !strings.Contains(r.Stderr, "still reading") {
		bug = fmt.Errorf("the publish waits, and names no reader: %s", r.Stderr)
	}
	knownissue.Expect(t, bug)
}

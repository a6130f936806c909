package streams

import (
	"errors"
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

// retire publishes two later steps with --keep 1. The step just before the newest is spared for a while anyway.
func (s *site) retire(publisher *cluster.Node) {
	next := s.TempDir()
	for later := range 2 {
		s.Must(os.WriteFile(filepath.Join(next, "model.safetensors"), tinyShard(later), 0o644))
		s.on(publisher).Run(0, "kettle", "publish", next, fmt.Sprint("team/policy@later-", later), "--keep", "1")
	}
}

func TestARetiredStepStaysForAWorkerThatHasOnlyOpenedIt(t *testing.T) {
	s := newSite(t, 0, nil)
	publisher := s.publish()
	stored := func() []string { return append(s.stored(s.Nodes[0]), s.stored(s.Nodes[1])...) }
	step := stored()
	if len(step) == 0 {
		t.Fatal("the keepers have no shard")
	}
	s.begin(s.joinAsWorker(), 1000, "--pause-when-open").step()
	s.retire(publisher)
	var bug error
	for began := time.Now(); bug == nil && time.Since(began) < cluster.Patience; time.Sleep(50 * time.Millisecond) {
		if !slices.ContainsFunc(stored(), func(path string) bool { return slices.Contains(step, path) }) {
			bug = errors.New("both keepers have removed a step that a worker has open")
		}
	}
	knownissue.Expect(t, bug)
}

func TestAStreamOfARetiredStepOutlastsItsDaemon(t *testing.T) {
	s := newSite(t, 0, nil)
	publisher := s.publish()
	worker := s.joinAsWorker()
	l := s.begin(worker, 1)
	l.step()
	s.retire(publisher)
	worker.Stop()
	worker.Boot()
	s.Must(l.input.Close())
	for l.await() {
	}
	var bug error
	if err := l.cmd.Wait(); l.cmd.ProcessState.ExitCode() == 8 {
		bug = errors.New("after a restart of its daemon, the load says that its step has been unpublished")
	} else {
		s.Must(err)
	}
	knownissue.Expect(t, bug)
}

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

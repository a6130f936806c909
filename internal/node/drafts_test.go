package node_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
)

const draftSize = 8 * mib

// haltingImports is a disk on which an import stops halfway through a file of draftSize, until resumed is closed.
type haltingImports struct {
	vfs.OS
	resumed chan struct{}
}

func (haltingImports) Clone(io.ReaderAt, string) error { return errors.ErrUnsupported }

func (d haltingImports) Open(name string, access vfs.Access) (vfs.File, error) {
	file, err := d.OS.Open(name, access)
	if err != nil || !strings.HasSuffix(name, ".temp") {
		return file, err
	}
	return haltingFile{file, d.resumed}, nil
}

type haltingFile struct {
	vfs.File
	resumed chan struct{}
}

func (f haltingFile) WriteAt(p []byte, offset int64) (int, error) {
	if offset >= draftSize/2 {
		<-f.resumed
	}
	return f.File.WriteAt(p, offset)
}

// halfPublished is a publish that has stopped in the middle of its one file, of which the keeper and a watcher have the first half.
type halfPublished struct {
	publisher, keeper, watcher *testNode
	data                       []byte
	key                        source.Key
	// resume lets the import end. The publish then waits for the answer to its confirmation, and ends with an outcome.
	resume          func()
	answer, outcome chan error
}

func publishHalf(t *testing.T) *halfPublished {
	disk := haltingImports{resumed: make(chan struct{})}
	p := &halfPublished{resume: sync.OnceFunc(func() { close(disk.resumed) }), answer: make(chan error, 1), outcome: make(chan error, 1)}
	team := func(cfg *node.Config) { cfg.Namespaces = []string{"team"} }
	site := startSite(t, repo(hub.File{Path: "weights.bin", Size: draftSize}), 1, team, func(cfg *node.Config) { cfg.Disk = disk })
	p.publisher, p.keeper, p.watcher = site.nodes[0], site.add(team), site.add(team, func(cfg *node.Config) { cfg.Spot = true })
	site.awaitMembers(3)
	must(p.publisher.Init(t.Context(), func(string) {}))
	p.data, p.key = site.content("weights.bin")

	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	t.Cleanup(p.resume)
	watch := orders.Watch{Target: must(source.ParseTarget("team/policy")), Wants: &source.Filter{}}
	watch.Seen = must(p.watcher.AwaitNews(t.Context(), watch, func(string) {})).Digest
	running.Go(func() { _, _ = p.watcher.AwaitNews(t.Context(), watch, func(string) {}) })
	files := additionOf(t, p.data)
	running.Go(func() {
		_, err := p.publisher.Publish(t.Context(), must(source.ParseTarget("team/policy@1")), source.Part{}, source.Shards{}, files, false,
			func(string) {}, func() error {
				select {
				case err := <-p.answer:
					return err
				case <-t.Context().Done():
					return t.Context().Err()
				}
			})
		p.outcome <- err
	})
	p.awaitReceived(t, draftSize/2)
	return p
}

func (p *halfPublished) awaitReceived(t *testing.T, bytes int64) {
	t.Helper()
	eventually(t, "the keeper and the watcher have the pieces", func() bool {
		return p.keeper.status().Received.Site >= bytes && p.watcher.status().Received.Site >= bytes
	})
}

func (p *halfPublished) wantNoDoor(t *testing.T, id manifest.Hash) {
	t.Helper()
	for _, n := range []*testNode{p.keeper, p.watcher} {
		for _, target := range []string{id.String(), "team/policy@1"} {
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			if _, err := n.tryPull(ctx, target, ""); err == nil {
				t.Errorf("%s gives out %s", n.cfg.Listen, target)
			}
			cancel()
		}
	}
}

func TestPiecesTravelDuringTheHashAndAreGivenOutOnlyOnceTheTagIsBound(t *testing.T) {
	t.Parallel()
	p := publishHalf(t)
	p.resume()
	p.awaitReceived(t, draftSize)
	p.wantNoDoor(t, must(storage.Describe(t.Context(), bytes.NewReader(p.data), draftSize)).ID())
	p.answer <- nil
	if err := <-p.outcome; err != nil {
		t.Fatal(err)
	}
	if got := must(p.watcher.tryPull(t.Context(), "team/policy", "")); got.sums["weights.bin"] != p.key.Digest.String() {
		t.Errorf("the watcher has %v", got.sums)
	}
	for _, n := range []*testNode{p.keeper, p.watcher} {
		if got := n.status().Received.Site; got != draftSize {
			t.Errorf("%s has received %d bytes for a file of %d", n.cfg.Listen, got, draftSize)
		}
	}
}

func TestAPublishThatFailsLeavesItsWatchersOnlyClosedCache(t *testing.T) {
	t.Parallel()
	p := publishHalf(t)
	p.resume()
	p.awaitReceived(t, draftSize)
	p.answer <- errors.New("the folder has changed")
	if <-p.outcome == nil {
		t.Fatal("it was published")
	}
	p.wantNoDoor(t, must(storage.Describe(t.Context(), bytes.NewReader(p.data), draftSize)).ID())
	eventually(t, "gc has removed the watcher's file", func() bool {
		must(p.watcher.Manage(t.Context(), inventory.Request{Action: inventory.Collect}, inventory.Caller{Operator: true}))
		return len(must(filepath.Glob(filepath.Join(p.watcher.cfg.Data, "store", "content", "*")))) == 0
	})
}

func TestAWatcherThatRestartsDuringAPublishStillGetsTheStep(t *testing.T) {
	t.Parallel()
	p := publishHalf(t)
	p.watcher.stop()
	p.watcher.start()
	p.resume()
	p.answer <- nil
	if err := <-p.outcome; err != nil {
		t.Fatal(err)
	}
	if got := must(p.watcher.tryPull(t.Context(), "team/policy", "")); got.sums["weights.bin"] != p.key.Digest.String() {
		t.Errorf("the watcher has %v", got.sums)
	}
}

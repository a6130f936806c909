package node_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// slowReadBack is a disk on which no sealed file is read back until resumed is closed.
type slowReadBack struct {
	vfs.OS
	resumed chan struct{}
}

func (d slowReadBack) Open(name string, access vfs.Access) (vfs.File, error) {
	file, err := d.OS.Open(name, access)
	if err != nil || !strings.HasSuffix(name, ".sealed") {
		return file, err
	}
	return slowlyEvicted{file, d.resumed}, nil
}

type slowlyEvicted struct {
	vfs.File
	resumed chan struct{}
}

func (f slowlyEvicted) EvictRange(_, _ int64) { <-f.resumed }

func TestTheSecondCopyIsMadeWhileThePublisherReadsItsOwnBack(t *testing.T) {
	t.Parallel()
	disk := slowReadBack{resumed: make(chan struct{})}
	resume := sync.OnceFunc(func() { close(disk.resumed) })
	defer resume()
	team := func(cfg *node.Config) { cfg.Namespaces = []string{"team"} }
	site := startSite(t, repo(hub.File{Path: "weights.bin", Size: 4 * mib}), 1, team, func(cfg *node.Config) { cfg.Disk = disk })
	publisher, keeper := site.nodes[0], site.add(team)
	site.awaitMembers(2)
	data, key := site.content("weights.bin")
	files, outcome := additionOf(t, data), make(chan error, 1)
	go func() {
		_, err := publisher.Publish(t.Context(), must(source.ParseTarget("team/policy@1")), source.Part{}, source.Shards{}, files, true,
			func(string) {}, func() error { return nil })
		outcome <- err
	}()
	eventually(t, "the keeper has the file", func() bool { return keeper.status().Received.Site >= key.Size })
	if len(outcome) > 0 {
		t.Error("the publish ended before its own copy had been read back")
	}
	resume()
	if err := <-outcome; err != nil {
		t.Fatal(err)
	}
}

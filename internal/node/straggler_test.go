package node_test

import (
	"strings"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// claimStaller holds up the write that records a piece: the first to a ledger after one to the data.
type claimStaller struct {
	vfs.OS
	arrived, reached, resume chan struct{}
	arrive, reach            sync.Once
}

func (d *claimStaller) Open(name string, access vfs.Access) (vfs.File, error) {
	file, err := d.OS.Open(name, access)
	if err != nil {
		return nil, err
	}
	return stalledFile{file, d, name}, nil
}

type stalledFile struct {
	vfs.File
	disk *claimStaller
	name string
}

func (f stalledFile) WriteAt(p []byte, offset int64) (int, error) {
	d := f.disk
	if strings.HasSuffix(f.name, ".part") {
		d.arrive.Do(func() { close(d.arrived) })
	} else if strings.HasSuffix(f.name, ".ledger") {
		select {
		case <-d.arrived:
			d.reach.Do(func() { close(d.reached) })
			<-d.resume
		default:
		}
	}
	return f.File.WriteAt(p, offset)
}

func TestAPieceThatIsStoredAsItsFileClosesIsOffered(t *testing.T) {
	t.Parallel()
	const size = 20_000
	disk := &claimStaller{arrived: make(chan struct{}), reached: make(chan struct{}), resume: make(chan struct{})}
	content := hub.Config{Bare: []hub.BareFile{{Path: "small.bin", Size: size}}} // With a digest, it would have no ledger to stall.
	site := startSite(t, content, 1, func(cfg *node.Config) { cfg.Disk = disk })
	resume := sync.OnceFunc(func() { close(disk.resume) })
	defer resume()
	interrupted, first := site.nodes[0], site.add()
	site.awaitMembers(2)
	url := site.hub.BareURL(siteName, "small.bin")
	key := first.pull(url, 1).listing.Files[0].Key

	outcome, cancel := interrupted.pullInBackground(url)
	<-disk.reached
	cancel()
	<-outcome
	eventually(t, "the file is closed", func() bool {
		open, _ := interrupted.FileState(key)
		return !open
	})
	resume()
	eventually(t, "the piece has been dealt with", func() bool {
		received := interrupted.status().Received.Site
		_, retrying := interrupted.FileState(key)
		return received == size && !retrying
	})

	must(first.Manage(t.Context(), inventory.Request{Action: inventory.Remove, Names: []string{url}}, inventory.Caller{Operator: true}))
	first.pull(url, 1)
	site.wantOriginBytes(size)
}

package node_test

import (
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// laggingDisk is the machine's filesystem, on which each read of stored data first calls lag, if that is set.
type laggingDisk struct {
	vfs.OS
	lag atomic.Pointer[func()]
}

// hang holds up all reads until the test is over.
func (d *laggingDisk) hang(t *testing.T) { d.lag.Store(new(func() { <-t.Context().Done() })) }

func (d *laggingDisk) Open(name string, access vfs.Access) (vfs.File, error) {
	file, err := d.OS.Open(name, access)
	if err != nil || !strings.Contains(name, "/content/") || strings.HasSuffix(name, ".ledger") {
		return file, err
	}
	return laggingFile{file, d}, nil
}

type laggingFile struct {
	vfs.File
	disk *laggingDisk
}

func (f laggingFile) ReadAt(p []byte, offset int64) (int, error) {
	if lag := f.disk.lag.Load(); lag != nil {
		(*lag)()
	}
	return f.File.ReadAt(p, offset)
}

// siteWithHolder returns a site that gives members up within seconds. Only its last node has the model.
func siteWithHolder(t *testing.T, askers int) (*testSite, *testNode, *laggingDisk) {
	impatient := func(cfg *node.Config) { cfg.DeadAfter, cfg.GiveUpAfter = 4*time.Second, 5*time.Second }
	site, disk := startSite(t, repo(hub.File{Path: "weights.bin", Size: 8 * mib}), askers, impatient), &laggingDisk{}
	holder := site.add(impatient, func(cfg *node.Config) { cfg.Disk = disk })
	site.awaitMembers(askers + 1)
	holder.pull(model, 1)
	return site, holder, disk
}

// restartUnproven restarts a node, which then has to hash its files before it offers them.
func (n *testNode) restartUnproven(meanwhile func()) {
	n.stop()
	touch := func(path string, _ os.DirEntry, err error) error {
		if strings.HasSuffix(path, ".sealed") {
			return os.Chtimes(path, time.Time{}, time.Unix(1e9, 0))
		}
		return err
	}
	if err := filepath.WalkDir(n.cfg.Data, touch); err != nil {
		n.site.t.Fatal(err)
	}
	meanwhile()
	n.start()
	n.site.awaitMembers(len(n.site.nodes))
}

func TestADiskThatHangsInACheckStopsNoOtherMachine(t *testing.T) {
	t.Parallel()
	site, holder, disk := siteWithHolder(t, 2)
	holder.restartUnproven(func() { disk.hang(t) })
	site.nodes[0].pull(model, 1)
}

func TestACheckThatOutlastsGiveUpAfterCostsNoCopy(t *testing.T) {
	t.Parallel()
	site, holder, disk := siteWithHolder(t, 2)
	var arm sync.Mutex
	var reads atomic.Int64
	holder.restartUnproven(func() {
		disk.lag.Store(new(func() {
			arm.Lock()
			defer arm.Unlock()
			if reads.Add(1) <= 32 {
				time.Sleep(300 * time.Millisecond)
			}
		}))
	})
	site.nodes[0].pull(model, 1)
	site.wantOriginBytes(8 * mib)
}

func TestAHolderWhoseDiskHangsIsGivenUpThoughManyAsk(t *testing.T) {
	t.Parallel()
	site, _, disk := siteWithHolder(t, 10)
	disk.hang(t)
	pullTogether(site.nodes[:10], model, 1)
}

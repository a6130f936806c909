package node_test

import (
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// badBlocks is a disk on which the stored data cannot be read until it has been written again.
type badBlocks struct {
	vfs.OS

	mu sync.Mutex
	// rewritten has the offsets of the blocks that have been written since the disk failed. It is nil until then.
	rewritten map[int64]bool
	// Reads wait until gate is closed, if it is set. Waiting counts those that have come to it.
	gate    chan struct{}
	waiting int
	// failures counts the failed reads at each offset, and mostFailures is the largest count.
	failures     map[int64]int
	mostFailures int
	// onWrite is called once, after the first write to the failed disk.
	onWrite func()
}

const blockSize = 4096

func (d *badBlocks) do(change func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	change()
}

func (d *badBlocks) await(t *testing.T, what string, holds func() bool) {
	t.Helper()
	eventually(t, what, func() (ok bool) {
		d.do(func() { ok = holds() })
		return ok
	})
}

func (d *badBlocks) Open(name string, access vfs.Access) (vfs.File, error) {
	file, err := d.OS.Open(name, access)
	if err != nil || !strings.Contains(name, "/content/") || strings.HasSuffix(name, ".ledger") {
		return file, err
	}
	return badFile{file, d}, nil
}

type badFile struct {
	vfs.File
	disk *badBlocks
}

func (f badFile) ReadAt(p []byte, offset int64) (int, error) {
	d, bad := f.disk, false
	var gate chan struct{}
	d.do(func() {
		if gate = d.gate; gate != nil {
			d.waiting++
		}
	})
	if gate != nil {
		<-gate
	}
	d.do(func() {
		if bad = d.rewritten != nil && !d.rewritten[offset/blockSize]; bad {
			d.failures[offset]++
			d.mostFailures = max(d.mostFailures, d.failures[offset])
		}
	})
	if bad {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func (f badFile) WriteAt(p []byte, offset int64) (int, error) {
	n, err := f.File.WriteAt(p, offset)
	d := f.disk
	d.do(func() {
		if d.rewritten == nil {
			return
		}
		if len(d.rewritten) == 0 {
			d.onWrite()
		}
		for at := offset; at < offset+int64(n); at += blockSize {
			d.rewritten[at/blockSize] = true
		}
	})
	return n, err
}

// A retry of the disk begins before the fetch that replaces the file, and ends when only some of the new pieces have come.
func TestARetryOfTheDiskEndsNoPullThatIsReplacingTheFile(t *testing.T) {
	t.Parallel()
	disk := &badBlocks{failures: map[int64]int{}}
	site := startSite(t, repo(hub.File{Path: "weights.bin", Size: 8 * mib}), 1, func(cfg *node.Config) { cfg.Disk = disk })
	n := site.nodes[0]
	n.pull(model, 1)
	n.stop() // That closes the file.
	n.start()
	n.SetDiskPatience(0)

	resume := must(site.hub.Inject(hub.Fault{Kind: hub.Stall, Path: "weights.bin"}))
	fullSpeed := must(site.hub.Inject(hub.Fault{Kind: hub.ChangeRate, Rate: 2 * mib}))
	var resumeAgain func()
	disk.do(func() {
		disk.rewritten = map[int64]bool{}
		disk.onWrite = func() { resumeAgain = must(site.hub.Inject(hub.Fault{Kind: hub.Stall, Path: "weights.bin"})) }
	})
	outcome, _ := n.pullInBackground(model)
	eventually(t, "the node warns of its disk", func() bool { return n.warns("disk fails") })

	gate := make(chan struct{})
	letRead := sync.OnceFunc(func() { close(gate) })
	defer letRead()
	disk.do(func() { disk.gate = gate })
	disk.await(t, "a retry has begun", func() bool { return disk.waiting > 0 })
	resume()
	disk.await(t, "a new piece is written", func() bool { return len(disk.rewritten)*blockSize >= manifest.MinPieceLength })
	disk.do(func() { disk.failures, disk.mostFailures = map[int64]int{}, 0 })
	letRead()
	disk.await(t, "the next retry finds old pieces too", func() bool { return disk.mostFailures > 1 })
	fullSpeed()
	resumeAgain()
	if err := <-outcome; err != nil {
		t.Fatal(err)
	}
}

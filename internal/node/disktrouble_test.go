package node_test

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// sickDisk is the machine's filesystem, on which one kind of call can be made to fail for the stored files.
type sickDisk struct {
	vfs.OS
	// syncs gives a failing sync two values: one when it begins, and then its error.
	syncs chan error

	mu   sync.Mutex
	call string
	left int
	// prefix starts the names of the files that fail.
	prefix string
	failed bool
}

// fail makes the next so many calls of a kind fail.
func (d *sickDisk) fail(call string, count int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.call, d.left = call, count
}

// failFor makes all calls of a kind fail, for the files whose names have a prefix.
func (d *sickDisk) failFor(prefix, call string) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.call, d.left, d.prefix = call, 1<<30, prefix
}

func (d *sickDisk) hasFailed() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.failed
}

func (d *sickDisk) fails(call, name string) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if call != d.call || d.left == 0 || !strings.Contains(name, "/content/"+d.prefix) {
		return false
	}
	d.left, d.failed = d.left-1, true
	return true
}

func (d *sickDisk) Open(name string, access vfs.Access) (vfs.File, error) {
	if d.fails("open", name) {
		return nil, syscall.EMFILE
	}
	if access != vfs.Read && d.fails("write", name) {
		return nil, syscall.EROFS
	}
	file, err := d.OS.Open(name, access)
	if err != nil {
		return nil, err
	}
	return sickFile{file, d, name}, nil
}

func (d *sickDisk) Rename(from, to string) error {
	if d.fails("rename", to) {
		return syscall.ENOSPC
	}
	return d.OS.Rename(from, to)
}

type sickFile struct {
	vfs.File
	disk *sickDisk
	name string
}

func (f sickFile) ReadAt(p []byte, offset int64) (int, error) {
	if f.disk.fails("read", f.name) || !strings.HasSuffix(f.name, ".ledger") && f.disk.fails("read data", f.name) {
		return 0, syscall.EIO
	}
	return f.File.ReadAt(p, offset)
}

func (f sickFile) Sync() error {
	if f.disk.fails("sync", f.name) {
		<-f.disk.syncs
		return <-f.disk.syncs
	}
	return f.File.Sync()
}

// soleHolder returns a node whose files are closed and have no other source, their identifier, and a second node.
func soleHolder(t *testing.T, disk *sickDisk) (holder *testNode, id string, asker *testNode) {
	site := startSite(t, repo(hub.File{Path: "weights.bin", Size: mib}), 1)
	holder = site.add(func(cfg *node.Config) { cfg.Disk = disk })
	data, _ := site.content("weights.bin")
	id = must(holder.Add(t.Context(), additionOf(t, data), false)).String()
	site.awaitMembers(2)
	return holder, id, site.nodes[0]
}

func TestAFileIsServedAgainAfterItsDiskHasFailed(t *testing.T) {
	t.Parallel()
	const forLong = 1 << 30
	for _, call := range []string{"open", "read", "read data"} {
		for _, count := range []int{1, 2, 5, forLong} {
			t.Run(fmt.Sprint(call, "/", count), func(t *testing.T) {
				t.Parallel()
				disk := &sickDisk{}
				holder, id, asker := soleHolder(t, disk)
				disk.fail(call, count)
				outcome, _ := asker.pullInBackground(id)
				if count == forLong {
					eventually(t, "the holder warns of its disk", func() bool { return holder.warns("disk fails") })
					disk.fail("", 0)
				}
				if err := <-outcome; err != nil {
					t.Fatal(err)
				}
				eventually(t, "the warning ends", func() bool { return !holder.warns("disk fails") })
			})
		}
	}
}

// The disk fails for longer than the site takes to lease a file that nobody has, and then works again.
func TestAFileThatComesBackFromAFailingDiskCostsNoCopy(t *testing.T) {
	t.Parallel()
	for _, call := range []string{"open", "read"} {
		for _, size := range []int64{13 << 10, mib} {
			t.Run(fmt.Sprint(call, "/", size), func(t *testing.T) {
				t.Parallel()
				disk := &sickDisk{}
				site := startSite(t, repo(hub.File{Path: "weights.bin", Size: size}), 1, func(cfg *node.Config) { cfg.Disk = disk })
				holder := site.nodes[0]
				holder.pull(model, 1)
				holder.stop() // That closes the file.
				holder.start()
				asker := site.add()
				site.awaitMembers(2)
				holder.SetDiskPatience(time.Hour) // However busy the machine is.

				disk.fail(call, 1<<30)
				outcome, _ := asker.pullInBackground(model)
				eventually(t, "the holder warns of its disk", func() bool { return holder.warns("disk fails") })
				time.AfterFunc(time.Second, func() { disk.fail("", 0) })
				if err := <-outcome; err != nil {
					t.Fatal(err)
				}
				if sent := site.hub.Sent(siteName); sent > size*13/10 {
					t.Errorf("the origin sent %d bytes", sent)
				}
			})
		}
	}
}

func TestADiskThatGoesOnFailingIsWaitedForOnlyAWhile(t *testing.T) {
	t.Parallel()
	disk := &sickDisk{}
	holder, _, asker := soleHolder(t, disk)
	holder.SetDiskPatience(100 * time.Millisecond)
	disk.fail("read", 1<<30)
	if asker.pull(model, 1); !holder.warns("disk fails") {
		t.Error("the holder was not asked")
	}
}

func TestAFileThatCannotBeReadBackIsNotFetchedOverAndOver(t *testing.T) {
	t.Parallel()
	const size = 13 << 10
	disk := &sickDisk{}
	site := startSite(t, repo(hub.File{Path: "weights.bin", Size: size}), 1, func(cfg *node.Config) { cfg.Disk = disk })
	n := site.nodes[0]
	n.SetDiskPatience(0)
	disk.fail("read", 1<<30)
	if _, err := n.tryPull(t.Context(), model, ""); !errcode.Is(err, errcode.Disk) {
		t.Fatalf("the pull on the failing disk ended with %v", err)
	}
	disk.fail("", 0)
	eventually(t, "the warning ends", func() bool { return !n.warns("disk fails") })
	n.pull(model, 1)
	site.wantOriginBytes(size)
}

func TestAFileThatCannotBeRenamedIsStillServed(t *testing.T) {
	t.Parallel()
	const size = 13 << 10
	disk := &sickDisk{}
	site := startSite(t, repo(hub.File{Path: "weights.bin", Size: size}), 1, func(cfg *node.Config) { cfg.Disk = disk })
	holder := site.nodes[0]
	disk.fail("rename", 1<<30)
	if _, err := holder.tryPull(t.Context(), model, ""); !errcode.Is(err, errcode.NoSpace) {
		t.Fatalf("the pull on the full disk ended with %v", err)
	}
	_, key := site.content("weights.bin")
	if open, retrying := holder.FileState(key); !open || retrying {
		t.Error("the file was taken out of use")
	}
	asker := site.add()
	site.awaitMembers(2)
	asker.pull(model, 1)
	disk.fail("", 0)
	holder.pull(model, 1)
	site.wantOriginBytes(size)
}

func TestASyncThatFailedWithNobodyWaitingFailsNoLaterPull(t *testing.T) {
	t.Parallel()
	disk := &sickDisk{syncs: make(chan error)}
	var noticed atomic.Bool
	n := startSite(t, repo(hub.File{Path: "weights.bin", Size: 6 * mib}), 1, func(cfg *node.Config) {
		cfg.Log = slog.New(slog.NewTextHandler(t.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, a slog.Attr) slog.Attr {
			noticed.CompareAndSwap(false, strings.HasPrefix(a.Value.String(), "cannot use a stored file"))
			return a
		}}))
		cfg.Disk, cfg.DownloadRate = disk, 2*mib // The first sync comes after a second, in mid-download.
	}).nodes[0]
	disk.fail("sync", 1)
	outcome, cancel := n.pullInBackground(model)
	disk.syncs <- nil
	cancel()
	<-outcome
	eventually(t, "the download has stopped", func() bool { return len(n.status().Files) == 0 && n.status().Leases == 0 })
	disk.syncs <- syscall.EIO
	eventually(t, "the node has noticed", noticed.Load)
	n.pull(model, 1)
}

func TestAReadOnlyDiskStillServesPeersAndUsers(t *testing.T) {
	t.Parallel()
	disk := &sickDisk{}
	holder, id, asker := soleHolder(t, disk)
	disk.fail("write", 1<<30)
	asker.pull(id, 1)
	holder.pull(id, 1)
}

func TestTheLastKeeperOutlivesReadErrors(t *testing.T) {
	t.Parallel()
	const name = "team/policy@1"
	disk := &sickDisk{}
	team := func(cfg *node.Config) { cfg.Namespaces, cfg.RestartGrace = []string{"team"}, time.Hour }
	site := startSite(t, repo(hub.File{Path: "weights.bin", Size: mib}), 1, team, func(cfg *node.Config) { cfg.Disk = disk })
	keeper, lost := site.nodes[0], site.add(team)
	site.awaitMembers(2)
	data, _ := site.content("weights.bin")
	must(keeper.Publish(t.Context(), must(source.ParseTarget(name)), source.Part{}, source.Shards{}, additionOf(t, data), true, func(string) {},
		func() error { return nil }))
	asker := site.add(team)
	site.awaitMembers(3)
	lost.stop()

	disk.fail("read data", 1<<30)
	outcome, _ := asker.pullInBackground(name)
	eventually(t, "the keeper is not counted", func() bool { return keeper.warns("no machine that answers has a whole copy") })
	disk.fail("", 0)
	if err := <-outcome; err != nil {
		t.Fatal(err)
	}
	eventually(t, "it is counted again", func() bool { return keeper.warns("only one whole copy") })
}

func additionOf(t *testing.T, data []byte) []node.Addition {
	path := filepath.Join(t.TempDir(), "weights.bin")
	if err := os.WriteFile(path, data, 0o600); err != nil {
		t.Fatal(err)
	}
	file := must(os.Open(path))
	t.Cleanup(func() { _ = file.Close() })
	return []node.Addition{{Path: "weights.bin", File: file}}
}

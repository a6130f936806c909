package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// The fetcher's disk fails for longer than the site takes to lease the files that nobody has, and then works again.
func TestAPackWhoseSealMeetsAFailingDiskCostsNoCopy(t *testing.T) {
	t.Parallel()
	const count, size = 300, 1000
	files := make([]hub.File, count)
	for i := range files {
		files[i] = hub.File{Path: fmt.Sprint(i, ".bin"), Size: size}
	}
	for _, call := range []string{"read", "read data", "rename"} {
		t.Run(call, func(t *testing.T) {
			t.Parallel()
			disk := &sickDisk{}
			site := startSite(t, repo(files...), 1, func(cfg *node.Config) { cfg.Disk = disk })
			fetcher, asker := site.nodes[0], site.add(func(cfg *node.Config) { cfg.Disk = nil })
			site.awaitMembers(2)
			fetcher.SetDiskPatience(time.Hour) // However busy the machine is.
			disk.failFor("pack-", call)
			first, _ := fetcher.pullInBackground(model)
			eventually(t, "the hub has sent every file", func() bool { return site.hub.Sent(siteName) >= count*size })
			eventually(t, "the disk has failed", disk.hasFailed)
			second, _ := asker.pullInBackground(model)
			time.AfterFunc(2*time.Second, func() { disk.fail("", 0) })
			t.Log("the fetcher's own pull ends with", <-first)
			if err := <-second; err != nil {
				t.Fatal(err)
			}
			site.wantOriginBytes(count * size)
		})
	}
}

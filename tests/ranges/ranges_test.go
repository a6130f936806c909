package ranges

import (
	"bytes"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAHeaderAndAStageMoveLittleElse(t *testing.T) {
	s := newSite(t, 1)
	for _, c := range []client{s.newClient(), s.newClient("--quota", "4MiB")} {
		c.read(0, 100_001)
		c.read(size-8, size)
		if got := c.received(); got > size/100 {
			t.Errorf("a header and a footer moved %d bytes", got)
		}
		const stage = size / 4
		c.readInSteps(5_000_003, 5_000_003+stage, 700_001)
		if got := c.received(); got < stage || got > stage*12/10 || s.stored(c.node) != "" {
			t.Errorf("a stage of %d bytes moved %d", stage, got)
		}
	}
	s.expectOneCopyFromTheHub()
}

func TestAHolderThatHasRestartedServesRanges(t *testing.T) {
	s := newSite(t, 1, hub.Repo{Name: model, Files: []hub.File{{Path: shard, Size: size, Plain: true}}}) // Its key is no SHA-256.
	c := s.newClient()
	s.Nodes[0].Restart()
	s.Settle()
	if c.read(mib, 2*mib); c.received() != mib {
		t.Errorf("%d bytes were moved", c.received())
	}
}

func TestAFileWithNoRoomPassesThrough(t *testing.T) {
	s := newSite(t, 1)
	c := s.newClient("--quota", "4MiB")
	c.read(0, size)
	c.readInSteps(0, size, mib)
	s.expectOneCopyFromTheHub()
	s.Nodes[0].Run(0, "kettle", "rm", "--data", s.Nodes[0].Data, model)
	if got := c.status(0, size); got != http.StatusInsufficientStorage {
		t.Errorf("with no holder and no room, the status is %d", got)
	}
}

func TestADownloadInChunksLeavesACopy(t *testing.T) {
	s := newSite(t, 1)
	c := s.newClient()
	c.read(0, 1)
	c.readInSteps(0, size, mib)
	if got := c.received(); got > size+size/15 || s.stored(c.node) == "" {
		t.Errorf("%d bytes were moved, and the copy is %q", got, s.stored(c.node))
	}
}

func TestADownloadInChunksThatStallsLeavesACopy(t *testing.T) {
	s := newSite(t, 1)
	c := s.newClient()
	c.read(0, 1)
	c.read(0, mib)
	time.Sleep(3 * time.Second) // The endpoint lets go of a file after two.
	c.readInSteps(mib, size, mib)
	if got := c.received(); got > size+size/15 || s.stored(c.node) == "" {
		t.Errorf("%d bytes were moved, and the copy is %q", got, s.stored(c.node))
	}
}

func TestACrowdOfReadersUsesTheSwarm(t *testing.T) {
	s := newSite(t, 1)
	s.Nodes[0].Restart("--upload-rate", "16MiB") // so that the readers overlap
	clients := []client{s.newClient(), s.newClient(), s.newClient(), s.newClient()}
	var readers sync.WaitGroup
	for _, c := range clients {
		readers.Go(func() { c.read(size/4, size) })
	}
	readers.Wait()
	copies := 0
	for _, c := range clients {
		if s.stored(c.node) != "" {
			copies++
		}
	}
	if copies == 0 {
		t.Error("every reader took its range from the one holder")
	}
	s.expectOneCopyFromTheHub()
}

func TestThreeReadersOfOnePartMoveLittleElse(t *testing.T) {
	s := newSite(t, 1)
	s.Nodes[0].Restart("--upload-rate", "16MiB") // so that the readers overlap
	clients := []client{s.newClient(), s.newClient(), s.newClient()}
	var readers sync.WaitGroup
	for _, c := range clients {
		readers.Go(func() { c.readInSteps(5*mib, 9*mib, mib) })
	}
	readers.Wait()
	for _, c := range clients {
		if got := c.received(); got != 4*mib {
			t.Errorf("a part of 4 MiB moved %d bytes", got)
		}
	}
}

func TestAHeaderDoesNotWaitForAPullOfItsFile(t *testing.T) {
	s := newSite(t, 1)
	c := s.newClient("--download-rate", "1MiB")
	pull := c.node.Command("kettle", "pull", "--data", c.node.Data, model, "--to", t.TempDir())
	s.Must(pull.Start())
	defer pull.Wait()
	defer pull.Process.Kill()
	s.Await("the pull has begun", func() bool { return c.received() > 0 })
	if c.read(size-100_000, size); s.stored(c.node) != "" {
		t.Error("the range came after the whole file")
	}
}

func TestARangeOutlastsItsHolder(t *testing.T) {
	for name, fail := range map[string]func(*cluster.Node){"killed": (*cluster.Node).Kill, "paused": (*cluster.Node).Pause} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 2)
			c := s.newClient("--quota", "4MiB", "--download-rate", "16MiB")
			resp, err := c.get(0, size)
			s.Must(err)
			defer resp.Body.Close()
			fail(s.Nodes[1])
			if body, err := io.ReadAll(resp.Body); err != nil || !bytes.Equal(body, s.content) {
				t.Errorf("got %d bytes, %v", len(body), err)
			}
			s.expectOneCopyFromTheHub()
		})
	}
}

func TestADamagedCopyGivesNoWrongByte(t *testing.T) {
	// A holder remembers the hashes of the blocks that it has sent, so damage shows either in those or in the bytes.
	for name, readFirst := range map[string]bool{"before any read": false, "after a read": true} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1)
			c := s.newClient()
			if readFirst {
				c.read(mib, mib+100)
			}
			s.damage(s.Nodes[0], mib+50)
			c.read(mib, mib+100)
			s.expectOneCopyFromTheHub()
			if log, _ := os.ReadFile(s.Nodes[0].Log); !strings.Contains(string(log), "gone bad") {
				t.Error("the holder has not noticed")
			}
		})
	}
}

func TestARangeOfAStoredFileReadsOnlyItsPieces(t *testing.T) {
	s := newSite(t, 1)
	c := client{site: s, node: s.Nodes[0], repo: model}
	before := s.Hub.Sent(cluster.Site)
	s.damage(c.node, size-1)
	if c.read(0, mib); s.Hub.Sent(cluster.Site) != before {
		t.Error("a range at the start had the end repaired")
	}
	c.read(0, size)
	s.expectOneCopyFromTheHub()
}

func TestADigestIsNoAccessToRanges(t *testing.T) {
	s := newSite(t, 1,
		hub.Repo{Name: model, Files: weights, Access: hub.Private, Tokens: []string{"owner"}},
		hub.Repo{Name: "stranger/public", Files: weights},
		hub.Repo{Name: "stranger/private", Files: weights, Access: hub.Private, Tokens: []string{"stranger"}})
	s.Inject(hub.Fault{Kind: hub.RemoveFile}) // The others list the digest, and cannot serve the bytes.
	c := s.newClient()
	c.token = "owner"
	if c.read(mib, 2*mib); c.received() != mib {
		t.Errorf("the owner's range moved %d bytes", c.received())
	}
	for c.repo, c.token = range map[string]string{model: "stranger", "stranger/public": "", "stranger/private": "stranger"} {
		if got := c.status(mib, 2*mib); got != http.StatusUnauthorized && got != http.StatusNotFound {
			t.Errorf("a stranger got status %d from %s", got, c.repo)
		}
	}
}

func TestARangeOfAPublishedRelease(t *testing.T) {
	s := &site{Cluster: cluster.New(t, 0), content: bytes.Repeat([]byte("0123456"), mib)}
	s.Me().Serve("--namespace", "team")
	n := s.Me().Serve("--namespace", "team")
	s.Settle()
	dir := t.TempDir()
	s.Must(os.WriteFile(dir+"/"+shard, s.content, 0o644))
	n.Run(0, "kettle", "publish", "--data", n.Data, dir, "team/policy@one")
	c := s.newClient("--namespace", "team", "--spot")
	got := n.Run(0, "curl", "-sfL", "-r", "7000001-7000010", c.node.URL+"/team/policy/resolve/one/"+shard).Stdout
	if got != "1234560123" || c.received() > mib {
		t.Errorf("got %q for %d bytes", got, c.received())
	}
}

//go:build linux

package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/busy"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// TestTheOriginRateIsNotTakenForAStall runs the same pulls in simulated time, where no busy machine can excuse a byte.
func TestOriginRateHoldsForTheWholeSite(t *testing.T) {
	const size, limit = 12 << 20, 4 << 20
	s := newSite(t, 3, []string{"--origin-rate", strconv.Itoa(limit)}, repo("org/model", 1, size))
	machine := busy.Start(t, s.nodes[0].data(), s.nodes[1].data(), s.nodes[2].data())
	began, finish := time.Now(), s.pullAll("org/model")
	s.await("the origin has sent the file", func() bool {
		// The allowance is a fifth of a second, and one piece on credit.
		sent := s.originBytes()
		if allowed := limit*(time.Since(began).Seconds()+0.2) + 256<<10; float64(sent) > allowed {
			t.Fatalf("the origin has sent %d bytes, and the limit allows %.0f", sent, allowed)
		}
		return sent >= size
	})
	finish()
	sent := s.originBytes()
	t.Logf("the origin sent %.2f copies; the machine's longest delay was %v", float64(sent)/size, machine.Longest())
	if sent != size && !machine.HeldUp() || sent > size*13/10 {
		t.Errorf("the origin sent %d bytes, want %d: the limit was taken for a stall", sent, size)
	}
}

func TestUploadRateSlowsAHolderWithoutLosingIt(t *testing.T) {
	const size, limit = 2 << 20, 1 << 20
	s := newSite(t, 4, []string{"--upload-rate", strconv.Itoa(limit)}, repo("org/model", 1, size))
	s.nodes[0].pull("org/model")()
	began := time.Now()
	s.pullAll("org/model")()
	holder := s.nodes[0].status()
	if allowed := limit*(time.Since(began).Seconds()+0.1) + 4*256<<10; holder.Sent < size || float64(holder.Sent) > allowed || holder.Counts.UploadWait == 0 {
		t.Errorf("the holder sent %d bytes and waited %.1f s; the limit allows %.0f", holder.Sent, holder.Counts.UploadWait, allowed)
	}
	if sent := s.originBytes(); sent != size {
		t.Errorf("the origin sent %d bytes, want %d", sent, size)
	}
}

func TestDownloadRateHoldsForTheOriginAndForPeers(t *testing.T) {
	const size, limit = 3 << 20, 1 << 20
	s := newSite(t, 2, []string{"--download-rate", strconv.Itoa(limit)}, repo("org/model", 1, size))
	for i, source := range []string{"the origin", "a peer"} {
		began := time.Now()
		s.nodes[i].pull("org/model")()
		if took := time.Since(began).Seconds(); limit*(took+0.1) < size {
			t.Errorf("%d bytes came from %s in %.1f s, at a limit of %d", size, source, took, limit)
		}
	}
	if sent := s.originBytes(); sent != size {
		t.Errorf("the origin sent %d bytes, want %d: the limit was taken for a stall", sent, size)
	}
}

func TestStatusNamesWhatBoundsAPull(t *testing.T) {
	for want, flags := range map[string][]string{
		"link to the origin":           nil,
		"--origin-rate of 512 KiB/s":   {"--origin-rate", "512KiB"},
		"--download-rate of 512 KiB/s": {"--download-rate", "512KiB"},
	} {
		t.Run(want, func(t *testing.T) {
			s := newSite(t, 2, flags, repo("org/model", 1, 128<<20))
			if flags == nil {
				s.link.SetLimit(rate.Limit(1 << 20))
			}
			s.pullAll("org/model")
			for _, n := range s.nodes {
				s.await("status explains the pull", func() bool { return strings.Contains(n.run(0, "status"), want) })
			}
		})
	}
}

// By age alone, every node would evict the same release.
func TestASiteThatEvictsAtOnceKeepsALastCopy(t *testing.T) {
	const size = 64 << 10
	s := newSite(t, 4, []string{"--quota", strconv.Itoa(16 * size)},
		repo("org/old", 2, size), repo("org/recent", 14, size), repo("org/new", 2, size))
	for _, name := range []string{"org/old", "org/recent", "org/new"} {
		s.pullAll(name)()
	}
	for _, n := range s.nodes {
		s.contains(n.run(0, "ls"), "16 files")
	}
	before, late := s.originBytes(), s.addNode()
	late.start()
	late.pull("org/old")()
	late.pull("org/recent")()
	if again := s.originBytes() - before; again != 0 {
		t.Errorf("the origin had to send %d bytes again", again)
	}
}

// huge is a release that cannot even pass through a store with less room than so many shards. Two of its files are shards,
// and the third is that large.
func huge(shards int, shard int64) hub.Repo {
	r := repo("org/huge", 3, shard)
	r.Files[2].Size *= int64(shards)
	return r
}

func TestAShortDiskEvictsOnlyWhatHelps(t *testing.T) {
	const shard = 1 << 20
	s := newSite(t, 0, nil, repo("org/linked", 2, shard), repo("org/copied", 4, shard), repo("org/new", 4, shard), huge(7, shard))
	n := s.addNode()
	s.check(os.Mkdir(n.data(), 0o755))
	if err := unix.Mount("tmpfs", n.data(), "tmpfs", 0, fmt.Sprint("mode=755,size=", 8*shard+shard/2)); err != nil {
		cluster.Missing(t, "root, to mount a small disk: "+err.Error())
	}
	t.Cleanup(func() { unix.Unmount(n.data(), unix.MNT_DETACH) })
	n.start()
	n.run(0, "pull", "org/linked", "--to", "data/linked")
	n.pull("org/copied")()

	// Two of its shards would fit, and must keep no space.
	s.link.SetLimit(8 << 10)
	s.contains(n.run(6, "pull", "org/huge", "--to", "huge"), "shared with delivered copies")
	s.await("the node has dropped that pull", func() bool { return len(n.status().Files) == 0 })
	s.contains(n.run(0, "ls", "org/copied"), " 4/4 ")
	finish := n.pull("org/new")
	s.await("room has been made", func() bool { return n.status().Counts.Evicted > 0 })
	s.link.SetLimit(rate.Inf)
	finish()
	s.contains(n.run(0, "ls", "org/linked"), " 2/2 ")
	s.contains(n.run(0, "ls", "org/copied"), " 2/4 ")
}

func TestPullsLeaveAShareOfTheDiskFree(t *testing.T) {
	const shard = 1 << 20
	s := newSite(t, 0, nil, repo("org/old", 3, shard), repo("org/new", 3, shard), huge(6, shard))
	n := s.addNode()
	s.check(os.Mkdir(n.data(), 0o755))
	if err := unix.Mount("tmpfs", n.data(), "tmpfs", 0, fmt.Sprint("mode=755,size=", 10*shard)); err != nil {
		cluster.Missing(t, "root, to mount a small disk: "+err.Error())
	}
	t.Cleanup(func() { unix.Unmount(n.data(), unix.MNT_DETACH) })
	n.start("--keep-free", "50%")
	n.pull("org/old")()
	n.pull("org/new")()
	s.contains(n.run(0, "ls", "org/old"), " 1/3 ")

	n.run(0, "pin", "org/new")
	s.contains(n.run(6, "pull", "org/huge", "--to", "huge"), "--keep-free of 5.0 MiB", "pinned")

	s.check(os.WriteFile(n.data()+"/filler", make([]byte, 4*shard), 0o644))
	n.run(0, "pull", "org/new", "--to", "again")
}

func TestAPullWaitsForNeighboursRatherThanEvictItsOwnFiles(t *testing.T) {
	const shard = 512 << 10
	s := newSite(t, 2, []string{"--quota", strconv.Itoa(6 * shard), "--upload-rate", "1MiB"}, repo("org/old", 4, shard), repo("org/new", 4, shard))
	holder, neighbour := s.nodes[0], s.nodes[1]
	holder.pull("org/old")()
	finish := neighbour.pull("org/old")
	s.await("the neighbour is reading", func() bool { return holder.status().Sent > 0 })
	holder.pull("org/new")()
	finish()
	s.contains(holder.run(0, "ls", "org/new"), " 4/4 ")
	if again := s.originBytes() - 8*shard; again != 0 {
		t.Errorf("the origin had to send %d bytes again", again)
	}
}

func TestAFileInUseIsNeverRemoved(t *testing.T) {
	s := newSite(t, 1, []string{"--quota", "8MiB"}, repo("org/slow", 1, 8<<20), repo("org/other", 1, 1<<20))
	n := s.nodes[0]
	s.link.SetLimit(128 << 10)
	finish := n.pull("org/slow")
	s.await("the pull is under way", func() bool { return n.status().Leases > 0 && strings.Contains(n.run(0, "ls"), "org/slow") })
	s.contains(n.run(6, "pull", "org/other", "--to", "other"), "8.0 MiB in use")
	s.contains(n.run(5, "rm", "org/slow"), "in use")
	s.contains(n.run(0, "gc"), "Removed 0 files")
	s.link.SetLimit(rate.Inf)
	finish()
}

func TestARemovalDoesNotWaitForNeighbours(t *testing.T) {
	// At this rate the neighbour would read for over two minutes.
	s := newSite(t, 2, []string{"--upload-rate", "256KiB"}, repo("org/model", 1, 40<<20))
	holder, neighbour := s.nodes[0], s.nodes[1]
	holder.pull("org/model")()
	finish := neighbour.pull("org/model")
	s.await("the neighbour is reading", func() bool { return holder.status().Sent > 0 })
	s.contains(holder.run(0, "gc", "--unused-for", "1ms"), "Removed 0 files")
	s.contains(holder.run(0, "rm", "org/model", "--dry-run"), "40 MiB")
	s.contains(holder.run(0, "rm", "org/model"), "Removed 1 file")
	finish()
	if listed := holder.run(0, "ls"); strings.Contains(listed, "org/model") {
		t.Errorf("the holder still has it: %s", listed)
	}
}

func TestOtherUsersMayOnlyListWhatIsPublic(t *testing.T) {
	if os.Geteuid() != 0 {
		cluster.Missing(t, "root, to run a command as another user")
	}
	s := newSite(t, 1, nil, repo("org/open", 1, 100), private(repo("org/secret", 1, 200)))
	n := s.nodes[0]
	n.pull("org/open")()
	n.pull("org/secret")()
	s.contains(n.run(0, "ls"), "org/secret@main")
	n.run(0, "pin", "org/secret")
	asNobody := func(code int, args ...string) string {
		cmd := n.command(args...)
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: 65534, Gid: 65534}}
		return s.launch(cmd).expect(code)
	}
	listed := asNobody(0, "ls", "--json")
	if s.contains(listed, "org/open", "(private)"); strings.Contains(listed, "secret") {
		t.Errorf("another user sees a private name: %s", listed)
	}
	asNobody(3, "ls", "org/secret")
	for _, args := range [][]string{{"rm", "org/open"}, {"pin", "org/open"}, {"unpin", "org/secret"}, {"verify"}, {"gc"}} {
		asNobody(4, args...)
	}
}

func TestBackgroundLowersEveryThread(t *testing.T) {
	s := newSite(t, 1, []string{"--background"}, repo("org/model", 4, 1<<20))
	s.pullAll("org/model")()
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*", s.nodes[0].daemon.cmd.Process.Pid))
	if err != nil || len(threads) < 2 {
		t.Fatal(threads, err)
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(filepath.Base(thread))
		// The system call gives 20 less the niceness.
		if priority, err := unix.Getpriority(unix.PRIO_PROCESS, id); err == nil && 20-priority < 5 {
			t.Errorf("thread %d has niceness %d", id, 20-priority)
		}
	}
}

func TestAHolderThatItsLimitHoldsBackForLongCostsNoOriginBytes(t *testing.T) {
	const size = 24 << 20
	s := newSite(t, 3, nil, repo("org/model", 1, size))
	holder := s.addNode()
	holder.startWithFile("upload-rate = '1MiB'")
	s.awaitWhole()
	holder.pull("org/model")()
	before := s.originBytes()
	s.pullAll("org/model")()
	if again := s.originBytes() - before; again > 0 {
		t.Errorf("the origin sent %d bytes again", again)
	}
}

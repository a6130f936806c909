package streams

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/progress"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// relay is the command's side of a stream of one small file, with the test as its program.
type relay struct {
	*cluster.Cluster
	pull.Stream
	requests chan local.StreamRequest
	opened   []string
}

var errEnough = errors.New("the test has had its answer")

func version(text string) []hub.File {
	return []hub.File{{Path: "weights", Size: int64(len(text)), Data: bytes.NewReader([]byte(text))}}
}

func sharedMemory(c *cluster.Cluster) *os.File {
	fd, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	c.Must(err)
	memory := os.NewFile(uintptr(fd), "memory")
	c.Cleanup(func() { _ = memory.Close() })
	c.Must(memory.Truncate(4096))
	return memory
}

func newRelay(t *testing.T) *relay {
	r := &relay{Cluster: cluster.New(t, 0, hub.Repo{Name: model, Files: version("old")}), requests: make(chan local.StreamRequest, 4)}
	r.Serve(1)
	r.Memory, r.Requests = sharedMemory(r.Cluster), r.requests
	r.Opened = func(o pull.Opened) error {
		r.opened = append(r.opened, o.Listing.Commit)
		return nil
	}
	r.Answer = func(reply local.StreamReply) error {
		if reply.Ready == nil {
			return errEnough
		}
		r.requests <- local.StreamRequest{Read: []local.Read{{1, 0, 0, 0, 3, 3, 1}}}
		return nil
	}
	return r
}

// run carries the stream on with a new pull, as after a change of the data folder.
func (r *relay) run(ctx context.Context) error {
	display := progress.ForPeople(io.Discard)
	defer display.Close()
	request := pull.Request{Target: source.Target{Repo: model, Revision: source.DefaultRevision}}
	return r.Run(ctx, pull.New(request, display), local.Client{Data: r.Nodes[0].Data})
}

func (r *relay) expectOldVersion(err error) {
	r.Helper()
	got := make([]byte, 3)
	if _, _ = r.Memory.ReadAt(got, 0); !errors.Is(err, errEnough) || string(got) != "old" || len(r.opened) != 1 {
		r.Errorf("the stream opened %q, read %q and ended with %v", r.opened, got, err)
	}
}

func TestAStreamThatStartsOverKeepsItsCommit(t *testing.T) {
	r := newRelay(t)
	first, stop := context.WithCancel(t.Context())
	defer stop()
	note := r.Opened
	r.Opened = func(o pull.Opened) error {
		stop()
		return note(o)
	}
	if err := r.run(first); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	_, err := r.Hub.Commit(model, hub.DefaultBranch, version("new"))
	r.Must(err)
	r.Await("the branch has moved", func() bool {
		content, _ := os.ReadFile(strings.TrimSpace(r.Me().Run(0, "kettle", "path", "--data", r.Nodes[0].Data, model).Stdout) + "/weights")
		return string(content) == "new"
	})
	r.requests <- local.StreamRequest{Open: []int{0}}
	r.expectOldVersion(r.run(t.Context()))
}

// After a restart of the daemon, a program can finish one pass and begin the next before the new daemon has its files ready.
func TestAFileIsOpenedAgainBeforeItIsReady(t *testing.T) {
	r := newRelay(t)
	lift := r.Inject(hub.Fault{Kind: hub.Stall, Path: "weights"})
	requests, ended := make(chan local.StreamRequest), make(chan error, 1)
	r.Requests = requests
	go func() { ended <- r.run(t.Context()) }()
	for _, request := range []local.StreamRequest{{Open: []int{0}, Close: []int{0}}, {Open: []int{0}}} {
		select {
		case requests <- request:
		case err := <-ended:
			t.Fatal(err)
		}
	}
	lift()
	select {
	case read := <-r.requests:
		requests <- read
		r.expectOldVersion(<-ended)
	case err := <-ended:
		t.Fatal(err)
	}
}

func TestTheCommandEndsAlthoughItsProgramReadsNoMore(t *testing.T) {
	repo := hub.Repo{Name: model}
	for i := range 100 {
		repo.Files = append(repo.Files, hub.File{Path: fmt.Sprintf("%0200d", i), Size: 1})
	}
	c := cluster.New(t, 0, repo)
	cmd := c.Me().Command("kettle", "stream", "--data", c.Serve(1)[0].Data, "--memory-fd=3", model)
	replies, output, err := os.Pipe()
	c.Must(err)
	defer replies.Close()
	_, err = unix.FcntlInt(output.Fd(), unix.F_SETPIPE_SZ, 4096) // The first line does not fit.
	c.Must(err)
	_, err = cmd.StdinPipe()
	c.Must(err)
	cmd.Stdout, cmd.ExtraFiles = output, []*os.File{sharedMemory(c)}
	c.Must(errors.Join(cmd.Start(), output.Close()))
	_, err = replies.Read(make([]byte, 1))
	c.Must(errors.Join(err, cmd.Process.Signal(syscall.SIGTERM)))
	ended := make(chan error, 1)
	go func() { ended <- cmd.Wait() }()
	c.Await("the command has ended", func() bool { return len(ended) > 0 })
}

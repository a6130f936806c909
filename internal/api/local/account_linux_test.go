package local_test

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/source"
)

const patience = time.Minute

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// serveLimited serves a node on which the test's own user has an ordinary user's shares.
func serveLimited(t *testing.T, connections, files int64) local.Client {
	t.Parallel()
	data := t.TempDir()
	socket := must(local.Listen(data))
	socket.LimitEveryone(connections, files)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error)
	go func() { done <- socket.Serve(ctx, new(localtest.Node)) }()
	t.Cleanup(func() { cancel(); <-done; socket.Close() })
	return local.Client{Data: data}
}

func connect(t *testing.T, client local.Client) *net.UnixConn {
	c := must(net.Dial("unix", filepath.Join(client.Data, "control.sock"))).(*net.UnixConn)
	t.Cleanup(func() { c.Close() })
	c.SetDeadline(time.Now().Add(patience))
	return c
}

func awaitStatus(t *testing.T, client local.Client) {
	t.Helper()
	for deadline := time.Now().Add(patience); ; time.Sleep(10 * time.Millisecond) {
		if _, err := client.Status(t.Context()); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

func TestAUserHasAShareOfTheConnections(t *testing.T) {
	client := serveLimited(t, 2, 100)
	first, _ := connect(t, client), connect(t, client)
	if _, err := client.Status(t.Context()); err == nil || !strings.Contains(err.Error(), "too many connections") {
		t.Errorf("the third connection got %v", err)
	}
	first.Close()
	awaitStatus(t, client)
}

func TestHalfSentRequestsHaveAShareOfMemory(t *testing.T) {
	client := serveLimited(t, 100, 100)
	const requests, size = 33, 2 << 20 // one more than fit
	replies := make(chan string, requests)
	for range requests {
		c := connect(t, client)
		must(c.Write(binary.BigEndian.AppendUint32(nil, size)))
		go func() {
			reply, _ := io.ReadAll(c)
			replies <- string(reply)
		}()
	}
	if reply := <-replies; !strings.Contains(reply, "too many large requests") {
		t.Errorf("the first reply is %q", reply)
	}
}

func TestAUserHasAShareOfTheDescriptors(t *testing.T) {
	client := serveLimited(t, 100, 2)
	self := must(os.Open("account_linux_test.go"))
	defer self.Close()
	files := []local.Addition{{Path: "a", File: self}, {Path: "b", File: self}, {Path: "c", File: self}}
	must(client.Add(t.Context(), files[:2], true, nil))
	if _, err := client.Add(t.Context(), files, true, nil); err == nil || !strings.Contains(err.Error(), "too many files") {
		t.Errorf("got %v", err)
	}
}

func TestASocketThatLingersHoldsUpNobody(t *testing.T) {
	client := serveLimited(t, 1, 100)
	sink := must(net.Listen("tcp", "127.0.0.1:0"))
	defer sink.Close()
	stuck := must(net.Dial("tcp", sink.Addr().String())).(*net.TCPConn)
	stuck.SetWriteDeadline(time.Now().Add(100 * time.Millisecond))
	stuck.Write(make([]byte, 64<<20)) // Nobody reads it, so closing the socket would wait.
	stuck.SetLinger(int(10 * patience.Seconds()))
	file := must(stuck.File())

	// The socket is inside a request that the daemon has begun, and is passed before the test lets go of its own.
	c := connect(t, client)
	must(c.Write([]byte{0, 0, 0, 100}))
	if _, _, err := c.WriteMsgUnix([]byte{'{'}, unix.UnixRights(int(file.Fd())), nil); err != nil {
		t.Fatal(err)
	}
	if reply := must(io.ReadAll(c)); !strings.Contains(string(reply), "descriptor") {
		t.Errorf("the reply is %q", reply)
	}
	awaitStatus(t, client) // So the one connection has been closed.
	if linger := must(unix.GetsockoptLinger(int(file.Fd()), unix.SOL_SOCKET, unix.SO_LINGER)); linger.Onoff != 0 {
		t.Error("the daemon would have waited, had it been the last to close the socket")
	}
	stuck.SetLinger(0)
	file.Close()
	stuck.Close()
}

// perRepo lists one file, which is named after the repository.
type perRepo struct{ localtest.Node }

func (*perRepo) Resolve(_ context.Context, target source.Target, _ string, _ func(string)) (source.Listing, bool, error) {
	file := source.Entry{Path: target.Repo, Key: source.Key{Kind: source.SHA256, Digest: [32]byte{1}, Size: 1}}
	return source.Listing{Repo: target.Repo, Files: []source.Entry{file}}, false, nil
}

func TestAUsersIdlePullsHaveAShareOfMemory(t *testing.T) {
	t.Parallel()
	client := local.Client{Data: t.TempDir()}
	socket := must(local.Listen(client.Data))
	socket.LimitEveryone(100, 100)
	socket.LimitKeptLists(1)
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- socket.Serve(ctx, new(perRepo)) }()
	defer func() { cancel(); <-done; socket.Close() }()
	resolve := func(ctx context.Context, repo string) error {
		_, err := client.Resolve(ctx, source.Target{Repo: repo, Revision: "main"}, "", func(string) {})
		return err
	}

	first, leave := context.WithCancel(ctx)
	defer leave()
	for range 3 {
		if err := resolve(first, "org/one"); err != nil {
			t.Fatalf("a pull of the same files got %v", err)
		}
	}
	if err := resolve(ctx, "org/two"); err == nil || !strings.Contains(err.Error(), "too many pulls") {
		t.Errorf("beyond its share, the user got %v", err)
	}
	leave()
	for deadline := time.Now().Add(patience); resolve(ctx, "org/two") != nil; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the share did not come back")
		}
	}
}

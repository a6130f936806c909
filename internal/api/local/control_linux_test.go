package local_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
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
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

var target = source.Target{Repo: "org/model", Revision: "main"}

func serve(t testing.TB, n *localtest.Node) (local.Client, func()) {
	data := t.TempDir()
	return local.Client{Data: data}, n.Serve(t, data)
}

func TestSocketPathOfAnyLength(t *testing.T) {
	client := local.Client{Data: filepath.Join(t.TempDir(), strings.Repeat("long", 60))}
	if _, err := client.Status(t.Context()); !errors.Is(err, local.ErrUnreachable) {
		t.Fatalf("without a daemon: %v", err)
	}
	new(localtest.Node).Serve(t, client.Data)
	if s, err := client.Status(t.Context()); err != nil || s.Members != 1 {
		t.Fatal(s, err)
	}
}

func TestFilesCrossAsReadOnlyDescriptors(t *testing.T) {
	// So many files make a listing that is larger than the socket's buffer.
	n := &localtest.Node{Files: map[string]string{}}
	for i := range 5000 {
		n.Files[fmt.Sprintf("file-%04d", i)] = fmt.Sprint(i)
	}
	client, _ := serve(t, n)
	p, err := client.Resolve(t.Context(), target, "", nil)
	if err != nil {
		t.Fatal(err)
	}
	defer p.Close()
	var got []string
	err = p.Fetch([]int{7, 4999}, func(status.File) {}, func(_ local.Sealed, f *os.File) {
		defer f.Close()
		content, _ := io.ReadAll(f)
		got = append(got, string(content))
		if _, err := f.WriteString("x"); err == nil {
			t.Error("the file can be written")
		}
	})
	if err != nil || fmt.Sprint(got) != "[7 4999]" {
		t.Fatal(got, err)
	}
}

func TestOnlyListedFilesCanBeWanted(t *testing.T) {
	client, _ := serve(t, &localtest.Node{Files: map[string]string{"a": "a"}})
	for _, want := range [][]int{{1}, {-1}, {0, 0}} {
		p, err := client.Resolve(t.Context(), target, "", nil)
		if err != nil {
			t.Fatal(err)
		}
		if err := p.Fetch(want, nil, nil); !errcode.Is(err, errcode.Invalid) {
			t.Errorf("%v: got %v", want, err)
		}
		p.Close()
	}
}

func TestHangingUpCancels(t *testing.T) {
	cancelled := make(chan struct{})
	client, _ := serve(t, &localtest.Node{OnResolve: func(ctx context.Context, _ source.Target, _ string, waiting func(string)) error {
		waiting("the hub")
		<-ctx.Done()
		close(cancelled)
		return ctx.Err()
	}})
	ctx, cancel := context.WithCancel(t.Context())
	if _, err := client.Resolve(ctx, target, "", func(string) { cancel() }); !errors.Is(err, context.Canceled) {
		t.Fatal(err)
	}
	<-cancelled
}

func TestStoppingNodeIsUnreachableNotFailed(t *testing.T) {
	client, stop := serve(t, &localtest.Node{OnResolve: func(ctx context.Context, _ source.Target, _ string, waiting func(string)) error {
		waiting("the hub")
		<-ctx.Done()
		return errcode.New(errcode.Disk, "the store is closed")
	}})
	if _, err := client.Resolve(t.Context(), target, "", func(string) { stop() }); !errors.Is(err, local.ErrUnreachable) {
		t.Fatal(err)
	}
}

func TestAddNeedsProofOfReadAccess(t *testing.T) {
	client, _ := serve(t, new(localtest.Node))
	path := filepath.Join(t.TempDir(), "file")
	os.WriteFile(path, []byte("content"), 0o600)
	add := func(name, path string, flags int) error {
		f, err := os.OpenFile(path, flags, 0)
		if err != nil {
			t.Fatal(err)
		}
		defer f.Close()
		id, err := client.Add(t.Context(), []local.Addition{{Path: name, File: f}}, false, nil)
		if err == nil && id != sha256.Sum256([]byte(name+"content")) {
			t.Error("the node read something else")
		}
		return err
	}
	if err := add("a", path, os.O_RDONLY); err != nil {
		t.Error(err)
	}
	for name, err := range map[string]error{
		"write only":  add("a", path, os.O_WRONLY),
		"path only":   add("a", path, unix.O_PATH),
		"a device":    add("a", os.DevNull, os.O_RDONLY),
		"unsafe name": add("../a", path, os.O_RDONLY),
	} {
		if !errcode.Is(err, errcode.Invalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestOnlyAnEmbeddedNodeYields(t *testing.T) {
	client, stop := serve(t, new(localtest.Node))
	if _, err := local.Listen(client.Data); !errors.Is(err, local.ErrBusy) {
		t.Fatalf("second listener: %v", err)
	}
	if err := client.Yield(t.Context()); !errcode.Is(err, errcode.Invalid) {
		t.Fatalf("a daemon yielded: %v", err)
	}
	stop()

	socket, err := local.ListenEmbedded(client.Data)
	if err != nil {
		t.Fatal(err)
	}
	defer socket.Close()
	done := make(chan error)
	go func() { done <- socket.Serve(t.Context(), new(localtest.Node)) }()
	if _, err := client.Status(t.Context()); !errcode.Is(err, errcode.Unavailable) {
		t.Errorf("an embedded node passed for a daemon: %v", err)
	}
	if err := client.Yield(t.Context()); err != nil {
		t.Error(err)
	}
	if err := <-done; !errors.Is(err, local.ErrYielded) {
		t.Error(err)
	}
}

// FuzzServer sends the node anything at all. It must hang up and stay alive.
func FuzzServer(f *testing.F) {
	frame := func(body string) string { return "\x00\x00\x00" + string(rune(len(body))) + body }
	f.Add(frame(`{"version":1,"resolve":{"target":{"repo":"a/b"}}}`) + frame(`{"want":[0]}`))
	f.Add(frame(`{"version":1,"add":{"files":1}}`) + frame(`{"file":{"path":"a"}}`))
	f.Add(frame(`{"version":2}`))
	f.Add("\xff\xff\xff\xff")
	client, _ := serve(f, &localtest.Node{Files: map[string]string{"a": "a"}})
	f.Fuzz(func(t *testing.T, input string) {
		c, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: filepath.Join(client.Data, "control.sock")})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		c.SetDeadline(time.Now().Add(time.Minute))
		io.WriteString(c, input)
		c.CloseWrite()
		if _, err := io.Copy(io.Discard, c); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatal("the node did not hang up")
		}
		if _, err := client.Status(t.Context()); err != nil {
			t.Fatal(err)
		}
	})
}

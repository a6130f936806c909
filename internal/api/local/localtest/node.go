// Package localtest is a scripted node behind a real control socket, for
// testing the commands' side.
package localtest

import (
	"context"
	"crypto/sha256"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Node has one release, and gives it for any target.
type Node struct {
	Commit     string
	Files      map[string]string
	Unfit      []source.Unfit
	Remembered bool
	// Moved, if set, is the commit for a target that names none.
	Moved string
	// OnResolve, if set, can hold up or refuse a lookup.
	OnResolve func(ctx context.Context, target source.Target, token string, waiting func(string)) error
	// OnSealed, if set, runs after a file is sealed and before that is reported.
	OnSealed func(ctx context.Context, e source.Entry, path string) error

	dir string
}

// Serve answers on a daemon's socket in data until stop, or the end of the test.
func (n *Node) Serve(t testing.TB, data string) (stop func()) {
	t.Helper()
	n.dir = t.TempDir()
	socket, err := local.Listen(data)
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- socket.Serve(ctx, n) }()
	stop = sync.OnceFunc(func() {
		cancel()
		if err := <-done; err != nil {
			t.Error(err)
		}
		if err := socket.Close(); err != nil {
			t.Error(err)
		}
	})
	t.Cleanup(stop)
	return stop
}

// Resolve implements control.Node.
func (n *Node) Resolve(ctx context.Context, target source.Target, token string, waiting func(string)) (source.Listing, bool, error) {
	if n.OnResolve != nil {
		if err := n.OnResolve(ctx, target, token, waiting); err != nil {
			return source.Listing{}, false, err
		}
	}
	l := source.Listing{Repo: target.Repo, Commit: n.Commit, URL: target.URL}
	if n.Moved != "" && !target.NamesCommit() {
		l.Commit = n.Moved
	}
	for _, path := range slices.Sorted(maps.Keys(n.Files)) {
		content := []byte(n.Files[path])
		key := source.Key{Kind: source.SHA256, Digest: sha256.Sum256(content), Size: int64(len(content))}
		l.Files = append(l.Files, source.Entry{Path: path, Key: key, GitOID: "pointer"})
	}
	l.Unfit = n.Unfit
	return l, n.Remembered, nil
}

// Fetch implements control.Node.
func (n *Node) Fetch(ctx context.Context, _ source.Target, _ source.Listing, want []source.Entry, _ string,
	update func(status.File), sealed func(local.Sealed, string) error,
) error {
	for _, e := range want {
		s, path, err := n.seal(e)
		if err != nil {
			return err
		}
		update(status.File{Key: e.Key, Held: e.Key.Size, Received: status.Bytes{Site: e.Key.Size}})
		if n.OnSealed != nil {
			if err := n.OnSealed(ctx, e, path); err != nil {
				return err
			}
		}
		if err := sealed(s, path); err != nil {
			return err
		}
	}
	return nil
}

func (n *Node) seal(e source.Entry) (local.Sealed, string, error) {
	dir, err := os.MkdirTemp(n.dir, "")
	if err != nil {
		return local.Sealed{}, "", err
	}
	path, content := filepath.Join(dir, "data"), []byte(n.Files[e.Path])
	if err := os.WriteFile(path, content, 0o444); err != nil {
		return local.Sealed{}, "", err
	}
	info, err := os.Stat(path)
	if err != nil {
		return local.Sealed{}, "", err
	}
	hasher := manifest.NewHasher()
	_, _ = hasher.Write(content)
	root := hasher.File().Root
	version := storage.Version{Modified: info.ModTime(), Touched: vfs.ChangeTime(info)}
	return local.Sealed{Entry: e, ID: manifest.FileID(e.Key.Size, e.Key.Digest, root), Root: root, Version: version}, path, nil
}

// Share implements local.Node. It allows every link.
func (*Node) Share(_ source.Key, _ *os.File, _ storage.Version, _ storage.Recipient, link func() error) error {
	return link()
}

// Add implements control.Node. It returns the SHA-256 of all paths and contents.
func (*Node) Add(_ context.Context, files []local.Addition, _ bool, _ inventory.Caller) (manifest.Hash, error) {
	h := sha256.New()
	for _, f := range files {
		h.Write([]byte(f.Path))
		if _, err := io.Copy(h, f.File); err != nil {
			return manifest.Hash{}, err
		}
	}
	return manifest.Hash(h.Sum(nil)), nil
}

// Status implements control.Node.
func (*Node) Status(context.Context) (status.Node, error) { return status.Node{Members: 1}, nil }

package local_test

import (
	"context"
	"io"
	"os"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// comparer recognises any file under one root.
type comparer struct{ localtest.Node }

func (*comparer) Recognises(_ context.Context, _ source.Key, root manifest.Hash, _ *os.File, _ bool, _ *storage.Readers) bool {
	return root == manifest.Hash{1}
}

func TestOnlyAFileThatIsOpenForReadingIsCompared(t *testing.T) {
	t.Parallel()
	client, key := local.Client{Data: t.TempDir()}, source.Key{Kind: source.SHA256, Size: 1}
	file := must(os.CreateTemp("/dev/shm", "kettle")) //nolint:usetesting // Its filesystem must be known to be local.
	defer os.Remove(file.Name())
	writable, folder := must(os.OpenFile(file.Name(), os.O_WRONLY, 0)), must(os.Open("/dev/shm"))
	for _, f := range []io.Closer{file, writable, folder} {
		defer f.Close()
	}
	if client.Recognises(t.Context(), key, manifest.Hash{1}, file) {
		t.Error("a file is recognised with no node")
	}
	socket := must(local.Listen(client.Data))
	ctx, cancel := context.WithCancel(t.Context())
	done := make(chan error)
	go func() { done <- socket.Serve(ctx, new(comparer)) }()
	defer func() { cancel(); <-done; socket.Close() }()
	if !client.Recognises(ctx, key, manifest.Hash{1}, file) || client.Recognises(ctx, key, manifest.Hash{2}, file) {
		t.Error("the node's answer does not arrive")
	}
	for _, f := range []*os.File{writable, folder, nil} {
		if client.Recognises(ctx, key, manifest.Hash{1}, f) {
			t.Errorf("%v is recognised", f)
		}
	}
}

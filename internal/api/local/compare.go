package local

import (
	"context"
	"os"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Comparer is a Node that can check a caller's copy of a stored file by the store's tags. That takes a fifth of the CPU time
// of a hash, but only the node has the tags' key.
type Comparer interface {
	// Recognises is [storage.Store.Recognises]. Only for the operator does it recognise a private file.
	Recognises(ctx context.Context, key source.Key, root manifest.Hash, file *os.File, operator bool, readers *storage.Readers) bool
}

type compareRequest struct {
	Key  source.Key    `json:"key"`
	Root manifest.Hash `json:"root"`
}

// Recognises reports whether the node has read a file, and found that it starts with the content of a key and a root. False is
// no verdict, since the node may be absent or busy, or lack that content.
func (c Client) Recognises(ctx context.Context, key source.Key, root manifest.Hash, file *os.File) bool {
	call, err := c.start(ctx, request{Compare: &compareRequest{key, root}})
	if err != nil {
		return false
	}
	defer call.hangUp()
	call.tell(request{File: &Addition{}}, file)
	r, _, _ := call.next()
	return r.Same
}

// compare answers Recognises.
func (x *exchange) compare(ctx context.Context, r compareRequest) error {
	next, err := x.next(ctx)
	if err != nil {
		return err
	}
	node, same := x.node.(Comparer)
	if same = same && next.file != nil; same {
		// A file server could keep the node's threads waiting.
		same = vfs.OnlyThisMachine(next.file) && checkReadable(next.file, "") == nil &&
			node.Recognises(ctx, r.Key, r.Root, next.file, x.fromOperator(), x.account.readers)
	}
	closeIfAny(next.file) // This comes first, since the caller may go on to look for other writers.
	return x.send(reply{Same: same}, nil)
}

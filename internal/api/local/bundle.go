package local

import (
	"context"
	"io"
	"os"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// A message and a descriptor for each small file would cost more than its bytes. So they go in bundles, whose bytes follow their message.

// Bundler is a Node that hands over small files together, and may keep them in packs.
type Bundler interface {
	// FetchBundled is Fetch, but calls bundled in place of sealed for some files. Indexes are into want. The calls may overlap.
	FetchBundled(ctx context.Context, target source.Target, l source.Listing, want []source.Entry, token string, update func(status.File),
		sealed func(s Sealed, path string) error, bundled func(indexes []int, records []storage.Record, contents [][]byte) error) error
	// OpenSealed opens a path that it has given to sealed.
	OpenSealed(path string) (*os.File, error)
}

// Bundle is some small files that are complete, verified and durable.
type Bundle struct {
	Files []Sealed
	// Contents has each one's bytes, unless the node has placed them itself.
	Contents [][]byte
	// Release ends the use of Contents.
	Release func()
}

// bundleReply describes a bundle.
type bundleReply struct {
	// Files are indexes into the request's Want.
	Files []int `json:"files"`
	// Hashes has the identifier and the root of each.
	Hashes []byte `json:"hashes"`
	// Placed is set if the files are in a hold. Otherwise their bytes follow.
	Placed bool `json:"placed,omitempty"`
}

const hashesLength = 2 * len(manifest.Hash{})

func newBundleReply(indexes []int, records []storage.Record) *bundleReply {
	b := &bundleReply{Files: indexes, Hashes: make([]byte, 0, len(records)*hashesLength)}
	for _, r := range records {
		b.Hashes = append(append(b.Hashes, r.ID[:]...), r.Root[:]...)
	}
	return b
}

func (b *bundleReply) hashes(file int) (id, root manifest.Hash) {
	both := b.Hashes[file*hashesLength:]
	return manifest.Hash(both), manifest.Hash(both[len(id):])
}

// sendBundle sends a bundle's message, and then its bytes.
func (x *exchange) sendBundle(b *bundleReply, contents [][]byte) error {
	all, release := storage.PackBuffer(0)
	defer release()
	for _, content := range contents {
		all = append(all, content...)
	}
	x.noteReply(reply{Bundle: b})
	return x.sendWith(reply{Bundle: b}, all)
}

// receiveBundle reads what follows a bundle's message. Want has the indexes into the listing that were asked for.
func (p *Pull) receiveBundle(r *bundleReply, want []int) (b Bundle, _ error) {
	if len(r.Hashes) != len(r.Files)*hashesLength {
		return b, errUnexpected
	}
	b.Files = make([]Sealed, len(r.Files))
	var size int64
	for i, index := range r.Files {
		if index < 0 || index >= len(want) {
			return b, errUnexpected
		}
		b.Files[i].Entry = p.Listing.Files[want[index]]
		b.Files[i].ID, b.Files[i].Root = r.hashes(i)
		size += b.Files[i].Entry.Key.Size
	}
	if r.Placed {
		return b, nil
	} else if size > pack.MaxSize {
		return b, errUnexpected
	}
	all, release := storage.PackBuffer(size)
	if _, err := io.ReadFull(p.call.UnixConn, all); err != nil {
		release()
		return b, p.call.explain(err)
	}
	b.Contents, b.Release = make([][]byte, len(b.Files)), release
	for i, s := range b.Files {
		b.Contents[i], all = all[:s.Entry.Key.Size], all[s.Entry.Key.Size:]
	}
	return b, nil
}

// bundledFunc is as in [Bundler.FetchBundled].
type bundledFunc = func(indexes []int, records []storage.Record, contents [][]byte) error

// fetcher is Node.Fetch for the files that a caller has chosen.
type fetcher func(sealed func(s Sealed, path string) error, bundled bundledFunc) error

// fetcher returns one that uses bundles if the node has any, and the caller takes them.
func (x *exchange) fetcher(ctx context.Context, target source.Target, l source.Listing, want []source.Entry, token string, bundles bool) fetcher {
	update := func(f status.File) { x.tell(reply{Progress: &f}) }
	return func(sealed func(Sealed, string) error, bundled bundledFunc) error {
		if node, ok := x.node.(Bundler); ok && bundles {
			return node.FetchBundled(ctx, target, l, want, token, update, sealed, bundled)
		}
		return x.node.Fetch(ctx, target, l, want, token, update, sealed)
	}
}

func (x *exchange) openSealed(path string) (*os.File, error) {
	if node, ok := x.node.(Bundler); ok {
		return node.OpenSealed(path)
	}
	return vfs.OpenFile(path, os.O_RDONLY, 0)
}

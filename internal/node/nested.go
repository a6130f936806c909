package node

import (
	"context"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// The identifier of a file in a repository's folder gives a listing with only its base name, and so with no origin. If no
// node has the file any more it must come from the hub, so it is fetched under its commit's own listing.

// fetchRenamed fetches a file of a commit, and passes it to the callbacks as the entry that an identifier has named.
func (n *Node) fetchRenamed(ctx context.Context, id manifest.Hash, commit source.Listing, listed, as source.Entry, token string,
	update func(status.File), sealed func(source.Entry, storage.Record, string) error,
) error {
	renamed := func(f status.File) {
		f.Path = as.Path
		update(f)
	}
	return n.fetchPart(ctx, commit.Target(), commit, []source.Entry{listed}, manner{}, token, renamed,
		func(_ source.Entry, r storage.Record, path string) error {
			release, _ := manifest.ReleaseID([]manifest.ReleaseEntry{{Path: as.Path, Size: r.Key.Size, Root: r.Root}})
			if id != r.ID && id != release {
				return errcode.New(errcode.Corrupt, "%s: a peer listed it under %s, which it is not; look for a faulty node", as.Path, id)
			}
			return sealed(as, r, path)
		})
}

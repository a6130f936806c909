package node

import (
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// resolver is the part of listings.Service that the node's own callers use.
type resolver interface {
	Resolve(ctx context.Context, target source.Target, token string, waiting func(reason string)) (_ source.Listing, remembered bool, _ error)
	ResolveAfresh(ctx context.Context, target source.Target, token string) (_ source.Listing, remembered bool, _ error)
	ResolveFile(ctx context.Context, target source.Target, path, token string) (_ source.Listing, remembered bool, _ error)
	Allows(l source.Listing, token string) bool
	Begun(target source.Target, key source.Key) (source.Listing, bool)
	Public(id manifest.Hash) (source.Listing, bool)
	CheckURL(ctx context.Context, address string) error
	Throttled(repo, token string) bool
	NoteName(ctx context.Context, target source.Target, listing source.Listing, entry source.Entry, token string)
	NoteRelease(ctx context.Context, target source.Target, listing source.Listing, files []source.Entry, token string)
}

// listingsHost implements listings.Host.
type listingsHost struct{ *Node }

// HoldsCommit implements listings.Host.
func (h listingsHost) HoldsCommit(commit source.Target) bool {
	return h.collector.Holds().HasCommit(commit.Repo, commit.Revision)
}

// Served implements listings.Host.
func (h listingsHost) Served(by source.Owner, key source.Key) bool {
	record, _ := h.store.Record(key)
	if !record.Sealed || by == (source.Owner{}) {
		return false
	}
	_, servers, err := h.transfer.Pieces(record)
	return err == nil && !slices.ContainsFunc(servers, func(from source.Owner) bool { return from != by })
}

// Compared implements listings.Host.
func (h listingsHost) Compared(bytes int64) { h.transfer.CountReceived(status.Bytes{Origin: bytes}) }

// Downloaded implements listings.Host.
func (h listingsHost) Downloaded(records []storage.Record) {
	for _, record := range records {
		h.transfer.CountReceived(status.Bytes{Origin: record.Key.Size})
	}
	h.transfer.Imported(records)
}

func (n *Node) hubName() string { return source.HubName(n.cfg.HubName, n.Hub()) }

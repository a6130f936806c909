package node

import (
	"context"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/node/names"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/gc"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// This file connects the node to package keep, which owns the published and the ordered copies.

// keptForFleet implements gc.Publications.
type keptForFleet struct {
	*keep.Keeper
	names *names.Service
}

// Titles implements gc.Publications.
func (k keptForFleet) Titles(sum manifest.Hash) []inventory.Title { return k.names.Titles(sum) }

// keptStore implements keep.Store.
type keptStore struct{ *Node }

// Has implements keep.Store.
func (n keptStore) Has(files []source.Entry) bool {
	return !slices.ContainsFunc(files, func(e source.Entry) bool { return !n.store.IsSealed(e.Key) || n.transfer.Troubled(e.Key) })
}

// Reserve implements keep.Store.
func (n keptStore) Reserve(ctx context.Context, keys []source.Key, yielding []inventory.Release, waiting func(reason string),
) (release func(), _ error) {
	if err := n.collector.Await(ctx); err != nil {
		return nil, err
	}
	room, err := n.collector.ReserveSaying(ctx, storage.Need{Files: keys}, waiting, yielding...)
	if err != nil {
		return nil, err
	}
	return room.Release, nil
}

// WithRoom implements keep.Store.
func (n keptStore) WithRoom(ctx context.Context, files int, write func() error) error {
	const perList, perFile = 64 << 10, 2 << 10
	return n.collector.WithRoomFor(ctx, perList+int64(files)*perFile, write)
}

// Shares implements keep.Store.
func (n keptStore) Shares(key source.Key) bool { return n.store.Overwritable(key) }

// MakeRoomToUnshare implements keep.Store.
func (n keptStore) MakeRoomToUnshare(ctx context.Context, keys []source.Key) error {
	if err := n.collector.MakeRoomToUnshare(ctx, keys); err != nil {
		return gc.AtRisk("it", err)
	}
	return nil
}

// Unshare implements keep.Store.
func (n keptStore) Unshare(ctx context.Context, key source.Key) error {
	return n.collector.Unshare(ctx, key)
}

// Isolate implements keep.Store.
func (n keptStore) Isolate(ctx context.Context, key source.Key, sealed storage.Record) (modified time.Time, _ error) {
	if hasTwins := len(n.store.Alike(key)) > 1; hasTwins || !sealed.Unshared {
		if err := n.collector.Unshare(ctx, key); err != nil {
			return modified, err
		}
	}
	if sealed.Unshared {
		return sealed.Modified, nil
	}
	file := n.transfer.Loaded(key)
	if file == nil {
		return modified, storage.ErrClosed
	}
	err := n.collector.WithRoomFor(ctx, key.Size, func() (err error) {
		sealed, err = file.Isolate(ctx)
		return err
	})
	return sealed.Modified, err
}

// IsIsolated implements keep.Store.
func (n keptStore) IsIsolated(key source.Key, modified time.Time) bool {
	info, err := n.store.Stat(key)
	unchanged := err == nil && info.Size == key.Size && info.Modified.Equal(modified)
	return unchanged && !n.store.Exposed(key)
}

// Verify implements keep.Store.
func (n keptStore) Verify(ctx context.Context, key source.Key) error {
	health, err := n.transfer.ForCollector().Verify(ctx, key)
	if err == nil && health != gc.Whole {
		return errcode.New(errcode.Corrupt, "the stored file %s is damaged or incomplete", key)
	}
	return err
}

// Watch implements keep.Store.
func (n keptStore) Watch(keys []source.Key) (worked func() bool, stop func()) {
	return n.store.Watch(keys)
}

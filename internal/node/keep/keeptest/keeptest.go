// Package keeptest helps to test the callers of package keep.
package keeptest

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

// Store is a keep.Store that has every file, room for all, and no damage. A test embeds it, and overrides what it needs.
type Store struct{}

// Has implements keep.Store.
func (Store) Has([]source.Entry) bool { return true }

// Reserve implements keep.Store.
func (Store) Reserve(context.Context, []source.Key, []inventory.Release, func(string)) (func(), error) {
	return func() {}, nil
}

// WithRoom implements keep.Store.
func (Store) WithRoom(_ context.Context, _ int, write func() error) error { return write() }

// Shares implements keep.Store.
func (Store) Shares(source.Key) bool { return false }

// MakeRoomToUnshare implements keep.Store.
func (Store) MakeRoomToUnshare(context.Context, []source.Key) error { return nil }

// Unshare implements keep.Store.
func (Store) Unshare(context.Context, source.Key) error { return nil }

// Isolate implements keep.Store.
func (Store) Isolate(context.Context, source.Key, storage.Record) (time.Time, error) {
	return time.Time{}, nil
}

// IsIsolated implements keep.Store.
func (Store) IsIsolated(source.Key, time.Time) bool { return true }

// Verify implements keep.Store.
func (Store) Verify(context.Context, source.Key) error { return nil }

// Watch implements keep.Store.
func (Store) Watch([]source.Key) (worked func() bool, stop func()) {
	return func() bool { return false }, func() {}
}

package transfer

import (
	"context"

	"github.com/bits-and-blooms/bitset"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// A helper is a node that fetches a file only for others, through a cache in memory. This file has the helper's side of
// that, and also the side of the node that wants the file and tells helpers where to get it.

// OpenCache implements core.Host. The slot is never marked as loaded, so peers cannot write to it.
func (s *openFiles) OpenCache(key source.Key) {
	sl := &slot{key: key, cache: storage.NewCache(key)}
	sl.file = sl.cache.File()
	sl.ctx, sl.cancel = context.WithCancel(s.loop.Context())
	s.slots[key] = sl
}

// DropCached implements core.Host.
func (s *openFiles) DropCached(key source.Key, pieces *bitset.BitSet) {
	s.slots[key].cache.Drop(pieces)
}

// storeCached opens a file in the store for a cached slot, because a local caller now wants it. The cached slot goes
// on serving peers until its pieces have been copied, and then the new one takes its place.
func (s *openFiles) storeCached(cached *slot) {
	key := cached.key
	sl := &slot{key: key, ctx: cached.ctx, cancel: cached.cancel}
	cached.successor = sl
	s.turnsOf(key).Take(s.loop.Queue, func() {
		var err error
		if sl.file, err = s.collector.Open(sl.ctx, key); err == nil {
			cached.copyTo.Store(sl.file)
			err = cached.cache.CopyTo(sl.ctx, sl.file)
		}
		s.conclude(cached, func() {
			s.slots[key] = sl
			s.opened(sl, true, err)
		})
	})
}

// fetchedInto passes on a piece that a lease has added to a slot. A lease that began on a cache goes on writing there
// after the file has moved to the store, so its pieces are copied over. It runs on the lease's goroutine.
func (l *leases) fetchedInto(sl *slot, piece int, by *Want) {
	claim, _ := sl.file.Claim(piece)
	var err error
	if file := sl.copyTo.Load(); file != nil {
		err = sl.cache.CopyTo(sl.ctx, file)
	}
	l.loop.Post(func() {
		if sl.cache == nil {
			l.openFiles.noteLate(sl.key)
		}
		current := l.openFiles.slots[sl.key]
		if current == nil || (current != sl && current != sl.successor) {
			return
		}
		if err != nil {
			l.openFiles.broke(current, err)
		} else if _, held := current.file.Claim(piece); held {
			by.route.brought = append(by.route.brought, piece)
			current.provenance.note(piece, by.Source, claim.Hash)
			l.fetched(current, piece)
		}
	})
}

// helperLocation returns where a helper's lease is fetched from.
func helperLocation(s *wire.Source) source.Location {
	return source.Location{
		Repo: s.Repo, Commit: s.Commit, Link: s.Link, Entry: source.Entry{Path: s.Path, Key: s.Key}, Delay: s.Delay,
	}
}

// prepare returns an error if a lease cannot be started on a slot. It may wait for the disk.
func (l *leases) prepare(sl *slot, lease wire.Lease) error {
	// As for a piece from a peer, the fact that a file is private is saved before any byte of it.
	if lease.Source != nil && len(lease.Source.Owners) > 0 {
		if err := l.openFiles.private.MarkPrivate([]source.Key{lease.Key}, lease.Source.Owners...); err != nil {
			return err
		}
	}
	if sl.cache != nil || lease.Audit {
		return nil
	}
	if sl.file.Shut() {
		return errcode.New(errcode.NoSpace, "%v", storage.ErrShut)
	}
	// Check for space first. If the write failed instead, the piece would already have been taken from the origin.
	return l.openFiles.store.Room(lease.Key, lease.Bytes())
}

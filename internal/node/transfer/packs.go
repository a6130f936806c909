package transfer

import (
	"context"
	"slices"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// unpacked tells the site of the files that a pack has brought, so that each can be asked for by itself and is not fetched again.
// It runs off the loop.
func (s *openFiles) unpacked(pack source.Key, files []storage.Record) {
	s.loop.Post(func() { s.imported(files) })
	if slices.Contains(s.private.Owners(pack), access.Unsettled) { // Its files have that owner now, and nobody would settle the pack.
		_ = s.private.Settle([]source.Key{pack}) // The ledger tries again.
	}
}

// owners returns the owners that go with a file's pieces. Those of an unpacked pack are its files', which may have changed since it
// came. So it may not leave while it has the bytes of a file that has been removed, whose owners may have been forgotten. Nor may it
// while its files are unknown.
func (s *openFiles) owners(key source.Key) (_ []access.Owner, mayLeave bool) {
	files := s.store.Unpacked(key)
	if files == nil {
		return s.private.Owners(key), key.Kind != source.Pack || !s.store.IsUnread(key)
	}
	return s.private.PackOwners(files), s.store.HasAll(files)
}

// markPack gives a pack its files' owners, before any of it comes from the origin. It does nothing for other files.
func (l *leases) markPack(key source.Key, x *Want) error {
	if x == nil {
		return nil
	}
	files := make([]source.Key, len(x.Packed))
	for i, file := range x.Packed {
		files[i] = file.Key
	}
	return l.openFiles.markLike(key, files)
}

func (s *openFiles) markLike(pack source.Key, files []source.Key) error {
	if owners := s.private.PackOwners(files); len(owners) > 0 {
		return s.private.MarkPrivate([]source.Key{pack}, owners...)
	}
	return nil
}

// salvage stores the files that a failed lease on a pack has brought, as a smaller pack. It runs off the loop.
func (l *leases) salvage(sl *slot, table pack.Table, contents [][]byte) error {
	s := l.openFiles
	if err := s.markLike(table.Key(), table); err != nil {
		return err
	}
	record, err := s.store.PutPack(context.WithoutCancel(sl.ctx), table, contents) // The node may be stopping.
	if err != nil {
		l.log.Warn("cannot keep some small files, which will be fetched again", "files", len(table), "error", err)
		return err
	}
	l.loop.Post(func() {
		l.counters.receive(sl, status.Bytes{Origin: table.Bytes()})
		s.imported([]storage.Record{record})
	})
	return nil
}

// rescueStashed is salvage for the leases that ended with the last process. It runs before the loop does.
func (s *openFiles) rescueStashed() {
	ctx := s.loop.Context()
	for _, key := range s.store.Keys() {
		if !s.mayUnpack(key) {
			continue
		}
		if err := s.rescue(ctx, key); err != nil {
			s.log.Warn("cannot keep some small files, which will be fetched again", "pack", key, "error", err)
		}
	}
}

// mayUnpack reports whether a key is that of a pack whose files may be stored though nobody has asked for it.
func (s *openFiles) mayUnpack(key source.Key) bool {
	return key.Kind == source.Pack && !slices.Contains(s.private.Owners(key), access.Unsettled)
}

// rescue stores the files that have come of a pack which was never unpacked.
func (s *openFiles) rescue(ctx context.Context, key source.Key) error {
	table, contents, resumable := s.store.Stashed(ctx, key)
	if len(table) == 0 && (resumable || s.store.IsSealed(key)) {
		return s.store.FinishPack(ctx, key)
	} else if len(table) == 0 {
		return nil
	}
	err := s.private.MarkPrivate([]source.Key{table.Key()}, s.private.Owners(key)...)
	if err == nil {
		_, err = s.store.PutPack(ctx, table, contents)
	}
	if err == nil && !resumable && table.Key() != key {
		err = s.store.Remove(key)
	}
	return err
}

// PrivateElsewhere is [access.Ledger.PrivateElsewhere].
func (t *Service) PrivateElsewhere(key source.Key, from access.Owner) bool {
	return t.files.private.PrivateElsewhere(key, from)
}

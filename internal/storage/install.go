package storage

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
)

// installAll seals staged data under all its keys, of which the first is the SHA256 key.
func (s *Store) installAll(ctx context.Context, keys []source.Key, in staged) (records []Record, _ error) {
	end, err := s.beginInstall(ctx, keys[0])
	if err != nil {
		return nil, err
	}
	defer end()
	twins := s.Twins(keys[0])
	isNew := len(twins) == 0 && s.acquireNew(keys)
	for _, key := range keys {
		record := in.record(key)
		record.Unshared = isNew && len(in.unsynced) > 0
		records = append(records, record)
	}
	if isNew {
		return records, s.installClosed(keys, in)
	}
	for _, key := range s.closedFirst(keys) {
		if err := s.announceTwins(key, twins); err != nil {
			return nil, err
		}
		if err := s.install(ctx, key, in); err != nil {
			return nil, err
		}
		in.path = s.supersede(in.path, key)
	}
	return records, nil
}

// beginInstall waits until no other import is installing the same content. One key is linked from another's name, which
// must not be replaced at that moment.
func (s *Store) beginInstall(ctx context.Context, content source.Key) (end func(), _ error) {
	done := make(chan struct{})
	for {
		other, taken := s.installing.LoadOrStore(content, done)
		if !taken {
			return func() {
				s.installing.Delete(content)
				close(done)
			}, nil
		}
		select {
		case <-other.(chan struct{}):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// supersede removes a temporary name once a key has its inode, and returns a name that is left. The other keys would take
// that link for one outside the store, and not share the inode.
func (s *Store) supersede(path string, key source.Key) string {
	info, err := s.fs.Stat(path)
	if err != nil || !strings.HasSuffix(path, tempSuffix) || !slices.Contains(s.namesOf(key, info), key) || s.unlink(path) != nil {
		return path
	}
	return s.Path(key)
}

// acquireNew acquires all of some keys at once, so that they can share their syncs. It does nothing if any is stored or in use.
func (s *Store) acquireNew(keys []source.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.closed || slices.ContainsFunc(keys, func(key source.Key) bool { return s.records.has(key) || s.open[key] != nil || s.busy[key] != nil }) {
		return false
	}
	for _, key := range keys {
		s.busy[key] = make(chan struct{})
	}
	return true
}

// install seals staged data under one key, in place of whatever was there.
func (s *Store) install(ctx context.Context, key source.Key, in staged) error {
	for {
		f, err := s.acquire(ctx, key)
		if err != nil {
			return err
		}
		if f == nil {
			break
		}
		if err := f.fill(ctx, in); err == nil || f.Err() == nil {
			return err
		}
		_ = f.Close() // it has failed for good, and its owner will find that in Err
	}
	return s.installClosed([]source.Key{key}, in)
}

// installClosed is install for some keys that the caller has acquired. It releases them.
func (s *Store) installClosed(keys []source.Key, in staged) (err error) {
	defer func() {
		for _, key := range keys {
			s.release(key, nil)
		}
	}()
	// Write the ledgers first. After a crash, recovery prefers the sealed data and needs the claims to verify it.
	if err := s.writeLedgers(keys, in.header, in.table.claims(), in.annex, in.unsynced...); err != nil {
		return err
	}
	for _, key := range keys {
		if err := s.publish(in.path, key); err != nil {
			return err
		}
	}
	if err := s.syncNames(); err != nil {
		return err
	}
	for _, key := range keys {
		replaces := s.Has(key)
		if s.remember(in.record(key)); replaces {
			err = errors.Join(err, s.unlink(s.path(key, partSuffix)), s.unlink(s.path(key, spareSuffix)))
		}
	}
	return err
}

// fill completes and seals an open file from staged data.
func (f *File) fill(ctx context.Context, in staged) error {
	if _, err := f.Verify(ctx); err != nil {
		return err
	}
	for {
		if _, err := f.Adopt(in.table.layer()); err != nil {
			return err
		}
		if err := f.change(ctx, func(context.Context) error { return f.endShut() }); err != nil {
			return err
		}
		for piece, p := range in.table.proofs {
			if _, held := f.Claim(piece); held {
				continue
			}
			if err := f.copyPiece(ctx, in.data, piece, p.Claim); err != nil {
				return err
			}
		}
		// A piece that another writer took over may be missing, or different.
		if slices.Equal(f.Layer(), in.table.layer()) {
			_, err := f.Seal(ctx)
			return err
		}
	}
}

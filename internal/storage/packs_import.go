package storage

import (
	"context"
	"errors"
	"slices"

	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
)

// ImportPack stores some small files as one pack, and returns the pack's record. Contents has those of the table's files, whose keys
// are SHA256 keys. It takes room beside the reservation's, until [Reservation.Imported] is called for each file.
func (r *Reservation) ImportPack(ctx context.Context, table pack.Table, contents [][]byte) (Record, error) {
	s, key := r.store, table.Key()
	for row, content := range contents {
		keys := []source.Key{table[row], gitKeyOf(content)}
		r.claimImport(keys)
		if err := errors.Join(beforeImport(ctx, keys), s.announceTwins(keys[0], s.Twins(keys[0])), s.announceTwins(keys[1], s.Twins(keys[0]))); err != nil {
			return Record{}, err
		}
	}
	if err := beforeImport(ctx, []source.Key{key}); err != nil {
		return Record{}, err
	}
	return s.putPack(ctx, table, contents, true)
}

// PutPack stores some files that have been fetched as one pack, and returns the pack's record.
func (s *Store) PutPack(ctx context.Context, table pack.Table, contents [][]byte) (Record, error) {
	return s.putPack(ctx, table, contents, false)
}

func (s *Store) putPack(ctx context.Context, table pack.Table, contents [][]byte, imported bool) (_ Record, err error) {
	key := table.Key()
	f, err := s.Open(ctx, key)
	shared := err != nil
	if !shared {
		defer func() { err = errors.Join(err, f.Close()) }()
	} else if f = s.openAndSealed(key); f == nil { // A pack stays open for a while after it has come, or has been served.
		return Record{}, err
	}
	whole, release := PackBuffer(key.Size)
	defer release()
	whole = append(whole[:0], table.Head()...)
	for _, content := range contents {
		whole = append(whole, content...)
	}
	if err := f.writeAll(append(whole, table.Tail()...)); err != nil {
		return Record{}, err
	}
	f.changing.Lock()
	f.imported = imported
	f.changing.Unlock()
	record, err := f.Seal(ctx)
	if err != nil && shared { // Its owner sees to that.
		err = ErrOpen
	}
	return record, err
}

func (s *Store) openAndSealed(key source.Key) *File {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.records.byKey[key].sum.IsZero() {
		return nil
	}
	return s.open[key]
}

// writeAll gives a file the pieces that it lacks.
func (f *File) writeAll(whole []byte) error {
	for piece, content := range slices.Collect(slices.Chunk(whole, int(f.layout.PieceLength))) {
		if _, held := f.Claim(piece); held {
			continue
		}
		w := f.Write(piece, nil)
		_, err := w.Write(content)
		if err == nil {
			_, err = w.Commit()
		}
		if w.Abort(); err != nil {
			return err
		}
	}
	return nil
}

// IsImported reports whether the file of a SHA256 key is sealed as an import would leave it: with its GitBlob twin. It does no I/O.
func (s *Store) IsImported(key source.Key) bool {
	return s.IsSealed(key) && slices.ContainsFunc(s.Twins(key), func(twin source.Key) bool { return twin.Kind == source.GitBlob })
}

// ImportPacked is Import for the files at some indexes, whose SHA256 keys are known. It imports only those that the store has in
// imported packs already, and that are right on the disk. The others get a zero record.
func (r *Reservation) ImportPacked(ctx context.Context, indexes []int, keys []source.Key) ([]Record, error) {
	s, keys := r.store, slices.Clone(keys)
	for i, key := range keys {
		if at := s.packs.place(key); at == nil || !isAdded(s.packs.pathOf(at.pack)) || !s.IsImported(key) {
			keys[i] = source.Key{}
		}
	}
	r.claimImport(keys)
	bundle := s.ReadSmall(ctx, keys)
	defer bundle.Release()
	for i, record := range bundle.Records {
		if !record.Sealed {
			continue
		} else if err := beforeImport(ctx, s.Alike(record.Key)); err != nil {
			return nil, err
		}
		r.Imported(indexes[i])
	}
	return bundle.Records, ctx.Err()
}

// Imported gives back the room of the import at an index, which is in a pack now.
func (r *Reservation) Imported(index int) {
	r.Spend(r.imports[index].cost())
	r.stored.Add(r.imports[index].Size)
}

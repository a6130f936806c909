package node

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// packImport stores the small files of an addition as the packs that other machines will ask for.
type packImport struct {
	plan *importPlan
	room *storage.Reservation
	// keys has each file's key once its group has been read.
	keys []source.Key
	// seen belongs to the group whose turn it is. Groups are read and stored in any order, but make their tables in turn.
	seen pack.Seen
}

// importPacks sets the entries of the files that it has stored in packs, or has found there. The others have yet to be imported.
func (p *importPlan) importPacks(ctx context.Context, room *storage.Reservation, stored []source.Entry) error {
	groups, _ := pack.Divide(len(p.files), func(i int) (pack.File, bool) {
		return pack.File{Path: p.files[i].Path, Size: p.first[i].Size}, pack.FitsSize(p.first[i].Size) && p.files[i].URL == ""
	})
	if len(groups) == 0 {
		return nil
	}
	in := &packImport{plan: p, room: room, keys: make([]source.Key, len(p.files)), seen: pack.Seen{}}
	turns := make([]chan struct{}, len(groups)+1)
	for i := range turns {
		turns[i] = make(chan struct{})
	}
	close(turns[0])
	err := eachGroup(ctx, groups, func(ctx context.Context, i int) error { return in.store(ctx, groups[i], turns[i], turns[i+1], stored) })
	if err != nil {
		return err
	}
	// What is left was stored before, or under an earlier path.
	return eachGroup(ctx, groups, func(ctx context.Context, i int) error { return in.accept(ctx, groups[i], stored) })
}

func eachGroup(ctx context.Context, groups [][]int, do func(ctx context.Context, index int) error) error {
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(max(importsAtOnce(), 1))
	for i := 0; i < len(groups) && running.Err() == nil; i++ {
		group.Go(func() error { return do(running, i) })
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// store reads a group's files, and makes their pack if the store lacks most of them.
func (in *packImport) store(ctx context.Context, group []int, turn <-chan struct{}, next chan<- struct{}, stored []source.Entry) error {
	n := in.plan.node
	buffer, release := storage.PackBuffer(pack.MaxSize)
	defer release()
	keys, contents := make([]source.Key, len(group)), make(map[source.Key][]byte, len(group))
	for i, index := range group {
		content, err := in.read(index, buffer)
		if err != nil {
			return err
		}
		keys[i], contents[in.keys[index]], buffer = in.keys[index], content, buffer[len(content):]
	}
	select {
	case <-turn:
	case <-ctx.Done():
		return ctx.Err()
	}
	table := in.seen.Table(keys)
	if close(next); !table.WorthHaving(n.store.IsImported) {
		return nil
	}
	ordered, lacked := make([][]byte, len(table)), map[source.Key]bool{}
	for row, key := range table {
		ordered[row], lacked[key] = contents[key], !n.store.IsImported(key)
	}
	record, err := in.room.ImportPack(ctx, table, ordered)
	if errors.Is(err, storage.ErrOpen) || errcode.Is(err, errcode.NoSpace) { // The files have room by themselves.
		return nil
	} else if err != nil {
		return fmt.Errorf("%s: %w", in.plan.files[group[0]].Path, err)
	}
	n.loop.Post(func() { n.transfer.Imported([]storage.Record{record}) })
	for i, index := range group {
		if home, _ := n.store.PackOf(keys[i]); lacked[keys[i]] && home == record.Key && n.store.IsImported(keys[i]) {
			file, _ := n.store.Record(keys[i])
			in.room.Imported(index)
			stored[index] = source.Entry{Path: in.plan.files[index].Path, Key: file.Key, Root: file.Root}
		}
	}
	return nil
}

// read reads a file into the start of a buffer, and notes its key.
func (in *packImport) read(index int, buffer []byte) (content []byte, _ error) {
	size := in.plan.first[index].Size
	return buffer[:size], in.plan.files[index].use(func(f Addition) error {
		n, err := f.File.ReadAt(buffer[:size+1], 0)
		if err != nil && !errors.Is(err, io.EOF) {
			return vfs.Problem(fmt.Errorf("%s: %w", f.Path, err))
		}
		in.keys[index] = source.Key{Kind: source.SHA256, Digest: sha256.Sum256(buffer[:n]), Size: int64(n)}
		if known := in.plan.keys[index]; int64(n) != size || known.Valid() && known != in.keys[index] {
			return errChanged(f.Path)
		}
		return nil
	})
}

// accept sets the entries of the files of a group that are in some other pack.
func (in *packImport) accept(ctx context.Context, group []int, stored []source.Entry) error {
	var indexes []int
	var keys []source.Key
	for _, index := range group {
		if !stored[index].Key.Valid() {
			indexes, keys = append(indexes, index), append(keys, in.keys[index])
		}
	}
	records, err := in.room.ImportPacked(ctx, indexes, keys)
	for i, r := range records {
		if r.Sealed {
			stored[indexes[i]] = source.Entry{Path: in.plan.files[indexes[i]].Path, Key: r.Key, Root: r.Root}
		}
	}
	return err
}

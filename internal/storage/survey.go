package storage

import (
	"cmp"
	"context"
	"io"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// survey reads data that has no claims once, fills in its annex, and returns a complete table. It passes each proof to the
// preview, which may be nil, and each span to also, in order.
//
// The whole-file hash cannot be split and is the slowest part, so it has a goroutine to itself if it can. That hash leaves half of a core's
// SHA unit idle, which hashes the pieces in the same time.
func survey(ctx context.Context, data io.ReaderAt, layout manifest.Layout, a annex, preview *Preview, also ...spanFunc) (*table, error) {
	t := newTable(layout)
	p := newPieceHasher(layout, 0, t.state, nil, a.secret)
	hash := func(span []byte, _ int64) error {
		if p.add(span); p.offset == layout.Offset(p.piece)+layout.Length(p.piece) {
			found := p.proof()
			a.put(p.piece, found.Hash, p.tags, p.midstates())
			t.set(p.piece, found)
			preview.hashed(found)
			p = newPieceHasher(layout, p.piece+1, t.state, nil, a.secret)
		}
		return nil
	}
	return t, fanOut(ctx, data, 0, layout.Size, append([]spanFunc{hash}, also...)...)
}

// fanOuts counts the calls of fanOut that are under way in the process.
var fanOuts atomic.Int64

// fanOut reads a range of src once, and passes each span to all users, in order. They run side by side once there are cores for that.
// Until then one goroutine does it all, which costs a sixth less, since each span stays in its core's cache.
func fanOut(ctx context.Context, src io.ReaderAt, start, end int64, users ...spanFunc) error {
	const step = 16 * spanLength // By the end of the first, the files that are read together have all begun.
	fanOuts.Add(1)
	defer fanOuts.Add(-1)
	for crowded := true; crowded && start < end; start += step {
		err := eachSpan(ctx, src, start, min(step, end-start), spanLength, func(span []byte, offset int64) (err error) {
			for _, use := range users {
				err = cmp.Or(err, use(span, offset))
			}
			return err
		})
		if err != nil {
			return err
		}
		crowded = 2*fanOuts.Load() > int64(runtime.GOMAXPROCS(0))
	}
	if start >= end {
		return nil
	}
	return pipeline(ctx, src, start, end, users)
}

// pipeline is fanOut with a goroutine for the reads, and one for each user.
func pipeline(ctx context.Context, src io.ReaderAt, start, end int64, users []spanFunc) error {
	const readAhead = 8 // spans
	group, ctx := errgroup.WithContext(ctx)
	queues := make([]chan chunk.Buffer, len(users))
	for i, use := range users {
		queues[i] = make(chan chunk.Buffer, readAhead)
		group.Go(func() error {
			offset := start
			for span := range queues[i] {
				if err := use(span.Bytes, offset); err != nil {
					return err // The buffers that are left go to the garbage collector.
				}
				span.Release()
				offset += spanLength
			}
			return nil
		})
	}
	group.Go(func() error {
		defer func() {
			for _, queue := range queues {
				close(queue)
			}
		}()
		for offset := start; offset < end && ctx.Err() == nil; offset += spanLength {
			span := chunk.Get(int(min(spanLength, end-offset)))
			if n, err := src.ReadAt(span.Bytes, offset); n < len(span.Bytes) {
				return &readError{offset, err}
			}
			for _, queue := range queues {
				span.Retain()
				select {
				case queue <- span:
				case <-ctx.Done():
				}
			}
			span.Release()
		}
		return ctx.Err()
	})
	return group.Wait()
}

// surveyor surveys a file whose keys are not known yet, and keeps its annex in a temporary file meanwhile.
type surveyor struct {
	store *Store
	// preview, if set, gives out the data at dataPath as it is surveyed.
	preview  *Preview
	dataPath string

	table *table
	annex annex
	path  string // of the annex, if there is one
	// gitKey is set if the file is small enough to have one.
	gitKey source.Key
}

// survey calls write for each span, after which that must be at dataPath.
func (sv *surveyor) survey(ctx context.Context, data io.ReaderAt, size int64, write spanFunc) (err error) {
	layout := manifest.LayoutOf(size)
	if layout.Pieces() > 1 {
		sv.path = sv.store.tempPath()
		file, err := sv.store.fs.Open(sv.path, vfs.Update)
		if err != nil {
			return err
		}
		sv.annex = sv.store.annexOf(file, layout)
	}
	if err := sv.preview.show(sv.dataPath, sv.annex); err != nil {
		return err
	}
	also := func(span []byte, offset int64) error {
		err := write(span, offset)
		if err == nil {
			sv.preview.wrote(offset + int64(len(span)))
		}
		return err
	}
	if size > maxGitBlob {
		sv.table, err = survey(ctx, data, layout, sv.annex, sv.preview, also)
		return err
	}
	sv.gitKey = source.Key{Kind: source.GitBlob, Size: size}
	git := sv.gitKey.Hash()
	sv.table, err = survey(ctx, data, layout, sv.annex, sv.preview, also, func(span []byte, _ int64) error {
		_, err := git.Write(span)
		return err
	})
	copy(sv.gitKey.Digest[:], git.Sum(nil))
	return err
}

func (sv *surveyor) close() {
	if sv.annex.file != nil {
		_ = sv.annex.file.Close()
		_ = sv.store.unlink(sv.path) // or the next start will
	}
}

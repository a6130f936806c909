package fetch

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// maxPasses ends an audit of an origin that is wrong in a new place each time.
	maxPasses = 3
	// An audit compares up to maxBatch pieces at once, and at most one in
	// batchShare, since it learns only after each batch that it could have stopped.
	maxBatch   = 8
	batchShare = 32
	retryPause = time.Second
)

// audit is a job that doubts its file.
type audit struct {
	*Fetcher
	job Job
	// read counts what the origin may have sent. None of it adds a piece to the site.
	read atomic.Int64
}

// run compares the file with the origin piece by piece, replaces the pieces
// that differ, and stops as soon as the file seals.
func (a *audit) run(ctx context.Context) error {
	job := a.job
	pieces := job.Key.Layout().Pieces()
	batch := min(max(pieces/batchShare, 1), maxBatch)
	for pass := range maxPasses {
		differed := false
		for done := 0; done < pieces; {
			first := (job.First + done) % pieces
			count := min(batch, pieces-first, pieces-done)
			done += count
			replaced, err := a.compare(ctx, first, count)
			if err != nil {
				return err
			}
			if !replaced {
				if pass == 0 && !differed && first >= job.First {
					job.Audited(first + count)
				}
				continue
			}
			differed = true
			if _, err := job.File.Seal(ctx); !errors.Is(err, storage.ErrDigest) {
				return err
			}
		}
		if !differed {
			break
		}
	}
	return errcode.New(errcode.Corrupt,
		"the origin's bytes for %s do not match the digest that it lists, however often they are read; "+
			"tell whoever runs it, or the proxy in front of it", job.Location.Path)
}

func (a *audit) compare(ctx context.Context, first, count int) (replaced bool, err error) {
	if a.job.Key.Tiny() {
		// A third reading would be much of the file, so the second is kept at once.
		return a.replace(ctx, first)
	}
	hashes := make([]manifest.Hash, count)
	group, groupCtx := errgroup.WithContext(ctx)
	for i := range hashes {
		group.Go(func() error {
			return persist(groupCtx, func() (err error) {
				hashes[i], err = a.hashPiece(groupCtx, first+i)
				return err
			})
		})
	}
	if err := group.Wait(); err != nil {
		return false, err
	}
	for i, hash := range hashes {
		if claim, held := a.job.File.Claim(first + i); held && claim.Hash == hash {
			continue
		}
		// Either reading may be the wrong one. A third takes their place.
		if _, err := a.replace(ctx, first+i); err != nil {
			return false, err
		}
		replaced = true
	}
	return replaced, nil
}

// replace fetches a piece again, and reports whether it came out differently.
func (a *audit) replace(ctx context.Context, piece int) (differs bool, err error) {
	job := a.job
	before, _ := job.File.Claim(piece)
	if err := job.File.Drop(piece); err != nil {
		return false, err
	}
	job.First, job.Count, job.Fetched = piece, 1, func(int) {}
	err = persist(ctx, func() error {
		var ret wire.Return
		err := a.copyRun(ctx, job, &ret)
		a.read.Add(max(ret.Bytes, ret.Wasted))
		return err
	})
	after, _ := job.File.Claim(piece)
	return after.Hash != before.Hash, err
}

func (a *audit) hashPiece(ctx context.Context, piece int) (manifest.Hash, error) {
	layout := a.job.Key.Layout()
	body := a.open(ctx, a.job, layout.Offset(piece), layout.Length(piece))
	defer func() { a.read.Add(body.received + body.close()) }()
	hasher := manifest.NewPieceHasher(layout)
	err := readChunks(body, layout.Length(piece), func(chunk []byte) { _, _ = hasher.Write(chunk) })
	return hasher.Sum(), err
}

// persist waits out the origin's passing failures: to give the lease back would
// be to start the comparison again.
func persist(ctx context.Context, try func() error) error {
	for {
		why := errcode.From(try())
		switch {
		case why == nil:
			return nil
		case why.Kind == errcode.Unranged:
			return errcode.New(errcode.Corrupt, "the file does not match its digest, and the origin ignores Range, "+
				"so the wrong piece cannot be found; remove the file with `kettle rm` and pull it again")
		case !why.Passing():
			return why
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(max(why.RetryAfter, retryPause)):
		}
	}
}

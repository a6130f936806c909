package fetch

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// maxPasses bounds an audit of an origin that sends a different wrong piece on each pass.
	maxPasses = 3
	// An audit compares up to maxBatch pieces at once, and at most one in
	// batchShare, since it learns only after each batch that it could have stopped.
	maxBatch   = 8
	batchShare = 32
	// The pause before a request is repeated starts at minRetryPause, and doubles up to maxRetryPause.
	minRetryPause, maxRetryPause = 100 * time.Millisecond, 2 * time.Second
	// auditPatience is how long one piece may keep failing before the audit goes back to the
	// coordinator. The trouble may be this machine's or this token's, and another can go on from there.
	auditPatience = 10 * time.Second
	// An origin that ignores Range rangeTries times in a row is read from the start of the file. An audit
	// that has confirmed pieces first waits for rangePatience, since it would have to read those again.
	rangeTries    = 3
	rangePatience = 30 * time.Second
)

// errFinished ends an audit that has nothing more to do. Either the file has been sealed, or a piece has gone bad on
// this machine's disk, which an ordinary download will replace.
var errFinished = errors.New("the audit is finished")

// errUnmended does not fail the file, since the site that has sealed it can still supply it.
var errUnmended = errcode.New(errcode.Unavailable, "the origin does not supply the pieces that differ from another site's copy")

// audit is a job that looks for the wrong pieces in a file that does not match its digest.
type audit struct {
	*Fetcher
	job Job
	// read counts what the origin may have sent. None of it adds a piece to the site.
	read atomic.Int64
	// begun is set once this audit, or one before it, has compared a piece.
	begun bool
	// differed is set once a piece has been replaced in this pass.
	differed bool
}

// run compares the file with the origin piece by piece, replaces the pieces that differ, and stops as soon as the file
// can be sealed. A Corrupt error fails the file for the whole site, so run returns one only if the origin's bytes are
// wrong, and never because a request failed.
//
// The lease may have been granted while the work of an earlier one was being sealed, and its source may be the one that
// spoiled the file. So nothing is read, or replaced, in a file that is right.
func (a *audit) run(ctx context.Context) error {
	_, err := a.job.File.Seal(ctx)
	if _, intact := errors.AsType[storage.SealWriteError](err); intact || err == nil {
		return nil
	}
	if err := a.search(ctx); !errors.Is(err, errFinished) {
		return err
	}
	return nil
}

func (a *audit) search(ctx context.Context) error {
	a.begun = a.job.First > 0
	ranged := !a.job.Location.Unranged
	if ranged && a.job.Layer != nil {
		if err := a.followLayer(ctx); !errcode.Is(err, errcode.Unranged) {
			return err
		}
		ranged = false
	}
	if ranged && len(a.job.Suspects) > 0 {
		return a.replaceSuspects(ctx)
	}
	for pass := range maxPasses {
		a.differed = false
		var err error
		if ranged {
			err = a.compareByRanges(ctx, pass == 0)
			ranged = !errcode.Is(err, errcode.Unranged)
		}
		if !ranged {
			err = a.compareInOneResponse(ctx)
		}
		if err != nil {
			return err
		}
		if !a.differed {
			break
		}
	}
	if !a.differed && a.job.Key.InParts() { // The store may withhold the sizes of parts that are uneven.
		if _, err := a.job.File.Seal(storage.ReadTwice(ctx)); !errors.Is(err, storage.ErrDigest) {
			return err
		}
	}
	if !a.differed && a.job.Location.ChecksumIsETag() {
		why := errcode.New(errcode.Corrupt, "%s cannot be checked: two reads gave the same bytes, but its ETag is not their MD5. "+
			"Either a proxy damages every read, or the store's ETags are not MD5s, as with MinIO's --no-compat and files written behind a gateway; "+
			"in that case pull it by s3:// with KETTLE_S3_ETAGS=opaque, or add #sha256=DIGEST to its http(s) URL", a.job.Location.Path)
		why.Uncheckable = true
		return why
	}
	return errcode.New(errcode.Corrupt,
		"the origin's bytes for %s do not match the digest that it lists, however often they are read; "+
			"tell whoever runs it, or the proxy in front of it", a.job.Location.Path)
}

// followLayer reads again the pieces that differ from a sealed copy's. It leaves sealing to the caller.
func (a *audit) followLayer(ctx context.Context) error {
	for piece, hash := range a.job.Layer {
		for reading := 1; !a.holds(piece, hash); reading++ {
			differs, err := a.replace(ctx, piece)
			if err != nil {
				return err
			}
			if !a.holds(piece, hash) && (!differs || reading == maxPasses) {
				return errUnmended
			}
			a.differed = true
		}
	}
	if !a.differed {
		return errUnmended
	}
	return nil
}

// replaceSuspects reads the suspects again. It leaves sealing to the caller: if that fails, another audit follows.
func (a *audit) replaceSuspects(ctx context.Context) error {
	for _, piece := range a.job.Suspects {
		if _, err := a.replace(ctx, piece); err != nil {
			return err
		}
	}
	return nil
}

// compareByRanges makes one pass over the file, starting where the lease does.
func (a *audit) compareByRanges(ctx context.Context, reportProgress bool) error {
	job := a.job
	pieces := job.Key.Layout().Pieces()
	batch := min(max(pieces/batchShare, 1), maxBatch)
	compare := a.compareBatch
	for done := 0; done < pieces; {
		first := (job.First + done) % pieces
		count := min(batch, pieces-first, pieces-done)
		done += count
		replaced, err := compare(ctx, first, count)
		if err != nil {
			return err
		}
		a.begun, compare = true, a.compareBatch
		if replaced {
			compare = a.replaceBatch // A source that was wrong so far is likely to have spoiled the next pieces too.
			if err := a.trySeal(ctx); err != nil {
				return err
			}
		} else if reportProgress && !a.differed && first >= job.First {
			job.Audited(first + count)
		}
	}
	return nil
}

// replaceBatch reads each piece once and keeps that reading, where compareBatch reads a wrong piece twice.
func (a *audit) replaceBatch(ctx context.Context, first, count int) (replaced bool, err error) {
	for piece := first; piece < first+count && err == nil; piece++ {
		var differs bool
		differs, err = a.replace(ctx, piece)
		replaced = replaced || differs
	}
	return replaced, err
}

func (a *audit) compareBatch(ctx context.Context, first, count int) (replaced bool, err error) {
	if a.job.Key.Tiny() { // A third reading would be much of the file.
		return a.replaceBatch(ctx, first, count)
	}
	hashes := make([]manifest.Hash, count)
	failures := make([]error, count)
	began := time.Now()
	var readers sync.WaitGroup
	for i := range hashes {
		readers.Go(func() { hashes[i], failures[i] = a.hashPiece(ctx, first+i) })
	}
	readers.Wait()
	if slices.Contains(failures, nil) {
		began = time.Now() // The origin has just delivered, however long that took.
	}
	// Pieces that failed are tried again one at a time, to spare an origin that is in trouble.
	for i, failure := range failures {
		err := a.retry(ctx, began, failure, func() (err error) {
			hashes[i], err = a.hashPiece(ctx, first+i)
			return err
		})
		if err != nil {
			return false, err
		}
		began = time.Now()
	}
	for i, hash := range hashes {
		if a.holds(first+i, hash) {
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

// compareInOneResponse makes one pass over the file without ranges. No piece can be asked for a
// third time, so each is kept in memory until it is known whether it must replace the stored one.
func (a *audit) compareInOneResponse(ctx context.Context) error {
	layout := a.job.Key.Layout()
	body := a.open(ctx, a.job, 0, layout.Size)
	defer func() { a.read.Add(body.received + body.close()) }()
	content := bytes.NewBuffer(make([]byte, 0, layout.Length(0)))
	for piece := range layout.Pieces() {
		content.Reset()
		hasher := manifest.NewPieceHasher(layout)
		err := readChunks(body, layout.Length(piece), func(data chunk.Buffer) {
			_, _ = hasher.Write(data.Bytes)
			content.Write(data.Bytes)
		})
		if err != nil {
			return err
		}
		if a.holds(piece, hasher.Sum()) {
			continue
		}
		if err := a.drop(piece); err != nil {
			return err
		}
		if _, err := copyPiece(a.job.File.Write(piece, nil), content, layout.Length(piece)); err != nil {
			return err
		}
		if err := a.trySeal(ctx); err != nil {
			return err
		}
	}
	return nil
}

// drop makes way for another reading of a piece, unless a peer's pieces have mended the file meanwhile.
func (a *audit) drop(piece int) error {
	sealed, err := a.job.File.DropUnlessSealed(piece)
	if sealed {
		return errFinished
	}
	return err
}

func (a *audit) holds(piece int, hash manifest.Hash) bool {
	claim, held := a.job.File.Claim(piece)
	return held && claim.Hash == hash
}

// trySeal is called after a piece is replaced. It returns nil if the audit has to go on.
func (a *audit) trySeal(ctx context.Context) error {
	a.differed = true
	_, err := a.job.File.Seal(ctx)
	if errors.Is(err, storage.ErrDigest) || errors.Is(err, storage.ErrChanged) {
		// An audit compares the origin's pieces with the recorded hashes, not with the disk. Verify the disk first, or
		// a piece that has gone bad there would be blamed on the origin.
		var sound bool
		if sound, err = a.job.File.Verify(ctx); sound {
			return err
		}
	}
	if err != nil {
		return err
	}
	return errFinished
}

// replace fetches a piece again, and reports whether it came out differently.
func (a *audit) replace(ctx context.Context, piece int) (differs bool, err error) {
	job := a.job
	before, _ := job.File.Claim(piece)
	if err := a.drop(piece); err != nil {
		return false, err
	}
	job.First = piece
	job.Count = 1
	job.Fetched = func(int) {}
	fetch := func() error {
		var ret wire.Return
		err := a.copyRun(ctx, job, &ret)
		a.read.Add(max(ret.Bytes, ret.Wasted))
		return err
	}
	err = a.retry(ctx, time.Now(), fetch(), fetch)
	after, _ := job.File.Claim(piece)
	return after.Hash != before.Hash, err
}

func (a *audit) hashPiece(ctx context.Context, piece int) (manifest.Hash, error) {
	layout := a.job.Key.Layout()
	body := a.open(ctx, a.job, layout.Offset(piece), layout.Length(piece))
	defer func() { a.read.Add(body.received + body.close()) }()
	hasher := manifest.NewPieceHasher(layout)
	err := readChunks(body, layout.Length(piece), func(data chunk.Buffer) { _, _ = hasher.Write(data.Bytes) })
	return hasher.Sum(), err
}

// retry takes the result of a request, and repeats the request while it fails temporarily. Its time limit counts from
// began, and so includes the time for which the first request hung.
func (a *audit) retry(ctx context.Context, began time.Time, err error, again func() error) error {
	backoff := minRetryPause
	for ignored := 0; err != nil; err = again() {
		why := errcode.From(err)
		pause := max(why.RetryAfter, backoff)
		backoff = min(2*backoff, maxRetryPause)
		switch {
		case why.Kind == errcode.Unranged:
			ignored++
			if ignored >= rangeTries && (!a.begun || time.Since(began) > rangePatience) {
				return why
			}
		case !why.Passing() || time.Since(began)+pause > auditPatience:
			return why
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
	return nil
}

// Package fetch carries out leases. It copies runs of pieces from the origin into the store. If a file's pieces
// together do not match its digest, it audits the file: it compares each piece with the origin's to find the wrong one.
package fetch

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/jellydator/ttlcache/v3"
	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/chunk"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Origin reads ranges of files.
type Origin interface {
	Open(ctx context.Context, loc source.Location, token string, offset, length int64) (io.ReadCloser, error)
	// Probe reports whether the hub answers at all.
	Probe(ctx context.Context) bool
}

// Job is a lease with everything that is needed to carry it out.
type Job struct {
	wire.Lease
	Location source.Location
	Token    string
	File     *storage.File
	// Packed is where the files of a pack are, in the order of its table.
	Packed []source.Location
	// Salvage is given those that have come, if the pack has not.
	Salvage func(table pack.Table, contents [][]byte) error
	// Suspects, if there are any, are the only pieces that an audit reads again.
	Suspects []int
	// Layer, if set, has the piece hashes of a sealed copy. An audit then reads only the pieces that differ.
	Layer []manifest.Hash
	// Fetched is called for each piece that the job adds to the file.
	Fetched func(piece int)
	// Waiting, if set, is called when the pieces before the given one have come, and wait for the end of a whole file's response.
	Waiting func(before int)
	// Overtaken, if set, is given the hash of a piece of a small file that was read in vain, because it had come in another way.
	Overtaken func(piece int, hash manifest.Hash)
	// Audited is called when an audit has found that all the pieces before the given one match the origin's.
	Audited func(before int)
}

// Fetcher carries out a node's leases. It is safe for concurrent use.
type Fetcher struct {
	// Pace, if set before the first job, is told of bytes that have arrived, and may delay the next read.
	Pace func(ctx context.Context, bytes int)
	// PaceAudit is the same for the bytes of audits, which the coordinator does not count when it grants one.
	PaceAudit func(ctx context.Context, bytes int)
	// PackRequests, which may be replaced before the first job, bounds the requests for files of packs.
	PackRequests *semaphore.Weighted

	origin   Origin
	patience patience
	cutOff   atomic.Bool
	cuts     atomic.Int64 // that have ended
	// heard is the last byte from any origin.
	heard atomic.Pointer[arrival]
	// piecewise has the files whose servers have put off a question during a response.
	piecewise *ttlcache.Cache[source.Key, struct{}]
	// grudging has those whose servers have put off a check that could wait. They get no more of those.
	grudging *ttlcache.Cache[source.Key, struct{}]
}

// New returns a fetcher.
func New(origin Origin) *Fetcher {
	const remembered = 256
	few := ttlcache.WithCapacity[source.Key, struct{}](remembered)
	return &Fetcher{
		PackRequests: semaphore.NewWeighted(DefaultPackRequests), origin: origin, piecewise: ttlcache.New(few), grudging: ttlcache.New(few),
	}
}

// SetCutOff says whether the node's peers have fallen silent. If they have, the
// origin's silence is probably the network's, and its bytes may yet arrive.
func (f *Fetcher) SetCutOff(cutOff bool) {
	if !cutOff && f.cutOff.Load() {
		f.cuts.Add(1)
	}
	f.cutOff.Store(cutOff)
}

// errSilent says that the origin stalled. It is reported even if the lease was
// revoked first, since that is why the lease was late, unless its other responses went on.
var errSilent = errcode.New(errcode.Unavailable, "the origin has stopped sending")

// Run carries out a job until it is done, it fails or ctx ends.
func (f *Fetcher) Run(ctx context.Context, job Job) wire.Return {
	began := time.Now()
	ret := wire.Return{ID: job.ID}
	var err error
	switch {
	case job.Key.Kind == source.Pack:
		err = f.copyPack(ctx, job, &ret)
	case job.Audit:
		a := &audit{Fetcher: f, job: job}
		err = a.run(ctx)
		ret.Wasted = min(a.read.Load(), source.MaxSize)
	default:
		err = f.copyRun(ctx, job, &ret)
	}
	ret.Elapsed = time.Since(began)
	if ctx.Err() == nil || errors.Is(err, errSilent) {
		ret.Problem = errcode.From(err)
	}
	return ret
}

// maxHashedTwice is the largest file for which Job.Overtaken is called. Any larger one can afford to have those pieces read again.
const maxHashedTwice = 16 << 20

// maxUnchecked is how long pieces gather for one check of their version. A node that is held up for longer loses its leases.
const maxUnchecked = time.Second

// batchOf returns how many pieces of a lease share a check of their version. That costs a request, and a lease that fails loses those
// that are waiting for it.
func batchOf(job Job) int {
	if job.Location.Unranged { // What a break leaves saves the origin nothing.
		return job.Count
	}
	return min(job.Key.Layout().Pieces()/32, job.Count/4)
}

// copyRun copies a lease's pieces. If only a check of the file's version shows that they are right, they wait on the disk for one,
// since peers would keep what they had taken. If a server puts that off during a response that cannot be resumed, they wait for its end.
func (f *Fetcher) copyRun(ctx context.Context, job Job, ret *wire.Return) error {
	layout := job.Key.Layout()
	body := f.open(ctx, job, layout.Offset(job.First), job.Bytes())
	var kept int64
	defer func() {
		ret.Bytes, ret.Latency, ret.Wasted = body.received, body.latency, body.received-kept+body.close()
		ret.Crawled = body.crawled()
	}()
	var unchecked []*written
	var putOff bool
	defer func() {
		for _, w := range unchecked {
			w.Abort()
		}
	}()
	for piece, since := job.First, time.Now(); piece < job.First+job.Count; piece++ {
		w := &written{Writer: job.File.Write(piece, nil), piece: piece}
		if job.Overtaken != nil && layout.Size <= maxHashedTwice {
			w.hasher = manifest.NewPieceHasher(layout)
		}
		unchecked = append(unchecked, w)
		if err := w.fill(body, layout.Length(piece)); err != nil {
			return err
		}
		if body.unconfirmed() {
			if putOff && job.Waiting != nil {
				job.Waiting(piece + 1)
			}
			overdue := time.Since(since) >= maxUnchecked
			// Once slack is spent, the file may not afford to lose a whole lease.
			insist := (overdue || job.Spent > 0) && !job.Location.Unranged
			if putOff || !overdue && (len(unchecked) < batchOf(job) || !insist && f.grudging.Has(job.Key)) {
				continue
			}
			if err := body.confirm(insist); err != nil && !insist && errcode.From(err).Passing() {
				f.grudging.Set(job.Key, struct{}{}, time.Hour)
				putOff, since = job.Location.Unranged, time.Now()
				continue
			} else if err != nil {
				return err
			}
		}
		for _, w := range unchecked {
			if stored, err := w.keep(); err != nil {
				return err
			} else if stored {
				kept += layout.Length(w.piece)
				job.Fetched(w.piece)
			} else if w.hasher != nil {
				job.Overtaken(w.piece, w.hasher.Sum())
			}
		}
		unchecked, since = unchecked[:0], time.Now()
	}
	return nil
}

// copyPiece reads and keeps one piece, and reports whether it was still needed.
func copyPiece(to *storage.Writer, body io.Reader, length int64) (stored bool, _ error) {
	w := &written{Writer: to}
	defer w.Abort()
	if err := w.fill(body, length); err != nil {
		return false, err
	}
	return w.keep()
}

// written is a piece that is not held yet.
type written struct {
	*storage.Writer
	piece   int
	refused error
	hasher  *manifest.PieceHasher // nil unless the hash is needed even if the store refuses the piece
}

func (w *written) fill(body io.Reader, length int64) error {
	err := readChunks(body, length, func(data chunk.Buffer) {
		if w.refused == nil {
			w.refused = w.WriteChunk(data)
		}
		if w.hasher != nil {
			_, _ = w.hasher.Write(data.Bytes)
		}
	})
	return cmp.Or(err, w.fault())
}

// keep holds the piece, and reports whether it was still needed.
func (w *written) keep() (stored bool, _ error) {
	if w.refused == nil {
		_, w.refused = w.Commit()
	}
	return w.refused == nil, w.fault()
}

// fault returns the store's refusal of the piece, unless it has only come another way.
func (w *written) fault() error {
	switch {
	case w.refused == nil, errors.Is(w.refused, storage.ErrHeld), errors.Is(w.refused, storage.ErrSuperseded):
		return nil
	case errcode.Is(w.refused, errcode.NoSpace):
		return w.refused
	default:
		return errcode.New(errcode.Disk, "%v", w.refused)
	}
}

// readLength is the least that hashes at full speed. Each lease has a buffer of it, and a lone machine may have 150 leases.
const readLength = manifest.MinPieceLength

// readChunks passes the data on, readLength bytes at a time.
func readChunks(body io.Reader, length int64, use func(chunk.Buffer)) (err error) {
	for ; length > 0 && err == nil; length -= readLength {
		data := chunk.Get(int(min(length, readLength)))
		if _, err = io.ReadFull(body, data.Bytes); err == nil {
			use(data)
		}
		data.Release()
	}
	return err
}

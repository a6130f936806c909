package fetch

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/pack"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// A lease on a pack has as many bytes on their way as fill one slot of the link, and each request counts for at least minRequest.
	packInFlight, minRequest = manifest.MinPieceLength, manifest.MinPieceLength / 64
	// DefaultPackRequests is how many files of packs a fetcher asks for at once, unless it is told otherwise.
	DefaultPackRequests = 128
	// finishPatience is how long the requests under way may go on after their lease has ended. A tiny file cannot be sent twice.
	finishPatience = time.Second
)

// packRun is one lease on a pack. It makes the pack's bytes from the origin's files.
type packRun struct {
	*Fetcher
	job   Job
	table pack.Table
	// whole has the pack's bytes, and contents the parts of it that are files which have come and are right.
	whole    []byte
	contents [][]byte

	mu       sync.Mutex // guards the rest
	received int64
	latency  time.Duration
	err      error
}

// copyPack is copyRun for a pack. It stores no piece until it has all, so that a lease that fails leaves only whole files.
// Meanwhile it stashes each file, in case the process is killed. A stash that fails costs only that.
func (f *Fetcher) copyPack(ctx context.Context, job Job, ret *wire.Return) error {
	whole, release := storage.PackBuffer(job.Key.Size)
	defer release()
	r := &packRun{Fetcher: f, job: job, whole: whole[:job.Key.Size], contents: make([][]byte, len(job.Packed))}
	for _, file := range job.Packed {
		r.table = append(r.table, file.Key)
	}
	if r.table.Key() != job.Key || job.Audit {
		return errcode.New(errcode.Invalid, "this pack cannot be read from the origin")
	}
	head := r.table.Head()
	_ = job.File.Stash(head, 0)
	err := r.gather(ctx)
	if err == nil {
		err = r.store()
	}
	ret.Bytes, ret.Latency = job.Bytes(), r.latency
	if err != nil {
		ret.Bytes = min(r.received, job.Bytes()-1)
		ret.Wasted = r.received - r.salvage()
		_ = job.File.Stash(make([]byte, len(head)), 0) // The files are stored now, and must not come back once they are removed.
	}
	return err
}

// gather fetches the files that have bytes in the lease's pieces. It begins no more once one has failed, but it finishes
// those under way: the origin may have sent them already.
func (r *packRun) gather(ctx context.Context) error {
	requests, cut := context.WithCancel(context.WithoutCancel(ctx))
	defer cut()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(finishPatience, cut) })()
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	inFlight, first := semaphore.NewWeighted(packInFlight), r.job.Key.Layout().Offset(r.job.First)
	var running sync.WaitGroup
	var ended error
	for row, end := 0, r.table.Start(); row < len(r.table) && ended == nil; row++ {
		size, start := r.table[row].Size, end
		if end += size; end <= first || start >= first+r.job.Bytes() {
			continue
		}
		if ended = inFlight.Acquire(ctx, max(size, minRequest)); ended == nil {
			ended = r.PackRequests.Acquire(ctx, 1)
		}
		if ended == nil {
			running.Go(func() {
				defer inFlight.Release(max(size, minRequest))
				defer r.PackRequests.Release(1)
				if !r.read(requests, row, start) {
					stop()
				}
			})
		}
	}
	running.Wait()
	return cmp.Or(r.err, ended)
}

// read fetches the file that starts at an offset of the pack, and reports whether it is right.
func (r *packRun) read(ctx context.Context, row int, offset int64) bool {
	file := r.job.Packed[row]
	into := r.whole[offset:][:file.Key.Size]
	body := r.open(ctx, Job{Lease: wire.Lease{Key: file.Key, Count: 1}, Location: file, Token: r.job.Token}, 0, file.Key.Size)
	_, err := io.ReadFull(body, into)
	if body.close(); err == nil && !storage.IsContent(context.WithoutCancel(ctx), file.Key, into) {
		err = errcode.New(errcode.Corrupt, "the origin has sent a file that does not match its digest")
	} else if err == nil {
		_ = r.job.File.Stash(into, offset)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.received, r.latency = r.received+body.received, cmp.Or(r.latency, body.latency)
	if err == nil {
		r.contents[row] = into
	} else if r.err == nil {
		r.err = err
	}
	return err == nil
}

// store writes the lease's pieces.
func (r *packRun) store() error {
	head, layout := r.table.Head(), r.job.Key.Layout()
	copy(r.whole, head)
	copy(r.whole[len(r.whole)-len(head):], r.table.Tail())
	for piece := r.job.First; piece < r.job.First+r.job.Count; piece++ {
		stored, err := copyPiece(r.job.File.Write(piece, nil), bytes.NewReader(r.whole[layout.Offset(piece):]), layout.Length(piece))
		if err != nil {
			return err
		} else if stored {
			r.job.Fetched(piece)
		}
	}
	return nil
}

// salvage hands over the files that have come, and returns how many bytes that has saved.
func (r *packRun) salvage() int64 {
	var table pack.Table
	var contents [][]byte
	for row, content := range r.contents {
		if content != nil {
			table, contents = append(table, r.table[row]), append(contents, content)
		}
	}
	if len(table) == 0 || r.job.Salvage(table, contents) != nil {
		return 0
	}
	return table.Bytes()
}

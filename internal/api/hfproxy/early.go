package hfproxy

import (
	"cmp"
	"errors"
	"net/http"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node/files"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// Until a file is sealed, a piece rests on the word of whichever repository supplied it, and anyone can list a digest. So a piece is
// sent sooner only as a range would be: by the hashes of a machine that has sealed the file. The last byte waits for the seal here.
//
// A response that has begun cannot explain a failure, or send its client away for a restart. So that is done only for a file that is
// coming fast and in order. journal/sending-as-it-arrives.md has the gain.

const (
	// earlyRate, in bytes a second, is how fast that is, over at least earlyPieces.
	earlyRate   = 400e6
	earlyPieces = 32
	// earlyReserve is how many bytes are kept back. While no piece comes, each heartbeat sends one of them, so that the client does not time out.
	earlyReserve = 2048
	// earlyPause is the least wait for more pieces.
	earlyPause = 2 * time.Millisecond
)

// awaitFile returns once a loan is ready. It may send most of the response meanwhile.
func (t *transfer) awaitFile(loan *share[*files.File], deadline <-chan time.Time) error {
	if err := t.await(loan.ready, t.watchInflow(), deadline); err != nil || loan.isReady() {
		return err
	}
	remote, leave := t.borrow(files.FromHolders)
	defer leave(linger)
	if err := t.await(remote.ready, loan.isReady, deadline); err != nil || loan.isReady() {
		return err
	}
	if file := t.node.Arriving(t.entry.Key); remote.err == nil && file != nil {
		if err := t.keepTo(remote.value); err != nil {
			return err
		}
		t.digest = cmp.Or(t.digest, remote.value.Digest())
		if err := t.sendEarly(file, remote.value.Holders().Layer(), loan); err != nil {
			return err
		}
	}
	if t.begun {
		return t.awaitPart(loan.ready)
	}
	return t.await(loan.ready, nil, deadline)
}

// watchInflow returns a function that reports whether the file is coming fast and in order, or nil if it is too small for that.
func (t *transfer) watchInflow() func() bool {
	layout := t.entry.Key.Layout()
	if t.owesDigest() || layout.Pieces() < 4*earlyPieces {
		return nil
	}
	var before uint
	var since time.Time
	var rate float64
	return func() bool {
		file := t.node.Arriving(t.entry.Key)
		if file == nil {
			return false
		}
		held := file.Held()
		count := held.Count()
		if since.IsZero() || count >= before+earlyPieces {
			rate = float64(int64(count-before)*layout.PieceLength) / time.Since(since).Seconds()
			before, since = count, time.Now()
		}
		gap, _ := held.NextClear(0)
		return rate >= t.timing.earlyRate && gap >= max(earlyPieces, count/4)
	}
}

// sendEarly sends pieces as they come, until the loan is ready or a piece is not as expected.
func (t *transfer) sendEarly(file *storage.File, layer []manifest.Hash, loan *share[*files.File]) error {
	excerpt := file.ExcerptBy(layer)
	for moved := time.Now(); !loan.isReady() && t.r.Context().Err() == nil; {
		start, end := t.span.start+t.sent, t.span.end-1
		if gap, found := file.Held().NextClear(uint(start / excerpt.Layout.PieceLength)); found {
			end = min(end, excerpt.Layout.Offset(int(gap)))
		}
		switch idle := time.Since(moved); {
		case t.cut.Load():
			return errStopping
		case start < end-earlyReserve:
			end -= earlyReserve
		case !t.begun:
			return nil
		case start < end && idle > t.timing.heartbeat:
			end = start + 1
		default:
			time.Sleep(min(earlyPause+idle/2, pollPause))
			continue
		}
		n, err := copyAhead(t, start, end, excerpt.Copy)
		t.sent, moved = t.sent+n, time.Now()
		if _, bad := errors.AsType[*storage.BadPieceError](err); bad {
			return nil
		} else if err != nil {
			return err
		}
		_ = http.NewResponseController(t.w).Flush() // The next write fails too.
	}
	return nil
}

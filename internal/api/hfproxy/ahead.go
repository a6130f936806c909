package hfproxy

import (
	"io"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/chunk"
)

// spansAhead is how many checked spans may wait to be sent. With fewer, each side sleeps after every span.
const spansAhead = 8

// readersAhead bounds the responses that are read ahead, and so the memory that slow clients tie up.
var readersAhead = semaphore.NewWeighted(8)

// copyAhead is copyTo, but reads and checks the next bytes while it sends, since that takes as long.
func copyAhead(w io.Writer, start, end int64, copyTo func(w io.Writer, start, end int64) (int64, error)) (sent int64, err error) {
	if end-start <= chunk.MaxLength || !readersAhead.TryAcquire(1) {
		return copyTo(w, start, end)
	}
	defer readersAhead.Release(1)
	queue := spanQueue{make(chan chunk.Buffer, spansAhead), make(chan struct{})}
	var readErr error
	go func() {
		defer close(queue.spans)
		_, readErr = copyTo(queue, start, end)
	}()
	for span := range queue.spans {
		if err == nil {
			var n int
			if n, err = w.Write(span.Bytes); err != nil {
				close(queue.unwanted)
			}
			sent += int64(n)
		}
		span.Release()
	}
	if err != nil {
		return sent, err
	}
	return sent, readErr
}

type spanQueue struct {
	spans    chan chunk.Buffer
	unwanted chan struct{}
}

func (q spanQueue) Write(p []byte) (int, error) {
	select {
	case <-q.unwanted:
		return 0, io.ErrClosedPipe
	default:
	}
	span := chunk.Get(len(p))
	copy(span.Bytes, p)
	q.spans <- span
	return len(p), nil
}

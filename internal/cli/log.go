package cli

import (
	"io"
	"log/slog"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/cli/redact"
)

const (
	// maxUnwritten is how many bytes of the log may wait for a slow reader.
	maxUnwritten = 1 << 20
	// lastWords is how long a daemon that is about to exit waits for its output to be taken.
	lastWords = 2 * time.Second
)

// logQueue is a daemon's standard error. Writing a line to it never waits, whatever becomes of the reader. Lines that
// do not fit are dropped, and the log says how many.
type logQueue struct {
	out     io.Writer
	written chan struct{} // is closed when the queue is closed and empty

	mu        sync.Mutex // guards what follows, and is never held during I/O
	changed   sync.Cond
	unwritten []byte
	dropped   int
	closed    bool
	direct    *slog.Logger // writes to out in the log's format
}

func newLogQueue(out io.Writer) *logQueue {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // A reader that has gone must not end the daemon either.
	q := &logQueue{out: out, written: make(chan struct{}), direct: slog.New(slog.NewTextHandler(out, nil))}
	q.changed.L = &q.mu
	go q.drain()
	return q
}

// Write queues one line.
func (q *logQueue) Write(line []byte) (int, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(q.unwritten) < maxUnwritten {
		q.unwritten = append(q.unwritten, line...)
	} else {
		q.dropped++
	}
	q.changed.Signal()
	return len(line), nil
}

func (q *logQueue) drain() {
	defer close(q.written)
	for {
		q.mu.Lock()
		for len(q.unwritten) == 0 && !q.closed {
			q.changed.Wait()
		}
		lines, dropped, direct := q.unwritten, q.dropped, q.direct
		q.unwritten, q.dropped = nil, 0
		q.mu.Unlock()
		if len(lines) == 0 {
			return
		}
		_, _ = q.out.Write(lines) // There is nowhere to report a failure.
		if dropped > 0 {
			direct.Warn("dropped lines of this log, because it was not being read", "lines", dropped)
		}
	}
}

// close gives the reader a moment to take what is queued.
func (q *logQueue) close() {
	q.mu.Lock()
	q.closed = true
	q.changed.Signal()
	q.mu.Unlock()
	select {
	case <-q.written:
	case <-time.After(lastWords):
	}
}

// newLogger returns a logger that follows level, which it sets first.
func newLogger(settings config.Settings, level *slog.LevelVar, q *logQueue) (*slog.Logger, error) {
	first, err := settings.Level()
	if err != nil {
		return nil, err
	}
	level.Set(first)
	asJSON, err := settings.LogsJSON()
	if err != nil {
		return nil, err
	}
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: redact.Attr}
	if !asJSON {
		return slog.New(slog.NewTextHandler(q, options)), nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.direct = slog.New(slog.NewJSONHandler(q.out, nil))
	return slog.New(slog.NewJSONHandler(q, options)), nil
}

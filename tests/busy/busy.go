// Package busy tells a test whether the machine has held it up.
//
// A site rightly spends slack on whatever is a second late, and on a busy machine anything can be. A test that counts origin
// bytes exactly may therefore excuse some, but only on this evidence, which owes nothing to Kettle's own idea of lateness.
package busy

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
)

const (
	pause = 10 * time.Millisecond
	// limit lies above the delays of a machine that is merely in use, and below any at which a site has been seen to spend slack.
	// See journal/bugs/an-exact-count-on-a-busy-machine.md.
	limit = 100 * time.Millisecond
)

// Watch times small chores until its test ends: waking up, writing a file, and asking each daemon for its status.
type Watch struct {
	mu      sync.Mutex
	began   []time.Time // each chore's present round
	longest time.Duration
}

// Start watches this process, and the daemons that have the given data folders.
func Start(t *testing.T, daemons ...string) *Watch {
	path := filepath.Join(t.TempDir(), "chore")
	chores := []func(){func() { _, _ = os.WriteFile(path, []byte("x"), 0o600), os.Remove(path) }}
	ctx, stop := context.WithCancel(t.Context())
	for _, data := range daemons {
		chores = append(chores, func() { _, _ = local.Client{Data: data}.Status(ctx) })
	}
	w := &Watch{began: make([]time.Time, len(chores))}
	var running sync.WaitGroup
	for i, chore := range chores {
		w.began[i] = time.Now()
		running.Go(func() {
			for ; ctx.Err() == nil; w.lap(i) {
				time.Sleep(pause)
				chore()
			}
		})
	}
	t.Cleanup(func() {
		stop()
		running.Wait()
	})
	return w
}

func (w *Watch) lap(chore int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.longest, w.began[chore] = max(w.longest, time.Since(w.began[chore])-pause), time.Now()
}

// Longest returns the longest delay so far, also of a chore that has yet to end.
func (w *Watch) Longest() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	longest := w.longest
	for _, began := range w.began {
		longest = max(longest, time.Since(began)-pause)
	}
	return longest
}

// HeldUp reports whether the machine has been slow enough to make a lease late.
func (w *Watch) HeldUp() bool { return w.Longest() >= limit }

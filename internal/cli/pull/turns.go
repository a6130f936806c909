package pull

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// The pulls that share a folder take turns of two kinds. Any number may be changing files, or any number may be marking the folder,
// but never both. Each raises its flag before it looks for the other kind's, and those that change files give way.
// A turn covers no download and no copy.

// The flags of the two kinds, on the folder.
const (
	changing int64 = iota
	marking
)

// turns is one pull's side of that. It is safe for concurrent use.
type turns struct {
	path string
	// waiting is called if a turn is long in coming.
	waiting func()
	// gaveUp is set once a rival has stood still in its turn for claimPatience. The pull then waits for none.
	gaveUp atomic.Bool

	mu sync.Mutex
	// folder has the flag, and is open while there are users.
	folder *os.File
	users  int
}

// take calls do in a turn. A pull's own turns at any moment must be of one kind.
func (t *turns) take(ctx context.Context, kind int64, do func() error) error {
	if kind == marking { // Its flag stays up while it waits, so that a stream of changes cannot starve it.
		defer t.leave(t.enter(marking))
	}
	for pause, began := time.Millisecond, time.Now(); ; pause = min(2*pause, lockPause) {
		folder := t.enter(kind)
		if folder == nil || t.gaveUp.Load() || !vfs.OthersFlag(folder, changing+marking-kind) {
			defer t.leave(folder)
			return do()
		}
		t.leave(folder)
		if waited := time.Since(began); waited > claimPatience {
			t.gaveUp.Store(true)
		} else if waited > claimHeartbeat {
			t.waiting()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pause):
		}
	}
}

// enter raises a flag. It returns nil if the folder cannot be opened, which whatever is done in the turn will report.
func (t *turns) enter(kind int64) *os.File {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.users == 0 {
		folder, err := os.Open(t.path)
		if err != nil {
			return nil
		}
		t.folder = folder
		vfs.RaiseFlag(folder, kind)
	}
	t.users++
	return t.folder
}

func (t *turns) leave(folder *os.File) {
	if folder == nil {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.users--; t.users == 0 {
		_ = folder.Close()
	}
}

package hfproxy

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// A crash is a likely reason for a download to be cut, and may come before the ledger's next save. So each change is first
// appended to a tail, and synced. A save sets the tail aside, and removes it once it has saved what that had.
const (
	tailSuffix  = ".tail"
	asideSuffix = ".saving"
	// maxAppending bounds the goroutines that a hung disk can hold.
	maxAppending = 64
)

// appendToTail waits only briefly, so that a disk that hangs stops no download.
func (l *ledger) appendToTail(changes map[manifest.Hash]sent) {
	done, patience := make(chan struct{}), time.After(savePause)
	select {
	case l.appending <- struct{}{}:
	case <-patience:
		return
	}
	go func() {
		defer func() { <-l.appending; close(done) }()
		line, _ := json.Marshal(changes) // It is plain data.
		_ = os.MkdirAll(filepath.Dir(l.path), 0o700)
		if tail, err := os.OpenFile(l.path+tailSuffix, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
			_, _ = fmt.Fprintf(tail, "\n%s\n", line) // The last line may be torn. If this one fails, the next save has it too.
			_, _, _ = l.syncTail(tail), tail.Close(), vfs.OS{}.SyncDir(filepath.Dir(l.path))
		}
	}()
	select {
	case <-done:
	case <-patience:
	}
}

// readTails adds to saved the changes of later date.
func (l *ledger) readTails(saved map[manifest.Hash]sent) {
	for _, suffix := range []string{asideSuffix, tailSuffix} {
		text, _ := os.ReadFile(l.path + suffix) // There is usually none.
		for line := range bytes.Lines(text) {
			var changes map[manifest.Hash]sent
			_ = json.Unmarshal(line, &changes) // A torn line has nothing to give.
			for name, s := range changes {
				if s.At.After(saved[name].At) {
					saved[name] = s
				}
			}
		}
	}
}

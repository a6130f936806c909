package hfproxy

import (
	"bytes"
	"encoding/json"
	"os"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// A kill is a likely reason for a download to be cut, and may come before the ledger's next save. So each change is first
// appended to a tail, with no sync. A save sets the tail aside, and removes it once it has saved what that had.
const (
	tailSuffix  = ".tail"
	asideSuffix = ".saving"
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
		if tail, err := os.OpenFile(l.path+tailSuffix, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600); err == nil {
			_, _ = tail.Write(append(line, '\n')) // The next save has it too.
			_ = tail.Close()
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

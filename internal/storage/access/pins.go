package access

import (
	"fmt"

	"github.com/kettle-swarm/kettle/internal/storage/record"
)

// NotePin durably records that some node has pinned a release of a name, given as a hash.
func (l *Ledger) NotePin(name Owner) error {
	if l.HeardOfPin(name) {
		return nil
	}
	return l.change(func() {
		l.pinned[name] = true
		l.unwritten = appendPinned(l.unwritten, name)
	})
}

// HeardOfPin reports whether NotePin has ever been called for a name.
func (l *Ledger) HeardOfPin(name Owner) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.pinned[name]
}

func appendPinned(text []byte, name Owner) []byte {
	return record.AppendLine(text, fmt.Sprintf("%s %x", pinnedLine, name))
}

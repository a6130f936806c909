// Package access keeps on disk what a node has learnt about access: which stored files are private, and to whom they
// belong (owners.go); the origin's last word on each caller (grants.go); and which names have been pinned (pins.go).
//
// It fails closed. The facts are in a log, with a checksum on each line, and a folder of marks vouches for that log
// (marks.go). A stored file is public only if its mark says so and the log names no owner. A log that is damaged, out of
// date or missing keeps its refusals and loses its grants.
package access

import (
	"errors"
	"fmt"
	"sync"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// ErrExposed says that a private file still has a mark that says less, so a restart could make it public.
var ErrExposed = errcode.New(errcode.Disk, "cannot record that a file is private; check the disk of the data folder")

// compactAfter is how many bytes are appended to the log before it is rewritten.
const compactAfter = 1 << 20

// Ledger is safe for concurrent use. A change takes effect in memory even if it cannot be written, and the next
// change tries the write again.
type Ledger struct {
	Commits Commits
	Vigil   Vigil

	marks   marks
	stored  func(source.Key) bool
	packsOf func(source.Key) []source.Key

	// writing serialises changes. It is taken before mu and, unlike mu, is held across fsync.
	writing   sync.Mutex
	log       *record.Log
	unwritten []byte
	appended  int // since the file was last rewritten
	// serial counts the writes of new refusals, and serialMark is the name of its mark. Advance is set if one is due.
	serial     uint64
	serialMark string
	advance    bool
	// stale has the marks that have yet to be renamed, and unsynced is set if some have been.
	stale    map[source.Key]string
	unsynced bool
	lastTiny string // the mark that was last made for a tiny file
	// unlogged has the files of which the log says too little, and whether each has a durable mark; see markUnlogged.
	unlogged map[source.Key]bool

	mu sync.RWMutex
	// The slices in these maps are never changed in place.
	owners    map[source.Key][]Owner
	belongs   map[source.Key][]Owner
	standings map[Subject]standing
	traces    traces
	pinned    map[Owner]bool
	hub       Owner // that gave the grants
	doubted   bool
}

func (l *Ledger) encode() (text []byte) {
	if l.doubted {
		text = record.AppendLine(text, doubtLine)
	}
	text = record.AppendLine(text, fmt.Sprintf("%s %x", hubLine, l.hub))
	for key, owners := range l.owners {
		text = appendOwners(text, privateLine, key, owners...)
		text = appendOwners(text, belongsLine, key, l.belongs[key]...)
	}
	text = l.traces.appendLines(text)
	for _, everyName := range []bool{true, false} { // An invalid credential's line ends the grants that come before it.
		for subject, s := range l.standings {
			if everyName == (subject.Name == Owner{}) {
				text = appendStanding(text, subject, s)
			}
		}
	}
	for name := range l.pinned {
		text = appendPinned(text, name)
	}
	return record.AppendLine(text, serialName(l.serial))
}

// MarkNew gives a file its mark, before any of it is stored. If that fails, the file is private after a restart.
func (l *Ledger) MarkNew(key source.Key) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if key.Size == 0 {
		return
	}
	if name := markName(key, l.owners[key]); key.Tiny() {
		l.createTiny(name)
	} else if l.marks.create(name) == nil {
		_ = l.marks.sync()
	}
}

// Unmark frees the inode of a file's mark, once the file has gone. Its owners stay, since a pull may be about to fetch it again.
func (l *Ledger) Unmark(key source.Key) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if _, needed := l.unlogged[key]; !needed {
		_ = l.marks.remove(markName(key, l.owners[key])) // The next start tries again.
	}
}

// change applies a change in memory, and then writes whatever has not been written yet.
func (l *Ledger) change(apply func()) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	apply()
	l.mu.Unlock()
	return l.flush()
}

// flush changes the marks before the log, so that they show it if the log's write is lost.
func (l *Ledger) flush() error {
	if l.advance {
		l.advanceSerial()
	}
	return errors.Join(l.renameMarks(), l.markUnlogged(l.writeLog()))
}

func (l *Ledger) advanceSerial() {
	l.serial++
	l.unwritten = record.AppendLine(l.unwritten, serialName(l.serial))
	name := serialName(l.serial)
	if l.serialMark != "" {
		if _, err := l.marks.replace(l.serialMark, name); err != nil {
			return
		}
	}
	l.serialMark, l.advance = name, l.marks.create(name) != nil
	l.unsynced = l.unsynced || !l.advance
}

func (l *Ledger) renameMarks() error {
	for key, old := range l.stale {
		found, err := l.marks.replace(old, markName(key, l.owners[key]))
		if err == nil && !found {
			found, err = l.unshareMark(key)
		}
		if err != nil {
			return fmt.Errorf("%w: %w", ErrExposed, vfs.Problem(err))
		}
		l.unsynced = l.unsynced || found
		delete(l.stale, key)
	}
	if l.unsynced {
		if err := l.marks.sync(); err != nil {
			return fmt.Errorf("%w: %w", ErrExposed, vfs.Problem(err))
		}
		l.unsynced = false
	}
	return nil
}

func (l *Ledger) writeLog() error {
	if len(l.unwritten) == 0 {
		return nil
	}
	if l.appended > compactAfter && l.rewrite() == nil {
		return nil
	}
	if err := l.log.Append(l.unwritten); errors.Is(err, record.ErrShrunk) {
		return l.rewrite()
	} else if err != nil {
		return err
	}
	l.appended += len(l.unwritten)
	l.unwritten = nil
	return nil
}

// rewrite replaces the file with what is in memory. l.writing is held, so that does not change.
func (l *Ledger) rewrite() error {
	if _, err := l.log.Replace(l.encode()); err != nil {
		return err
	}
	l.unwritten = nil
	l.appended = 0
	return nil
}

// Package access keeps on disk what a node has learnt about access: which stored files are private, whether the hub
// last allowed or refused each caller, and which files it has served to each (served.go).
//
// It fails closed. The facts are in a log, with a checksum on each line, and a folder of marks vouches for that log
// (marks.go). A stored file is public only if its mark says so and the log names no owner. A log that is damaged, out of
// date or missing keeps its refusals and loses its permissions.
package access

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Owner is a hash that identifies a repository or a URL without showing its name.
type Owner = [16]byte

// OwnerOf returns the Owner for a repository's name or a URL.
func OwnerOf(name string) Owner {
	sum := sha256.Sum256([]byte(name))
	return Owner(sum[:])
}

// Added is the owner of the files that were given to `kettle add --private`. No repository or URL has this name.
var Added = OwnerOf("(added)")

// Unknown is the owner of a file whose mark has been lost. No repository or URL has this name either.
var Unknown = OwnerOf("(unknown)")

// ErrExposed says that a private file still has a mark that says less, so a restart could make it public.
var ErrExposed = errcode.New(errcode.Disk, "cannot record that a file is private; check the disk of the data folder")

// pruneAfter is how many files are marked before the marks of those that have gone are removed.
const pruneAfter = 1 << 12

// maxOwners is enough to answer the only question that is asked: whether anyone but a given owner keeps a file private.
const maxOwners = 2

// compactAfter is how many bytes are appended to the log before it is rewritten.
const compactAfter = 1 << 20

// Caller is the holder of one token, asking about one repository. The zero credential is an anonymous caller,
// and the zero repository is every one.
type Caller struct {
	Repo       Owner
	Credential [16]byte
}

// Ledger is safe for concurrent use. A change takes effect in memory even if it cannot be written, and the next
// change tries the write again.
type Ledger struct {
	path   string
	marks  marks
	stored func(source.Key) bool

	// writing serialises changes. It is taken before mu and, unlike mu, is held across fsync.
	writing   sync.Mutex
	unwritten []byte
	appended  int // since the file was last rewritten
	// serial counts the writes of new refusals, and serialMark is the name of its mark. Advance is set if one is due.
	serial     uint64
	serialMark string
	advance    bool
	// stale has the marks that have yet to be renamed, and unsynced is set if some have been.
	stale    map[source.Key]string
	unsynced bool
	// created counts the new marks, and latest has the files of the last few, which may not be stored yet.
	created int
	latest  [64]source.Key

	mu       sync.RWMutex
	owners   map[source.Key][]Owner // The slices are never changed in place.
	verdicts map[Caller]verdict
	served   served
	doubted  bool
}

func (l *Ledger) encode() (text []byte) {
	if l.doubted {
		text = appendLine(text, doubtLine)
	}
	for key, owners := range l.owners {
		for _, owner := range owners {
			text = appendPrivate(text, key, owner)
		}
	}
	for caller, v := range l.verdicts {
		text = appendVerdict(text, caller, v)
	}
	return appendLine(l.served.encode(text), serialName(l.serial))
}

func appendPrivate(text []byte, key source.Key, owner Owner) []byte {
	return appendLine(text, fmt.Sprintf("private %x %s", owner, key))
}

// addOwners adds owners to a file, and has them written to the log.
func (l *Ledger) addOwners(key source.Key, owners []Owner) (added bool) {
	for _, owner := range owners {
		if key.Size > 0 && l.addOwner(key, owner) {
			l.unwritten = appendPrivate(l.unwritten, key, owner)
			added = true
		}
	}
	return added
}

func (l *Ledger) addOwner(key source.Key, owner Owner) (added bool) {
	known := l.owners[key]
	if len(known) == maxOwners || slices.Contains(known, owner) {
		return false
	}
	l.owners[key] = append(slices.Clone(known), owner)
	return true
}

// Owners returns up to two owners that are known to keep a file private. It never waits for the disk.
func (l *Ledger) Owners(key source.Key) []Owner {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.owners[key]
}

// PrivateElsewhere reports whether anyone but the given owner is known to keep a file private.
func (l *Ledger) PrivateElsewhere(key source.Key, owner Owner) bool {
	return slices.ContainsFunc(l.Owners(key), func(other Owner) bool { return other != owner })
}

// MarkNew gives a file its mark, before any of it is stored. If that fails, the file is private after a restart.
func (l *Ledger) MarkNew(key source.Key) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.created++; l.created%pruneAfter == 0 {
		names, _ := l.marks.list()
		for _, name := range names {
			if key, _, ok := parseMark(name); ok && !l.stored(key) && !slices.Contains(l.latest[:], key) {
				_ = l.marks.remove(name)
			}
		}
	}
	if key.Size > 0 {
		l.latest[l.created%len(l.latest)] = key
		_ = l.marks.create(markName(key, l.Owners(key)))
	}
}

// MarkPrivate durably records that each of the owners keeps each of the files private. After any error but ErrExposed
// the files stay private all the same, although a restart may forget for whom.
func (l *Ledger) MarkPrivate(keys []source.Key, owners ...Owner) error {
	return l.change(func() {
		for _, key := range keys {
			before := l.owners[key]
			if _, known := l.stale[key]; l.addOwners(key, owners) && !known {
				l.stale[key] = markName(key, before)
			}
		}
	})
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
	return errors.Join(l.renameMarks(), l.writeLog())
}

func (l *Ledger) advanceSerial() {
	l.serial++
	l.unwritten = appendLine(l.unwritten, serialName(l.serial))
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
	f, err := os.OpenFile(l.path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return vfs.Problem(err)
	}
	_, err = f.Write(l.unwritten)
	if err := errors.Join(err, f.Sync(), f.Close(), vfs.OS{}.SyncDir(filepath.Dir(l.path))); err != nil {
		return vfs.Problem(err)
	}
	l.appended += len(l.unwritten)
	l.unwritten = nil
	return nil
}

// rewrite replaces the file with what is in memory. l.writing is held, so that does not change.
func (l *Ledger) rewrite() error {
	if err := vfs.Replace(l.path, l.path+".new", l.encode()); err != nil {
		return err
	}
	l.unwritten = nil
	l.appended = 0
	return nil
}

// Package access keeps on disk what a node has learnt about access: which stored files are private, and whether the hub
// last allowed or refused each caller.
//
// The file is a log with one fact on each line. It is compacted when it is opened and when it has grown, and a line that
// cannot be read is skipped.
package access

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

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

// maxOwners is enough to answer the only question that is asked: whether anyone but a given owner keeps a file private.
const maxOwners = 2

// compactAfter is how many bytes are appended to the log before it is rewritten.
const compactAfter = 1 << 20

// Caller is the holder of one token, asking about one repository. The zero credential is an anonymous caller.
type Caller struct {
	Repo       Owner
	Credential [16]byte
}

// Ledger is safe for concurrent use. A change takes effect in memory even if it cannot be written, and the next
// change tries the write again.
type Ledger struct {
	path string

	// writing serialises changes. It is taken before mu and, unlike mu, is held across fsync.
	writing   sync.Mutex
	unwritten []byte
	appended  int // since the file was last rewritten

	mu       sync.RWMutex
	owners   map[source.Key][]Owner // The slices are never changed in place.
	verdicts map[Caller]verdict
}

// Open reads the ledger of a data folder, and forgets the files that are no longer stored. IsNew is set if the folder
// had no ledger.
func Open(data string, stored func(source.Key) bool) (l *Ledger, isNew bool, err error) {
	l = &Ledger{path: filepath.Join(data, "access"), owners: map[source.Key][]Owner{}, verdicts: map[Caller]verdict{}}
	text, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, true, nil
	} else if err != nil {
		return nil, false, vfs.Problem(err)
	}
	for line := range strings.Lines(string(text)) {
		l.replay(strings.Fields(line))
	}
	maps.DeleteFunc(l.owners, func(key source.Key, _ []Owner) bool { return !stored(key) })
	if compact := l.encode(); len(compact) < len(text)/2 {
		_ = vfs.Replace(l.path, l.path+".new", compact) // If the disk is full, the longer file says the same.
	}
	return l, false, nil
}

func (l *Ledger) replay(fields []string) {
	if len(fields) < 3 {
		return
	}
	owner, ok := parseHex(fields[1])
	if !ok {
		return
	}
	if key, err := source.ParseKey(fields[2]); err == nil && fields[0] == "private" {
		l.addOwner(key, owner)
	}
	if credential, ok := parseHex(fields[2]); ok {
		if v, ok := parseVerdict(fields[0], fields[3:]); ok {
			l.setVerdict(Caller{owner, credential}, v)
		}
	}
}

func parseHex(text string) (value [16]byte, ok bool) {
	decoded, err := hex.DecodeString(text)
	copy(value[:], decoded)
	return value, err == nil && len(decoded) == len(value)
}

func (l *Ledger) encode() (text []byte) {
	for key, owners := range l.owners {
		for _, owner := range owners {
			text = appendPrivate(text, key, owner)
		}
	}
	for caller, v := range l.verdicts {
		text = appendVerdict(text, caller, v)
	}
	return text
}

// Lines begin with their separator, so that one that was cut short cannot spoil the next.
func appendPrivate(text []byte, key source.Key, owner Owner) []byte {
	return fmt.Appendf(text, "\nprivate %x %s", owner, key)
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

// MarkPrivate durably records that each of the owners keeps each of the files private.
func (l *Ledger) MarkPrivate(keys []source.Key, owners ...Owner) error {
	return l.change(func() {
		for _, key := range keys {
			for _, owner := range owners {
				if key.Size > 0 && l.addOwner(key, owner) {
					l.unwritten = appendPrivate(l.unwritten, key, owner)
				}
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

// Create writes a new ledger in one step, with the private files of a data folder that had none.
func (l *Ledger) Create(private map[Owner][]source.Key) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	l.mu.Lock()
	defer l.mu.Unlock()
	for owner, keys := range private {
		for _, key := range keys {
			l.addOwner(key, owner)
		}
	}
	text := l.encode()
	err := vfs.Replace(l.path, l.path+".new", text)
	if err != nil {
		l.unwritten = text
	}
	return vfs.Problem(err)
}

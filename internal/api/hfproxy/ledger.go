package hfproxy

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/jellydator/ttlcache/v3"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

const (
	// sentMemory is how long a client may keep a part and still be protected.
	sentMemory = 7 * 24 * time.Hour
	// A version in steady use is saved again once in each sentRenewal. Saves are at least savePause apart.
	sentRenewal = time.Hour
	savePause   = time.Second
	// maxSent bounds the ledger, to which any user can add. The names that were used longest ago go first.
	maxSent = 1 << 15
)

// sending is a response that is about to give part of a file by the name of a branch.
type sending struct {
	// Name stands for the repository, the branch and the path, and Version for the content.
	Name, Version manifest.Hash
	// Alias, if set, is another name for the same, which only one caller has. What was last sent under either counts.
	Alias manifest.Hash `json:",omitzero"`
	// Common, if set, counts if nothing was sent under those. It needs no secret, and comes from [commonName].
	Common manifest.Hash `json:",omitzero"`
	// Former is only read, after those. It is the name that the file had before its repository turned private, or public.
	Former manifest.Hash `json:",omitzero"`
	// hearsay is set if nobody has checked the caller's access. It may then neither read nor replace what Common has.
	hearsay bool
	// earlier counts if nothing was sent under any of the names.
	earlier sent
	// Named is when the branch had this version. It is long ago for a job that still holds an old commit.
	Named time.Time
	// Begins is set if the client starts from nothing, and Exempt if it may not be refused.
	Begins, Exempt bool
	// Resumes is set if the client asks for all the rest of the file, from past its start.
	Resumes bool `json:",omitzero"`
	// caller is the bit that stands for whoever asks.
	caller callers
	// Listed is set if Begins rests on a listing of the version, and is that listing's Named.
	Listed time.Time `json:",omitzero"`
}

// callers is a set of users and machines. Several may share one bit, and then count as one.
type callers uint64

// commonName marks a name, so that it cannot be passed off as a Name or an Alias.
func commonName(name manifest.Hash) manifest.Hash {
	copy(name[:], "common")
	return name
}

// sent is the version that was last sent by a name.
type sent struct {
	Version manifest.Hash `json:"version"`
	Named   time.Time     `json:"named"`
	At      time.Time     `json:"at"`
	// Changed is when this version took the place of another that had been sent, or zero. It is never after At.
	Changed time.Time `json:"changed,omitzero"`
	// Readers have been sent this version. Behind were sent an earlier one, and have not begun this one.
	Readers callers `json:"readers,omitzero"`
	Behind  callers `json:"behind,omitzero"`
}

func (s sent) recent() bool { return time.Since(s.At) < sentMemory+sentRenewal }

// ledger remembers what a machine has sent by the names of branches. It decides from memory and saves in the background,
// so a disk that is full or slow stops no download. It is safe for concurrent use.
type ledger struct {
	path    string
	unsaved chan struct{}
	// appending has an element for each write to the tail that is under way.
	appending chan struct{}
	syncTail  func(*os.File) error
	// close saves what is left.
	close func()

	mu   sync.Mutex // makes deciding and recording one step
	last *ttlcache.Cache[manifest.Hash, sent]
}

func openLedger(path string) *ledger {
	l := &ledger{path: path, unsaved: make(chan struct{}, 1), last: ttlcache.New(ttlcache.WithCapacity[manifest.Hash, sent](maxSent))}
	l.appending, l.syncTail = make(chan struct{}, maxAppending), (*os.File).Sync
	l.load()
	ctx, stop := context.WithCancel(context.Background())
	var saver sync.WaitGroup
	saver.Go(func() { l.keepSaved(ctx) })
	l.close = func() {
		stop()
		saver.Wait()
	}
	return l
}

// admit applies the rule that resumes.go states, and records what it lets through.
func (l *ledger) admit(_ context.Context, s sending) bool {
	changes := map[manifest.Hash]sent{}
	admitted := l.decide(s, changes)
	if len(changes) > 0 {
		l.appendToTail(changes)
		l.markUnsaved()
	}
	return admitted
}

// decide is admit in memory. It adds to changes whatever must be saved.
func (l *ledger) decide(s sending, changes map[manifest.Hash]sent) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if s.hearsay && l.last.Has(s.Common) {
		s.Common = manifest.Hash{}
	}
	last := l.lastSent(s.Name)
	if other := l.lastSent(s.Alias); !s.Alias.IsZero() && other.At.After(last.At) {
		last = other
	}
	for _, name := range []manifest.Hash{s.Common, s.Former} {
		if !last.recent() && !name.IsZero() && (!s.hearsay || name != commonName(name)) {
			last = l.lastSent(name)
		}
	}
	if !last.recent() {
		last = s.earlier
	}
	changed := last.Changed
	if last.Version != s.Version && last.recent() {
		changed = time.Now()
	}
	if s.Resumes && !s.Exempt && time.Since(changed) < sentMemory {
		return false
	}
	olderWasSent := last.Version != s.Version && !last.Named.After(s.Named) && last.recent()
	if olderWasSent && (!s.Begins || !s.Listed.IsZero() && s.Listed.Before(last.Named)) {
		return s.Exempt
	}
	if last.Behind&s.caller != 0 && !s.Begins && time.Since(changed) < sentMemory {
		return s.Exempt
	}
	l.record(s.Name, s, changed, changes)
	for _, name := range []manifest.Hash{s.Alias, s.Common} {
		if !name.IsZero() {
			l.record(name, s, changed, changes)
		}
	}
	return true
}

func (l *ledger) lastSent(name manifest.Hash) sent {
	if item := l.last.Get(name); item != nil {
		return item.Value()
	}
	return sent{}
}

func (l *ledger) record(name manifest.Hash, s sending, changed time.Time, changes map[manifest.Hash]sent) {
	last, now := l.lastSent(name), time.Now()
	if last.Version == s.Version && last.Named.After(s.Named) {
		s.Named = last.Named
	}
	if last.Version != s.Version && last.recent() { // Under this name, another caller may have been sent another version.
		changed = now
	} else if last.Changed.After(changed) {
		changed = last.Changed
	}
	next := sent{s.Version, s.Named, now, changed, last.Readers | s.caller, last.Behind &^ s.caller}
	if last.Version != s.Version {
		next.Readers, next.Behind = s.caller, (last.Behind|last.Readers)&^s.caller
	}
	if time.Since(changed) >= sentMemory {
		next.Behind = 0
	}
	l.last.Set(name, next, ttlcache.NoTTL)
	if last.Version != s.Version || !changed.Equal(last.Changed) || last.At.Before(now.Truncate(sentRenewal)) ||
		next.Readers != last.Readers || next.Behind != last.Behind {
		changes[name] = l.lastSent(name)
	}
}

// keepSaved saves each change, and tries again for as long as that fails.
func (l *ledger) keepSaved(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case <-l.unsaved:
			if !l.save() {
				l.markUnsaved()
			}
			select {
			case <-time.After(savePause):
			case <-ctx.Done():
			}
		case <-ctx.Done():
		}
	}
	if len(l.unsaved) > 0 {
		l.save()
	}
}

func (l *ledger) markUnsaved() {
	select {
	case l.unsaved <- struct{}{}:
	default:
	}
}

// load takes in what the file has of later date, since a user's jobs share one. It reports false if the file could not be
// read. A damaged one has nothing to give.
func (l *ledger) load() bool {
	saved, err := record.At[map[manifest.Hash]sent](vfs.OS{}, l.path).Load()
	if saved == nil {
		saved = map[manifest.Hash]sent{}
	}
	l.readTails(saved)
	l.mu.Lock()
	defer l.mu.Unlock()
	known := l.last.Items()
	for name, s := range saved {
		if item := known[name]; item == nil && l.last.Len() < maxSent || item != nil && s.At.After(item.Value().At) {
			l.last.Set(name, s, ttlcache.NoTTL)
		}
	}
	return err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, record.ErrDamaged)
}

func (l *ledger) save() bool {
	if _, err := os.Stat(l.path + asideSuffix); err != nil { // That of a save which failed has the only copy of its changes.
		_ = os.Rename(l.path+tailSuffix, l.path+asideSuffix) // There may be none.
	}
	if !l.load() {
		return false
	}
	recent := map[manifest.Hash]sent{}
	for name, item := range l.last.Items() {
		if s := item.Value(); s.recent() {
			recent[name] = s
		}
	}
	if os.MkdirAll(filepath.Dir(l.path), 0o700) != nil || record.At[map[manifest.Hash]sent](vfs.OS{}, l.path).Save(recent) != nil {
		return false
	}
	_ = os.Remove(l.path + asideSuffix) // The next save tries again.
	return true
}

// Package hold keeps read-only folders of releases inside the node's data folder, so that jobs can use the node's
// own copy of each file.
//
// A hold is one user's folder for one choice of files. The files are hard links into the store, and are not evicted
// while the hold lasts. It lasts while any of these is true:
//
//   - its time has not run out;
//   - one of its jobs has its lock, or may have left a process behind;
//   - it is mounted as a volume, by a driver that will say when it is not.
//
// None of them needs a running node, so holds outlive restarts.
package hold

import (
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/transport/descriptors"
)

// Folder is the folder in the data folder that has a subfolder for each hold.
const Folder = "holds"

// recordName is a file beside the folder of the release, as are the jobs' locks. No repository's name starts with a dot.
const recordName = ".record"

// remnantPrefix starts the name of what could not be removed of a hold, such as a folder that root has made in it.
const remnantPrefix = ".ended-"

// expiryPause is how often the folders of holds that have ended are looked for.
const expiryPause = 2 * time.Second

type hold struct {
	record
	dir string
	// unread is set while the record cannot be read, saved while the disk is known to have one for good, and stale while
	// that one should be written again.
	unread, saved, stale bool
	// unseen is what the last survey of its jobs said, so that the log says that once.
	unseen bool
	// spentLocks are the lock files of jobs that are no longer counted.
	spentLocks []string
	// drafts counts the callers who are filling the folder, and menders those who are checking or repairing it.
	drafts, menders int
	filling         *filling
}

// Set is all the holds of a node. It is safe for concurrent use.
type Set struct {
	dir   string
	store *storage.Store
	log   *slog.Logger
	added chan struct{}
	// makeRoom returns once a copy of some size fits on the disk, or fails.
	makeRoom func(ctx context.Context, size int64) error
	// These bound the copies under way, and the reads that check them.
	copying *semaphore.Weighted
	readers *storage.Readers
	drafter *storage.Drafter

	changing sync.Mutex // guards holds, their records and their drafts; held during I/O
	holds    map[string]*hold
	scanned  bool

	mu   sync.Mutex         // guards the next two; never held during I/O
	keys map[source.Key]int // counts the holds of each
	// doubts has the files of which a held copy may be bad, each with its last record. Doubted wakes Guard.
	doubts  map[source.Key]*storage.Record
	doubted chan struct{}

	stuckOperators, stuckUsers, lost atomic.Int64
}

// Open reads the holds in a data folder.
func Open(data string, store *storage.Store, makeRoom func(context.Context, int64) error, log *slog.Logger) *Set {
	s := &Set{
		dir: filepath.Join(data, Folder), store: store, makeRoom: makeRoom, log: log,
		copying: semaphore.NewWeighted(maxCopying), readers: storage.NewReaders(), drafter: storage.NewDrafter(descriptors.PassedFiles()),
		added: make(chan struct{}, 1), holds: map[string]*hold{}, keys: map[source.Key]int{},
		doubts: map[source.Key]*storage.Record{}, doubted: make(chan struct{}, 1),
	}
	_ = s.scan() // List tries again.
	return s
}

// scan finds the holds on the disk, unless that has been done.
func (s *Set) scan() error {
	if s.scanned {
		return nil
	}
	entries, err := os.ReadDir(s.dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return vfs.Problem(err)
	}
	s.scanned = true
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), remnantPrefix) {
			_ = os.RemoveAll(filepath.Join(s.dir, e.Name())) // The disk may work again.
		} else if e.IsDir() {
			_ = s.load(s.add(e.Name(), record{})) // List tries again.
		}
	}
	return nil
}

// Has reports whether a file is held. It does no I/O.
func (s *Set) Has(key source.Key) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.keys[key] > 0
}

// HasCommit reports whether any of a commit's files are held. A folder that is only being filled does not count.
func (s *Set) HasCommit(repo, commit string) bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	for _, h := range s.holds {
		if (h.saved || len(h.Jobs) > 0) && strings.EqualFold(h.Release.Name, repo) && h.Release.Version == commit {
			return true
		}
	}
	return false
}

// List removes the holds that have ended, and describes the rest.
func (s *Set) List() (holds []inventory.Held) {
	s.changing.Lock()
	defer s.changing.Unlock()
	_ = s.scan() // The next call tries again.
	var lost int64
	defer func() { s.lost.Store(lost) }()
	for _, id := range slices.Sorted(maps.Keys(s.holds)) {
		h := s.holds[id]
		if h.unread {
			_ = s.load(h) // likewise
		}
		if h.isLost() && h.isDeleted() {
			h.term = term{}
		} else if h.isLost() {
			lost++
		}
		running, unseen := h.surveyJobs()
		if unseen && !h.unseen {
			s.log.Warn("cannot tell whether a job has left processes behind; keeping its folder until `kettle unhold`", "folder", h.dir)
		}
		h.unseen = unseen
		state := inventory.Hold{UID: h.UID, Running: running || h.drafts > 0, Unseen: unseen, Volumes: len(h.Volumes)}
		if term, changed := h.remeasured(); changed {
			h.term, h.stale = term, true
		}
		if h.left() > 0 {
			state.Until = h.Until
		}
		inDoubt := h.unread || h.VolumesLost && h.forVolumes()
		if !state.Running && !state.Unseen && state.Volumes == 0 && state.Until.IsZero() && !inDoubt {
			if h.menders == 0 {
				s.remove(id)
			}
			continue
		}
		holds = append(holds, inventory.Held{Hold: state, ID: id, Release: h.Release})
		if h.stale = h.stale || h.saved && h.hasLostRecord(); h.stale {
			_ = h.save(h.record) // likewise
		}
		if !h.stale {
			h.removeSpentLocks()
		}
	}
	return holds
}

// Expire removes the folders of holds as they end, until ctx does.
func (s *Set) Expire(ctx context.Context) {
	for ctx.Err() == nil {
		var next <-chan time.Time
		if s.List(); s.any() {
			next = time.After(expiryPause)
		}
		select {
		case <-ctx.Done():
		case <-s.added:
		case <-next:
		}
	}
}

func (s *Set) any() bool {
	s.changing.Lock()
	defer s.changing.Unlock()
	return len(s.holds) > 0
}

// EndTime makes a hold's time run out now. It also ends the jobs that have lost their guards. Volumes, and jobs that have their
// locks, still keep it.
func (s *Set) EndTime(id string) error {
	s.changing.Lock()
	defer s.changing.Unlock()
	h := s.holds[id]
	if h == nil {
		return nil
	}
	if h.endOrphans(); h.Until.IsZero() {
		return nil
	}
	r := h.record
	r.term = term{}
	return h.amend(r)
}

func (s *Set) add(id string, r record) *hold {
	h := &hold{record: r, dir: filepath.Join(s.dir, id)}
	s.holds[id] = h
	s.count(r.Release, 1)
	select {
	case s.added <- struct{}{}:
	default:
	}
	return h
}

func (s *Set) remove(id string) {
	h := s.holds[id]
	_ = filepath.WalkDir(h.dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.IsDir() {
			_ = os.Chmod(path, 0o700) // RemoveAll reports what this leaves in its way
		}
		return nil
	})
	// The record goes last, or what a crash leaves would pass for a hold that has lost it.
	entries, err := os.ReadDir(h.dir)
	for _, e := range entries {
		if !strings.HasPrefix(e.Name(), recordName) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(h.dir, e.Name())))
		}
	}
	if err == nil {
		err = os.RemoveAll(h.dir)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		remnant := filepath.Join(s.dir, remnantPrefix+rand.Text()) // The next such hold must start empty.
		s.log.Warn("cannot remove all of a hold that has ended; delete the rest as root", "folder", remnant,
			"error", errors.Join(err, os.Rename(h.dir, remnant)))
	}
	delete(s.holds, id)
	s.count(h.Release, -1)
}

func (s *Set) count(r inventory.Release, change int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for key := range r.Paths {
		tally(s.keys, key, change)
	}
}

func tally[K comparable](counts map[K]int, key K, change int) {
	if counts[key] += change; counts[key] == 0 {
		delete(counts, key)
	}
}

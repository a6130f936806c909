// Package keep owns the copies that a node keeps for its fleet: those of published releases, and those of standing orders.
//
// A caller decides only what to keep and when to stop. It has a [Group], and names each of its copies by an [Owner]:
//
//	Ensure(owner, request)  protects the files, reserves room, fetches the files, and gives each an inode of its own
//	State(owner)            says how far that has come
//	Release(owner)          ends the protection and the records, so the files are cache again
//
// A copy is any set of files, so it may be one part of a release, or one machine's share. Copies may overlap, and a file
// is kept while any copy has it. To change a set, ensure the new one under another owner before releasing the old.
//
//	group.go    Ensure, Release, and which files are protected
//	state.go    State
//	attempt.go  one try at making a copy whole
//	look.go     noticing that a whole copy has changed, and hashing a copy on request
//	records.go  remembering copies across restarts
//	probe.go    noticing that the disk has died
//	scrub.go    reading every kept file again, pins, additions and holds included
package keep

import (
	"cmp"
	"context"
	"log/slog"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Store is the node's stored files. Its methods are safe for concurrent use. All but Has may block.
type Store interface {
	// Has reports whether all of some files are sealed, and free of disk errors. It does no I/O.
	Has(files []source.Entry) bool
	// Reserve sets room aside for some files, evicting cache and the yielding releases if that makes them fit.
	// When it returns, no eviction that began before the call is still under way. Waiting is told of readers that hold it up.
	Reserve(ctx context.Context, keys []source.Key, yielding []inventory.Release, waiting func(reason string)) (release func(), _ error)
	// WithRoom calls write, which saves a list of so many files, and again after evicting cache if the disk is full.
	WithRoom(ctx context.Context, files int, write func() error) error

	// Shares reports whether a user could overwrite a file through a link or a descriptor.
	Shares(key source.Key) bool
	// MakeRoomToUnshare makes the room for Unshare of all of some files, or evicts nothing and fails.
	MakeRoomToUnshare(ctx context.Context, keys []source.Key) error
	// Unshare gives a file an inode that no user can write to.
	Unshare(ctx context.Context, key source.Key) error
	// Isolate gives a file that is being fetched an inode with no link outside the store, and returns its modification time.
	Isolate(ctx context.Context, key source.Key, sealed storage.Record) (modified time.Time, _ error)
	// IsIsolated reports whether a file is still as Isolate left it. It does not read the file.
	IsIsolated(key source.Key, modified time.Time) bool

	// Verify hashes a file from the disk, and fails unless the file is whole. Has is false for a file with bad pieces.
	Verify(ctx context.Context, key source.Key) error
	// Watch is [storage.Store.Watch].
	Watch(keys []source.Key) (worked func() bool, stop func())
}

// Config is a keeper's settings.
type Config struct {
	// Data is the node's data folder.
	Data  string
	Store Store
	// Disk is the filesystem that probes read. The default is the real one.
	Disk vfs.FS
	Log  *slog.Logger
}

// Keeper has all of a node's groups. It is safe for concurrent use, once they have been made.
type Keeper struct {
	cfg    Config
	groups []*Group
	// diskErrors wakes Scrub.
	diskErrors chan struct{}
}

// New returns a keeper with no groups.
func New(cfg Config) *Keeper {
	cfg.Disk = cmp.Or[vfs.FS](cfg.Disk, vfs.OS{})
	return &Keeper{cfg: cfg, diskErrors: make(chan struct{}, 1)}
}

// Kept returns the releases of all groups. While it returns an error too, no file may be removed. It does no I/O.
func (k *Keeper) Kept() (releases []inventory.Release, err error) {
	for _, g := range k.groups {
		some, unread := g.Kept()
		releases, err = append(releases, some...), cmp.Or(err, unread)
	}
	return releases, err
}

// Protection returns the strongest that any copy gives a file, or may give it. It does no I/O.
func (k *Keeper) Protection(key source.Key) storage.Protection {
	protection := storage.Unprotected
	for _, g := range k.groups {
		switch {
		case !g.Keeps(key):
		case g.policy.Isolated:
			return storage.Isolated
		default:
			protection = storage.Unshared
		}
	}
	return protection
}

// signal wakes the goroutine that waits on a channel with room for one value.
func signal(c chan<- struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

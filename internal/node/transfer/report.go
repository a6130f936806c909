package transfer

import (
	"maps"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/access"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Report describes the transfers in a way that any local user may read.
type Report struct {
	// Files are the wanted files. A private file shows only its size.
	Files []status.File
	// Waiting is set if the core cannot go on with some wanted file, private or not.
	Waiting  bool
	Counts   status.Counts
	Pace     core.Pace
	Warnings []string
}

// Report runs on the loop.
func (t *Service) Report() Report {
	r := Report{Files: []status.File{}, Counts: t.counters.counts, Pace: t.counters.gauge.pace(), Warnings: t.files.troubles.warnings()}
	for _, key := range slices.SortedFunc(maps.Keys(t.wants.byKey), source.Key.Compare) {
		f := t.ShownTo(access.Owner{}, t.files.progress(key))
		x := t.wants.best(key)
		if f.Path = x.Location.Path; x.Private {
			f = status.File{Key: source.Key{Kind: source.SHA256, Size: key.Size}, Path: "(private)", Held: f.Held, Received: f.Received}
		}
		r.Files = append(r.Files, f)
		r.Waiting = r.Waiting || t.loop.core.Waiting(key) != ""
	}
	return r
}

// Progress describes a file, whether or not it is wanted. It runs on the loop.
func (t *Service) Progress(key source.Key) status.File { return t.files.progress(key) }

// ShownTo returns a file's progress as it may be shown to a reader of the given private repository, or to anyone if
// that is zero. The bytes saved by coding say something about a private file's content and its base, so they are hidden
// from others.
func (t *Service) ShownTo(reader access.Owner, f status.File) status.File {
	if t.cfg.Ledger.PrivateElsewhere(f.Key, reader) {
		f.Received.Saved = 0
	}
	return f
}

// Received returns the bytes that the node has received since it started. It runs on the loop.
func (t *Service) Received() status.Bytes { return t.counters.received }

// CountReceived adds bytes that came by some other way than a want. It runs on the loop.
func (t *Service) CountReceived(bytes status.Bytes) {
	t.counters.received = t.counters.received.Plus(bytes)
}

// OpenStalled returns for how long the disk has made no progress in opening any file.
func (t *Service) OpenStalled() time.Duration { return t.files.opens.stalled() }

// ReadStalled returns for how long an upload of a file has waited for the disk, or all uploads have.
func (t *Service) ReadStalled(key source.Key) time.Duration { return t.files.uploads.stalledOn(key) }

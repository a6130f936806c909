package jobs

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/coordinator/jobs"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// Note is the record of one pull, from which the node's status reports are made. Any goroutine may use it.
type Note struct {
	worker *Worker
	entry  *jobs.Entry
}

// Begin records the start of a pull of some files of a listing. The caller must call End.
func (c *Worker) Begin(target source.Target, listing source.Listing, want []source.Entry) Note {
	note := Note{worker: c}
	c.locked(func(now time.Time) {
		note.entry = c.logbook.Begin(now, c.releaseNumber(target, listing), listing, want)
	})
	return note
}

// Update takes the progress of one file.
func (n Note) Update(f status.File) {
	n.worker.locked(func(now time.Time) { n.entry.Update(now, f) })
}

// Sealed says that a file is complete, verified and durable.
func (n Note) Sealed(path string) {
	n.worker.locked(func(now time.Time) { n.entry.Sealed(now, path) })
}

// End says that the pull is over. Failure is nil if it succeeded or was cancelled.
func (n Note) End(failure error) {
	n.worker.locked(func(now time.Time) { n.worker.logbook.End(now, n.entry, failure) })
}

// releaseNumber is the same on every node of the fleet, and means nothing outside it.
func (c *Worker) releaseNumber(target source.Target, l source.Listing) uint64 {
	name := fmt.Sprintln("release", l.Repo, l.Commit)
	if !l.Origin().HasRevisions() && len(l.Files) > 0 {
		name = fmt.Sprintln("release", target, l.Files[0].Key) + l.Commit
	}
	sum := c.cfg.Fingerprint(name)
	return binary.BigEndian.Uint64(sum[:]) | 1
}

package keep

import (
	"errors"
	"io"
	"io/fs"
	"syscall"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// The kernel answers for a file's size and time from memory, long after its disk has died. So an isolated group also reads one of
// its records from the disk itself now and then. While that probe fails or hangs, none of the group's copies counts.

const (
	// ProbePause spaces the probes.
	ProbePause = 5 * time.Second
	// probeTime is how long a probe may take before the disk counts as hung.
	probeTime = 30 * time.Second
)

// diskHealth is what the probes have shown.
type diskHealth struct {
	// began is when the running probe began, or zero.
	began time.Time
	// failure is the error of the last probe, and probed the record that it read.
	failure error
	probed  recordID
}

func (h diskHealth) problem() error {
	switch {
	case h.failure != nil:
		return errcode.New(errcode.Disk, "this machine's disk fails, so its copies of published releases do not count: %w", h.failure)
	case !h.began.IsZero() && time.Since(h.began) > probeTime:
		return errcode.New(errcode.Disk, "this machine's disk does not answer, so its copies of published releases do not count")
	}
	return nil
}

// DiskProblem says why the group can take on no copy, if its disk fails or hangs. It does no I/O.
func (g *Group) DiskProblem() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.disk.problem()
}

// probe reads a record. When the disk begins to fail, that record must be saved again, and no earlier hash counts.
// When the disk recovers, every kept file is read again.
func (g *Group) probe() {
	id, found := g.beginProbe()
	var err error
	if found {
		err = readFromDisk(g.Disk, id.path())
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	wasFailing := g.disk.failure != nil
	if g.disk = (diskHealth{failure: err, probed: id}); wasFailing == (err != nil) {
		return
	}
	defer signal(g.policy.Changed)
	if err == nil {
		g.scrubSoon()
		return
	}
	g.Log.Warn("cannot read this machine's disk; its published releases are copied to other machines", "error", err)
	for _, c := range g.copies {
		c.verified = time.Time{}
	}
	if c := g.copies[id.owner]; c != nil {
		g.loseRecord(c, id.folder)
	}
}

// beginProbe chooses any record that has been saved, or else the one that last failed, which a dead disk still has.
func (g *Group) beginProbe() (_ recordID, found bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.disk.began = time.Now()
	for owner, c := range g.copies {
		for f, state := range c.records {
			if state != begun && !f.Provisional {
				return recordID{f, owner}, true
			}
		}
	}
	return g.disk.probed, g.disk.failure != nil
}

// readFromDisk reads the start of a file, past the page cache. A missing or empty file, or a lack of descriptors, says nothing
// against the disk.
func readFromDisk(disk vfs.FS, path string) error {
	file, err := disk.Open(path, vfs.Read)
	if err == nil {
		defer file.Close()
		file.Evict()
		_, err = file.ReadAt(make([]byte, 1), 0)
	}
	for _, harmless := range []error{fs.ErrNotExist, io.EOF, syscall.EMFILE, syscall.ENFILE} {
		if errors.Is(err, harmless) {
			return nil
		}
	}
	return err
}

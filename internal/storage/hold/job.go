package hold

import (
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file decides whether a job still runs.
//
// Each job has a lock file of its own, which the hold's record names. The job runs while that is locked. But a process can close
// the lock and outlive those who have it, so a free lock proves nothing. The file is therefore not empty from just before the
// job's first process until just after its last. If it is left so, the job's guard was killed, and its note decides.

// lockPrefix starts the name of a lock file, .lock_RANDOM_BOOT.
const lockPrefix = ".lock"

// OrphanLife is how long a hold outlasts a job whose guard was killed, if nothing shows whether a worker lives on. That lets one load
// its model. It is no longer because a scheduler's last resort kills a job whole, and the next job may need the room.
const OrphanLife = time.Hour

// newLock makes a lock file, and returns it locked. Only the node can open it.
func (h *hold) newLock() (*os.File, error) {
	return h.lock(lockPrefix+"_"+rand.Text()+"_"+thisBoot(), os.O_RDWR|os.O_CREATE|os.O_EXCL, unix.LOCK_SH)
}

// thisBoot is empty if the system does not say.
var thisBoot = sync.OnceValue(func() string {
	id, _ := vfs.Boot()
	return strings.TrimSpace(id)
})

func (h *hold) lock(name string, flag, how int) (*os.File, error) {
	file, err := os.OpenFile(filepath.Join(h.dir, name), flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), how|unix.LOCK_NB); err != nil {
		_ = file.Close()
		return nil, &fs.PathError{Op: "lock", Path: file.Name(), Err: err}
	}
	return file, nil
}

// judgeJob says by the name of its lock file whether a job runs, or may for all that a failed call says. If not, doubt is how
// long its hold should last nevertheless.
func (h *hold) judgeJob(name string) (running bool, doubt time.Duration) {
	parts := strings.Split(name, "_")
	text, err := h.readLock(name)
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return true, 0
	case len(parts) == 3 && isOtherBoot(parts[2]): // No worker outlives its machine.
		return false, 0
	case err != nil: // Somebody has deleted it, and the whole job may still be running.
		return false, doubtLife
	}
	if state := judgeNote(text); state != jobUnknown {
		return state == jobRuns, 0
	}
	return false, OrphanLife
}

// readLock fails unless the lock is free.
func (h *hold) readLock(name string) ([]byte, error) {
	file, err := h.lock(name, os.O_RDONLY, unix.LOCK_EX)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	return io.ReadAll(io.LimitReader(file, maxNote))
}

// endOrphans stops counting the jobs that have lost their guards. Besides a process, a file or a mount can keep a keyring alive.
func (h *hold) endOrphans() {
	for _, name := range h.Jobs {
		if file, err := h.lock(name, os.O_RDWR, unix.LOCK_EX); err == nil {
			EndJob([]*os.File{file})
			_ = file.Close()
		}
	}
}

func isOtherBoot(boot string) bool { return boot != "" && thisBoot() != "" && boot != thisBoot() }

// surveyJobs reports whether a hold has a job that runs, and takes the others out of its record. One whose fate cannot be
// known leaves the hold some time, which its user can end.
func (s *Set) surveyJobs(h *hold) (running bool) {
	entries, err := os.ReadDir(h.dir)
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist)
	}
	names := slices.Clone(h.Jobs)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), lockPrefix) && !slices.Contains(h.Jobs, e.Name()) && !slices.Contains(h.spentLocks, e.Name()) {
			names = append(names, e.Name())
		}
	}
	for _, name := range names {
		runs, doubt := h.judgeJob(name)
		if runs {
			running = true
			continue
		} else if h.unread { // The record cannot be changed yet.
			continue
		}
		if doubt > 0 {
			h.term = h.atLeast(doubt)
			s.log.Warn("cannot tell whether a job has left processes behind; keeping its folder for a while, or until `kettle unhold`",
				"folder", h.dir, "until", h.Until)
		}
		h.Jobs = slices.DeleteFunc(slices.Clone(h.Jobs), func(job string) bool { return job == name })
		h.spentLocks, h.stale = append(h.spentLocks, name), true
	}
	return running
}

// removeSpentLocks may be called once the record on the disk no longer names them.
func (h *hold) removeSpentLocks() {
	h.spentLocks = slices.DeleteFunc(h.spentLocks, func(name string) bool { return os.RemoveAll(filepath.Join(h.dir, name)) == nil })
}

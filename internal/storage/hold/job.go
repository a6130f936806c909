package hold

import (
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file decides whether a job still runs.
//
// Each job has a lock file of its own, which the hold's record names. The job runs while that is locked. But a process can close
// the lock and outlive those who have it, so a free lock proves nothing. The file is therefore not empty from just before the
// job's first process until just after its last. If it is left so, the job's guard was killed, and its note decides.
//
// A job counts until it is seen to have ended, the machine restarts, or somebody runs `kettle unhold`. No clock ends it.

// lockPrefix starts the name of a lock file, .lock_RANDOM_BOOT.
const lockPrefix = ".lock"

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

// judgeJob judges a job by the name of its lock file.
func (h *hold) judgeJob(name string) jobState {
	lock, err := h.lock(name, os.O_RDWR, unix.LOCK_EX)
	if errors.Is(err, unix.EROFS) {
		lock, err = h.lock(name, os.O_RDONLY, unix.LOCK_EX)
	}
	if err == nil {
		defer func() { _ = lock.Close() }()
	}
	switch parts := strings.Split(name, "_"); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return jobRuns
	case len(parts) == 3 && isOtherBoot(parts[2]): // No worker outlives its machine.
		return jobEnded
	case err != nil: // Somebody has deleted it, and the whole job may still be running.
		return jobUnknown
	}
	return judgeNote(lock)
}

// endOrphans stops counting the jobs that have lost their guards or their lock files. Besides a process, a file or a mount can keep
// a keyring alive.
func (h *hold) endOrphans() {
	names, _ := h.jobNames()
	for _, name := range names {
		if file, err := h.lock(name, os.O_RDWR, unix.LOCK_EX); err == nil {
			EndJob([]*os.File{file})
			_ = file.Close()
		} else if errors.Is(err, fs.ErrNotExist) {
			h.dropJob(name)
		}
	}
}

func isOtherBoot(boot string) bool { return boot != "" && thisBoot() != "" && boot != thisBoot() }

// jobNames returns the lock files of the jobs that count. On a full disk, the record may lack some.
func (h *hold) jobNames() ([]string, error) {
	entries, err := os.ReadDir(h.dir)
	names := slices.Clone(h.Jobs)
	for _, e := range entries {
		if strings.HasPrefix(e.Name(), lockPrefix) && !slices.Contains(h.Jobs, e.Name()) && !slices.Contains(h.spentLocks, e.Name()) {
			names = append(names, e.Name())
		}
	}
	return names, err
}

// surveyJobs reports whether a hold has a job that runs, and one whose fate is unknown. It takes those that have ended out of its record.
func (h *hold) surveyJobs() (running, unseen bool) {
	names, err := h.jobNames()
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist), false
	}
	for _, name := range names {
		switch state := h.judgeJob(name); {
		case state == jobRuns:
			running = true
		case state == jobUnknown:
			unseen = true
		case !h.unread: // Otherwise the record cannot be changed yet.
			h.dropJob(name)
		}
	}
	return running, unseen
}

func (h *hold) dropJob(name string) {
	h.Jobs = slices.DeleteFunc(slices.Clone(h.Jobs), func(job string) bool { return job == name })
	h.spentLocks, h.stale = append(h.spentLocks, name), true
}

// removeSpentLocks may be called once the record on the disk no longer names them.
func (h *hold) removeSpentLocks() {
	h.spentLocks = slices.DeleteFunc(h.spentLocks, func(name string) bool { return os.RemoveAll(filepath.Join(h.dir, name)) == nil })
}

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

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file decides whether a job still runs.
//
// Each job has a lock file of its own, which the hold's record names. The job runs while that is locked. But a process can close
// the lock and outlive those who have it, so a free lock proves nothing. The file therefore has a note in it from just before
// the job's first process until just after its last. If the note is left behind, the kernel is asked about the keyring that it
// names, which every process of the job has inherited. That needs no sight of those processes, which the node's sandbox hides.
// A process leaves the keyring when it begins a login, as under `su -`, so the note also has the IDs of those last seen.

// lockPrefix starts the name of a lock file, .lock_RANDOM_BOOT. An earlier build had one file of just that name, with no notes.
const lockPrefix = ".lock"

// maxNote bounds what is read from a lock file, since the job can write to it.
const maxNote = 1 << 16

// maxNoted is how many processes fit in that.
const maxNoted = 8000

type note struct {
	// Keyring is 0 if the job has none of its own.
	Keyring int `json:"keyring"`
	// Processes are IDs in the PID namespace Space.
	Processes []int  `json:"processes,omitempty"`
	Space     string `json:"space,omitempty"`
}

// pidSpace names the namespace in which this process reads IDs of processes. It is empty if the system does not say.
func pidSpace() string {
	name, _ := os.Readlink("/proc/self/ns/pid")
	return name
}

// mayHaveSurvivor reports whether one of the noted IDs is in use. A signal of 0 tells that even of a hidden process.
func (n note) mayHaveSurvivor() bool {
	return n.Space == pidSpace() && slices.ContainsFunc(n.Processes, func(pid int) bool {
		return pid > 0 && !errors.Is(unix.Kill(pid, 0), unix.ESRCH)
	})
}

// Notes is what a job writes in its locks.
type Notes struct {
	locks  []*os.File
	note   note
	length int
}

// BeginJob notes in a job's locks that it has processes. The caller must be locked to its thread, and start them from that.
func BeginJob(locks []*os.File) (*Notes, error) {
	n := &Notes{locks: locks, note: note{Keyring: joinNewKeyring(), Space: pidSpace()}}
	return n, n.write()
}

// Saw notes which processes the job has now.
func (n *Notes) Saw(pids []int) {
	if pids = pids[:min(len(pids), maxNoted)]; !slices.Equal(pids, n.note.Processes) {
		n.note.Processes = pids
		_ = n.write() // The old note, or a damaged one, is left.
	}
}

func (n *Notes) write() error {
	text := vfs.EncodeLine(n.note)
	n.length = max(n.length, len(text)) // It never shrinks, so that one write replaces it.
	text = append(text, strings.Repeat(" ", n.length-len(text))...)
	for _, lock := range n.locks {
		// A length needs no room on the disk, and is enough to keep the hold. An earlier build's lock is read-only.
		if err := lock.Truncate(int64(len(text))); err != nil && !errors.Is(err, unix.EINVAL) {
			return err
		}
		_, _ = lock.WriteAt(text, 0)
	}
	return nil
}

// EndJob notes in a job's locks that its last process has ended.
func EndJob(locks []*os.File) {
	for _, lock := range locks {
		_ = lock.Truncate(0) // The node then asks the kernel.
	}
}

type jobState int

const (
	jobRuns    jobState = iota // or may, for all that a failed call says
	jobEnded                   // with all its processes
	jobUnknown                 // and will stay so
)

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

// jobState judges a job by the name of its lock file.
func (h *hold) jobState(name string) jobState {
	state := h.notedState(name)
	if parts := strings.Split(name, "_"); state == jobUnknown && len(parts) == 3 {
		if then, now := parts[2], thisBoot(); then != "" && now != "" && then != now {
			return jobEnded
		}
	}
	return state
}

func (h *hold) notedState(name string) jobState {
	file, err := h.lock(name, os.O_RDONLY, unix.LOCK_EX)
	if errors.Is(err, fs.ErrNotExist) {
		return jobUnknown
	} else if err != nil {
		return jobRuns
	}
	defer func() { _ = file.Close() }()
	text, err := io.ReadAll(io.LimitReader(file, maxNote))
	switch n, _ := vfs.DecodeLine[note](text); {
	case err != nil:
		return jobRuns
	case len(text) == 0:
		return jobEnded
	case n.Keyring <= 0:
		return jobUnknown
	default:
		state := keyringState(n.Keyring)
		if state == jobEnded && n.mayHaveSurvivor() { // It may start others, or its ID may be another's by now.
			return jobUnknown
		}
		return state
	}
}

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
		state := h.jobState(name)
		if state == jobRuns {
			running = true
			continue
		} else if h.unread { // The record cannot be changed yet.
			continue
		}
		if state == jobUnknown {
			h.term = h.atLeast(doubtLife)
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

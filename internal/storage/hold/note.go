package hold

import (
	"bytes"
	"errors"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	records "github.com/kettle-swarm/kettle/internal/storage/record"
)

// This file has the note in a job's lock, which tells whether anything has outlived a guard that was killed.
//
// It names a keyring that every process of the job inherits. Asking the kernel about that needs no sight of those processes, which
// the node's sandbox hides. A process leaves the keyring when it begins a login, as under `su -`, so the note also has the IDs of those last seen.
// A job in a container usually has no keyring, and IDs that mean nothing outside. So the note names its control group too.

// ProbeCommand is the argument with which a node starts the program again, to have it call [CallKeyctl].
const ProbeCommand = "probe-keyring"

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
	// Cgroup is the inode number of the control group in which the job began, or 0.
	Cgroup uint64 `json:"cgroup,omitempty"`
}

// pidSpace names the namespace in which this process reads IDs of processes. It is empty if the system does not say.
func pidSpace() string {
	name, _ := os.Readlink("/proc/self/ns/pid")
	return name
}

// hasSurvivor reports whether one of the noted IDs is seen to be in use. A signal of 0 tells that even of a hidden process.
func (n note) hasSurvivor() bool {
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
	n := &Notes{locks: locks, note: note{Keyring: joinNewKeyring(), Space: pidSpace(), Cgroup: ownCgroup()}}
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
	text := records.Line(n.note)
	n.length = max(n.length, len(text)) // It never shrinks, so that one write replaces it.
	text = append(text, strings.Repeat(" ", n.length-len(text))...)
	for _, lock := range n.locks {
		// A length needs no room on the disk, and is enough to keep the hold.
		if err := lock.Truncate(int64(len(text))); err != nil {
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
	jobUnknown                 // since nothing of it can be seen
)

// judgeNote judges a job by what is left in its lock. The caller has locked that.
func judgeNote(lock *os.File) jobState {
	text, err := io.ReadAll(io.LimitReader(lock, maxNote))
	if err != nil {
		return jobRuns
	} else if len(text) == 0 {
		return jobEnded
	}
	n, _ := records.ParseLine[note](bytes.TrimRight(text, " "))
	keyring := jobUnknown
	if n.Keyring > 0 {
		keyring = keyringState(n.Keyring)
	}
	switch {
	case keyring == jobRuns:
		return jobRuns
	case n.hasSurvivor():
		if keyring == jobEnded { // The survivor has left the keyring, and may start processes that nobody notes.
			n.Keyring = 0
			_ = (&Notes{locks: []*os.File{lock}, note: n, length: len(text)}).write() // The next look tries again.
		}
		return jobRuns
	case keyring == jobEnded && n.Space == pidSpace(), cgroupHasEnded(n.Cgroup):
		return jobEnded
	}
	return jobUnknown
}

package hold

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// jobsHold makes a hold for a job, and returns its lock and the path of its file.
func jobsHold(t *testing.T, data string) (d *Draft, lock *os.File, file string) {
	d, _, put := begin(t, data, Terms{Job: true})
	check(t, put())
	folder, lock, err := d.Keep(t.Context())
	check(t, err)
	d.Close()
	return d, lock, filepath.Join(data, folder, entry.Path)
}

// leaveNote is BeginJob where the kernel gives no keyring.
func leaveNote(lock *os.File) error { return (&Notes{locks: []*os.File{lock}}).write() }

func TestAJobWhoseEndNobodySawIsHeldUntilUnhold(t *testing.T) {
	for _, lockDeleted := range []bool{false, true} {
		data := t.TempDir()
		d, lock, file := jobsHold(t, data)
		check(t, errors.Join(leaveNote(lock), lock.Close()))
		if lockDeleted {
			check(t, os.Remove(lock.Name()))
		}
		d.set.List()
		s := open(data, slog.DiscardHandler)
		if holds := s.List(); len(holds) != 1 || !holds[0].Unseen || !holds[0].Until.IsZero() {
			t.Fatalf("the holds are %+v", holds)
		}
		check(t, s.EndTime(filepath.Base(d.hold.dir)))
		if s.List(); exists(file) {
			t.Error("the hold cannot be ended")
		}
	}
}

func TestNoJobOutlivesARestartOfItsMachine(t *testing.T) {
	data := t.TempDir()
	d, lock, file := jobsHold(t, data)
	check(t, errors.Join(leaveNote(lock), lock.Close()))
	earlier := strings.Replace(lock.Name(), thisBoot(), "earlier", 1)
	d.hold.Jobs = []string{filepath.Base(earlier), lockPrefix + "_LOST_earlier"}
	check(t, errors.Join(os.Rename(lock.Name(), earlier), d.hold.save(d.hold.record)))
	if open(data, slog.DiscardHandler).List(); exists(file) {
		t.Error("the hold goes on")
	}
}

func TestAJobThatHasEndedLeavesNoHold(t *testing.T) {
	d, lock, file := jobsHold(t, t.TempDir())
	check(t, leaveNote(lock))
	if d.set.List(); !d.set.HasCommit("Org/Model", "") {
		t.Error("a running job has no hold")
	}
	EndJob([]*os.File{lock})
	check(t, lock.Close())
	if d.set.List(); exists(file) || d.set.HasCommit("org/model", "") {
		t.Error("the hold goes on")
	}
}

package hold

import (
	"errors"
	"os"
	"testing"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// orphaned returns the hold of a job whose guard has been killed, and the path of its file. The lock is the same whether or not a worker lives on.
func orphaned(t *testing.T) (d *Draft, file string) {
	d, lock, file := jobsHold(t, t.TempDir())
	check(t, errors.Join(BeginJob([]*os.File{lock}), lock.Close()))
	d.set.List()
	return d, file
}

func TestAWorkerThatOutlivesItsGuardKeepsItsFolder(t *testing.T) {
	d, file := orphaned(t)
	d.hold.Uptime, d.hold.Until = d.hold.Uptime-OrphanLife, d.hold.Until.Add(-OrphanLife)
	d.set.List()
	_, err := os.Stat(file)
	knownissue.Expect(t, err)
}

func TestAJobThatIsKilledWholeFreesItsRoom(t *testing.T) {
	var bug error
	if _, file := orphaned(t); exists(file) {
		bug = errors.New("the hold goes on")
	}
	knownissue.Expect(t, bug)
}

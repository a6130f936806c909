package publishing

import (
	"errors"
	"strconv"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestDrainedMachinesAreNoMajorityForTheirOwnUndo(t *testing.T) {
	f := start(t, 3, 0, "--restart-grace", "1s")
	var undoings []func() cluster.Result
	for _, n := range f.here[1:] {
		f.kettle(0, n, "drain")
	}
	f.here[0].Kill()
	for _, n := range f.here[1:] {
		undoings = append(undoings, n.Start("kettle", "drain", "--data", n.Data, "--undo", "--timeout", "20s"))
	}
	for _, wait := range undoings {
		if r := wait(); r.Code != unavailable {
			t.Errorf("without the only voter, an undo exits %d: %s", r.Code, r.Stderr)
		}
	}
}

func TestAMachineThatMissedAnUndoDeniesNoLaterAddition(t *testing.T) {
	f := start(t, 2, 0, "--restart-grace", "1s")
	off, n := f.here[0], f.here[1]
	f.kettle(0, n, "drain")
	f.Await("the drain is on the other's disk", func() bool { return off.Remembers(strconv.FormatUint(wire.Retired, 10)) })
	off.Kill()
	f.kettle(0, n, "give-up")
	f.kettle(0, n, "drain", "--undo")
	id := strings.TrimSpace(f.kettle(0, n, "add", f.write(checkpoint("one"))).Stdout)
	n.Stop()
	off.Boot()
	var bug error
	if r := off.Start("kettle", "pull", "--data", off.Data, id, "--to", t.TempDir(), "--timeout", "1m")(); r.Code == 3 {
		bug = errors.New(r.Stderr)
	}
	knownissue.Expect(t, bug)
}

//go:build linux

package operations

import (
	"strings"
	"testing"
)

func (n *node) powerOff() {
	n.site.check(n.daemon.cmd.Process.Kill())
	<-n.daemon.exited
}

func TestADrainWaitsUntilItsSiteHasSavedIt(t *testing.T) {
	s := newSite(t, 3, nil)
	s.awaitRosters(s.nodes...)
	n := s.nodes[2]
	s.nodes[0].powerOff()
	s.nodes[1].powerOff()
	drain := s.launch(n.command("drain"))
	s.await("the drain says what it waits for", func() bool { return strings.Contains(drain.output.String(), "has yet to save the drain") })
	s.contains(n.run(5, "drain", "--timeout", "7s"), "has yet to save the drain")
	s.nodes[0].start()
	drain.expect(0)
}

func TestEveryMachineOfASiteCanBeDrainedAndSwitchedOffInTurn(t *testing.T) {
	s := newSite(t, 4, nil)
	s.awaitRosters(s.nodes...)
	for _, n := range s.nodes {
		n.run(0, "drain")
		n.powerOff()
	}
}

func TestAMachineThatIsAloneCanBeDrained(t *testing.T) {
	newSite(t, 1, nil).nodes[0].run(0, "drain")
}

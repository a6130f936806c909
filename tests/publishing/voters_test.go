package publishing

import (
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestVotersThatHungAndWereGivenUpGiveNoOldAnswer(t *testing.T) {
	f := start(t, 6, 0, "--bootstrap-expect", "2")
	hung, rest, last := f.here[:2], f.here[2:], f.here[2]
	f.publish(hung[0], "one", "team/policy@v1")
	f.awaitVoters(f.here)
	each(hung, func(n *cluster.Node) { n.Signal(syscall.SIGSTOP) })
	f.kettle(0, last, "give-up")
	f.publish(last, "two", "team/policy@v2")

	cutPower(rest)
	each(hung, func(n *cluster.Node) { n.Signal(syscall.SIGCONT) })
	f.refused(unavailable, hung[0], "pull team/policy@v2")

	each(rest, (*cluster.Node).Boot)
	f.Await("the site answers for names", func() bool { return answersForNames(hung[0]) })
	f.expect(hung[0], "team/policy", "two")
}

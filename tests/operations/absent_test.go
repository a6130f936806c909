//go:build linux

package operations

import (
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/transport/auth"
)

func TestTheLogHasCommandsFromOtherMachinesThatFail(t *testing.T) {
	s, far := newFleet(t)
	n := s.nodes[1]
	n.pull("org/a")()
	n.run(0, "pin", "org/a")
	far.run(5, "rm", "org/a", "--host", n.listen)
	n.run(0, "drain", "--undo")
	for n, line := range map[*node]string{n: `(?s)refused a request[^\n]*command=rm.*drain --undo`, far: `rm on other machines.*failed=1`} {
		s.await("the log has "+line, func() bool { return regexp.MustCompile(line).MatchString(n.daemon.output.String()) })
	}
}

var soonDead = []string{"--dead-after", "4s", "--restart-grace", "2s"}

func TestAHostThatHasMovedIsChosenOnce(t *testing.T) {
	s := newSite(t, 4, soonDead, repo("org/a", 1, 1000))
	s.awaitRosters(s.nodes...)
	n, old := s.nodes[3], s.nodes[3].listen
	host, _, _ := strings.Cut(old, ":")
	n.pull("org/a")()
	n.stop()
	n.listen = host + ":17010"
	n.start()
	s.await("the old address has gone", func() bool {
		_, listed := s.nodes[0].machines("nodes")[old]
		return !listed
	})
	s.awaitWhole()
	s.contains(s.nodes[0].run(0, "pin", "org/a", "--host", host), "on 1 machine")
	s.contains(s.nodes[0].run(2, "pin", "org/a", "--host", old), "no selected machine is called "+old)
}

func TestAMachineThatIsOffIsMissedAfterItsSiteHasRestarted(t *testing.T) {
	s := newSite(t, 4, soonDead, repo("org/a", 1, 1000))
	s.awaitRosters(s.nodes...)
	s.pullAll("org/a")()
	off := s.lose((*node).stop)
	for _, step := range []func(*node){(*node).stop, func(n *node) { n.start() }} {
		for _, n := range s.nodes {
			step(n)
		}
	}
	s.awaitWhole()
	s.await("the machine is listed as gone", func() bool { return s.nodes[0].machines("nodes")[off.listen].State == fleet.Gone })
	s.contains(s.nodes[0].run(5, "rm", "org/a", "--all"), off.listen)
}

// lose takes the last node out of the site, and waits until the others have saved its death.
func (s *site) lose(how func(*node)) (lost *node) {
	lost, s.nodes = s.nodes[len(s.nodes)-1], s.nodes[:len(s.nodes)-1]
	how(lost)
	for _, n := range s.nodes {
		s.await("the machine is dead", func() bool { return len(state.ReadRoster(n.data(), siteName).Members) == len(s.nodes) })
	}
	return lost
}

func TestDoctorNamesAMachineThatHasMissedAChangeOfKeys(t *testing.T) {
	s := newSite(t, 4, soonDead)
	s.awaitRosters(s.nodes...)
	stranger := s.lose(func(n *node) {
		n.setKeys(auth.NewKey())
		n.reload("reloaded the settings")
	})
	s.contains(s.nodes[0].run(0, "doctor"), stranger.listen+": it has another fleet key")
}

func TestAMachineWithTheWrongKeyCannotGiveUpItsSite(t *testing.T) {
	s := newSite(t, 3, nil)
	s.awaitRosters(s.nodes...)
	stranger := s.nodes[2]
	stranger.stop()
	stranger.setKeys(auth.NewKey())
	stranger.start()
	s.contains(stranger.run(2, "give-up", "--timeout", "1m"), "another fleet key")
	s.contains(stranger.run(2, "recover", "--lost", s.nodes[0].listen, s.nodes[1].listen), "another fleet key")
	s.nodes[1].stop()
	s.nodes[0].stop()
	stranger.run(0, "give-up", "--timeout", "1m")
}

func TestAMajorityMayGiveUpAMachineWithTheWrongKey(t *testing.T) {
	s := newSite(t, 3, soonDead)
	s.awaitRosters(s.nodes...)
	s.lose(func(n *node) {
		n.setKeys(auth.NewKey())
		n.reload("reloaded the settings")
	})
	s.nodes[0].run(0, "give-up", "--timeout", "1m")
}

func TestDoctorChecksTheFileOfADaemonWhoseAddressIsAFlag(t *testing.T) {
	s := newSite(t, 0, nil)
	n := s.addNode()
	n.startWithFile("quota = '1GiB'")
	s.awaitWhole()
	n.run(0, "doctor", "--config", "kettle.toml")
	for mistake, cause := range map[string]string{"quota = 500": "quota", "key-file = '/nonexistent'": "/nonexistent"} {
		n.writeSettings(mistake)
		s.contains(n.run(1, "doctor", "--config", "kettle.toml"), "fail  settings", cause)
	}
}

// The machines are frozen, so they stay in the roster for the whole test.
func TestMostOfASiteMayBeSwitchedOffAsSoonAsItIsDrained(t *testing.T) {
	s := newSite(t, 5, nil, repo("org/a", 1, 1000), repo("org/b", 1, 1000))
	s.awaitRosters(s.nodes...)
	s.pullAll("org/a")()
	coordinator, others := s.coordinatorAndOthers()
	drained, operator := []*node{others[2], others[3], coordinator}, others[0]
	for _, n := range drained {
		n.run(0, "drain")
	}
	for _, n := range drained {
		s.check(n.daemon.cmd.Process.Signal(syscall.SIGSTOP))
		defer func() { s.check(n.daemon.cmd.Process.Signal(syscall.SIGCONT)) }()
	}
	operator.pull("org/b")()
	s.contains(operator.run(0, "pin", "org/a", "--all"), "on 2 machines")
}

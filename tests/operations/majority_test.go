//go:build linux

package operations

import (
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
)

// awaitRosters waits until each of some nodes has saved a roster in which they all vote.
func (s *site) awaitRosters(nodes ...*node) {
	s.Helper()
	for _, n := range nodes {
		s.await("the roster is saved", func() bool {
			saved := state.ReadRoster(n.data(), siteName)
			return len(saved.Members) == len(nodes) && len(saved.Unconfirmed) == 0 && saved.Edition.Number != 0
		})
	}
}

func TestASiteThatLostItsMajoritySaysSoAndGoesOnAfterGiveUp(t *testing.T) {
	s := newSite(t, 3, []string{"--restart-grace", "100ms"}, repo("org/model", 1, 1000))
	survivor := s.nodes[2]
	s.awaitReady(s.nodes...)
	s.awaitRosters(s.nodes...)
	for _, n := range s.nodes[:2] {
		s.check(n.daemon.cmd.Process.Signal(syscall.SIGSTOP)) // so that neither outlives the other
	}
	for _, n := range s.nodes[:2] {
		s.check(n.daemon.cmd.Process.Kill())
	}
	const advice = "kettle give-up"
	s.await("status names the step", func() bool { return strings.Contains(survivor.run(0, "status"), advice) })
	report, _ := survivor.command("doctor").CombinedOutput()
	s.contains(string(report), advice)
	s.contains(survivor.run(5, "pull", "org/model", "--to", "early", "--timeout", "3s"), advice)
	if sent := s.originBytes(); sent != 0 {
		t.Errorf("one machine of three took %d bytes from the origin", sent)
	}

	s.contains(survivor.run(0, "give-up"), s.nodes[0].listen, s.nodes[1].listen)
	survivor.pull("org/model")()
	s.awaitReady(survivor)
}

func TestAThirdOfASiteGoesOnByItselfAfterItsWait(t *testing.T) {
	s := newSite(t, 3, []string{"--give-up-after", "4s"}, repo("org/model", 1, 1000))
	s.awaitReady(s.nodes...)
	s.awaitRosters(s.nodes...)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGKILL} { // so that neither outlives the other
		for _, n := range s.nodes[:2] {
			s.check(n.daemon.cmd.Process.Signal(signal))
		}
	}
	s.nodes[2].pull("org/model")()
	s.awaitReady(s.nodes[2])
}

// The others would deny its identifier, if this machine fell silent.
func TestAnAdditionEndsOnlyOnceItsSiteHasHeardOfIt(t *testing.T) {
	s := newSite(t, 3, nil, repo("org/model", 1, 1000))
	s.awaitReady(s.nodes...)
	s.awaitRosters(s.nodes...)
	signalOthers := func(signal syscall.Signal) {
		for _, n := range s.nodes[:2] {
			s.check(n.daemon.cmd.Process.Signal(signal))
		}
	}
	added := filepath.Join(t.TempDir(), "added")
	s.check(os.WriteFile(added, []byte("added"), 0o644))
	signalOthers(syscall.SIGSTOP)
	defer signalOthers(syscall.SIGCONT)
	s.nodes[2].run(5, "add", added, "--timeout", "3s")
	signalOthers(syscall.SIGCONT)
	s.nodes[2].run(0, "add", added, "--timeout", "30s")
}

func TestAnAdditionFailsOnAMachineThatItsSiteTakesForDead(t *testing.T) {
	s := newSite(t, 3, []string{"--dead-after", "5s"}, repo("org/model", 1, 1000))
	s.awaitReady(s.nodes...)
	s.awaitRosters(s.nodes...)
	added := filepath.Join(t.TempDir(), "added")
	s.check(os.WriteFile(added, []byte("added"), 0o644))
	for _, n := range s.nodes[:2] {
		s.check(n.daemon.cmd.Process.Signal(syscall.SIGSTOP))
		defer func() { s.check(n.daemon.cmd.Process.Signal(syscall.SIGCONT)) }()
	}
	s.contains(s.nodes[2].run(5, "add", added), "cannot reach most of its site")
}

func TestStoppingAllButOneMachineAtOnceStrandsNobody(t *testing.T) {
	s := newSite(t, 5, nil, repo("org/model", 1, 1000))
	s.awaitRosters(s.nodes...)
	leavers, survivor := s.nodes[:4], s.nodes[4]
	for _, n := range leavers {
		s.check(n.daemon.cmd.Process.Signal(syscall.SIGTERM))
	}
	for _, n := range leavers {
		n.daemon.expect(0)
	}
	survivor.pull("org/model")()
	s.awaitReady(survivor)
}

func TestAMemberDoesNotStartUnderAnotherSitesName(t *testing.T) {
	s := newSite(t, 2, nil)
	s.awaitRosters(s.nodes...)
	n := s.nodes[1]
	n.stop()
	s.contains(n.run(2, "serve", "--site", "typo", "--listen", n.listen, "--key-file", "key"), "--site", siteName, "roster")
}

func TestASiteOfOneGoesOnUnderAnotherAddress(t *testing.T) {
	s := newSite(t, 1, nil, repo("org/model", 1, 1000))
	n := s.nodes[0]
	s.awaitRosters(n)
	n.stop()
	n.listen = s.addNode().listen
	n.start()
	n.pull("org/model")()
}

// At first the others have not missed it yet, whether it is the coordinator or a member.
func TestGiveUpJustAfterAPauseGivesThatMachineUp(t *testing.T) {
	for _, role := range []string{"coordinator", "member"} {
		t.Run(role, func(t *testing.T) {
			s := newSite(t, 4, nil)
			s.awaitRosters(s.nodes...)
			silent, others := s.coordinatorAndOthers()
			if role == "member" {
				silent = others[1]
			}
			s.check(silent.daemon.cmd.Process.Signal(syscall.SIGSTOP))
			defer func() { s.check(silent.daemon.cmd.Process.Signal(syscall.SIGCONT)) }()
			if out := others[0].run(0, "give-up"); !strings.Contains(out, silent.listen) {
				t.Errorf("it says %q", out)
			}
		})
	}
}

// A firewall refuses connections just as a machine without a daemon does, and a third of a site goes on behind it.
func TestASiteThatHasLostAThirdDeniesNoIdentifierUntilGiveUp(t *testing.T) {
	s := newSite(t, 3, []string{"--restart-grace", "100ms"}, repo("org/model", 1, 1000))
	s.nodes[0].run(0, "init")
	s.awaitReady(s.nodes...)
	s.awaitRosters(s.nodes...)
	s.check(s.nodes[2].daemon.cmd.Process.Kill())
	s.awaitRosters(s.nodes[:2]...)
	unknown := strings.Repeat("ab", 32)
	s.contains(s.nodes[1].run(5, "pull", unknown), s.nodes[2].listen, "check the identifier")
	s.nodes[1].run(0, "give-up")
	s.nodes[1].run(3, "pull", unknown)
}

func TestAnAdditionOnANewMachineWaitsForItsSite(t *testing.T) {
	s := newSite(t, 0, nil)
	seed, newcomer := s.addNode(), s.addNode()
	newcomer.start()
	added := filepath.Join(t.TempDir(), "added")
	s.check(os.WriteFile(added, []byte("added"), 0o644))
	newcomer.run(5, "add", added, "--timeout", "2s")
	seed.start()
	s.awaitReady(s.nodes...)
	newcomer.run(0, "add", added)
}

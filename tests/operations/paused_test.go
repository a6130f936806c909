//go:build linux

package operations

import (
	"syscall"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func (s *site) coordinatorAndOthers() (coordinator *node, others []*node) {
	for _, n := range s.nodes {
		if n.status().Coordinator == n.listen {
			coordinator = n
		} else {
			others = append(others, n)
		}
	}
	if coordinator == nil {
		return others[0], others[1:]
	}
	return coordinator, others
}

func TestACoordinatorThatIsPausedRightAfterRmHoldsNobodyUp(t *testing.T) {
	s := newSite(t, 3, []string{"--dead-after", "3s"}, repo("org/model", 1, 8<<20))
	s.awaitRosters(s.nodes...)
	holder, others := s.coordinatorAndOthers()
	holder.pull("org/model")()
	holder.run(0, "rm", "org/model")
	s.check(holder.daemon.cmd.Process.Signal(syscall.SIGSTOP))
	others[0].pull("org/model")()
	s.check(holder.daemon.cmd.Process.Signal(syscall.SIGCONT))
}

func TestWhatAPausedHolderHasIsKeptOnDiskUntilItIsBack(t *testing.T) {
	s := newSite(t, 3, nil, repo("org/model", 1, 8<<20))
	s.awaitRosters(s.nodes...)
	holder := s.nodes[2]
	holder.pull("org/model")()
	s.nodes[0].pull("org/model")()
	s.nodes[0].run(0, "rm", "org/model")
	for _, paused := range []bool{true, false} {
		s.check(holder.daemon.cmd.Process.Signal(map[bool]syscall.Signal{true: syscall.SIGSTOP, false: syscall.SIGCONT}[paused]))
		for _, n := range s.nodes[:2] {
			s.await("the record follows the pause", func() bool { return (state.ReadPaused(vfs.OS{}, n.data()) != nil) == paused })
		}
	}
}

func TestAPausedHolderIsNamedByANewCoordinator(t *testing.T) {
	s := newSite(t, 4, waitForEver, repo("org/model", 1, 8<<20))
	s.awaitRosters(s.nodes...)
	holder, others := s.coordinatorAndOthers()
	holder.pull("org/model")()
	time.Sleep(time.Second) // The replicas then name it for the whole file, and not for some pieces.
	s.check(holder.daemon.cmd.Process.Signal(syscall.SIGSTOP))
	finish := others[0].pull("org/model")
	s.await("status names the holder", func() bool {
		holdups := others[0].status().Holdups
		return len(holdups) == 1 && holdups[0].Addr == holder.listen
	})
	s.check(holder.daemon.cmd.Process.Signal(syscall.SIGCONT))
	finish()
}

package delivery

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

// startWorker starts a process as a launcher such as torchrun does: in a session of its own, and with no other descriptors
// than the first three. The file worker then has its ID.
const startWorker = `setsid bash -c 'for fd in {3..99}; do eval "exec $fd>&-"; done; echo $$ >worker; exec sleep 300' >/dev/null &
	until [ -s worker ]; do sleep 0.01; done; `

func (m machine) pidIn(path ...string) (pid int) {
	text, err := os.ReadFile(filepath.Join(path...))
	m.Must(err)
	_, err = fmt.Sscan(string(text), &pid)
	m.Must(err)
	return pid
}

func (m machine) worker(home string) *os.Process {
	p, err := os.FindProcess(m.pidIn(home, "worker"))
	m.Must(err)
	m.Cleanup(func() { _ = p.Kill() })
	return p
}

func runs(p *os.Process) bool {
	state, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", p.Pid))
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", p.Pid)) // The first may end before the others.
	return err == nil && (!strings.Contains(string(state), ") Z ") || len(threads) > 1)
}

func TestNoWorkerOutlivesTheHoldOfAKilledJob(t *testing.T) {
	for _, victim := range []string{"kettle", "the command's parent"} {
		t.Run(victim, func(t *testing.T) {
			m := newSmallMachine(t, public)
			alice := m.user(aliceUID)
			job, dir, _ := m.startJob(alice, public.Name, startWorker+"echo $PPID >parent; ")
			worker := m.worker(alice.Home)
			m.Must(syscall.Kill(map[string]int{"kettle": job.Process.Pid, "the command's parent": m.pidIn(alice.Home, "parent")}[victim], syscall.SIGKILL))
			_ = job.Wait()
			if m.awaitGone(dir); runs(worker) {
				t.Error("a worker runs on, and its folder is gone")
			}
		})
	}
}

func TestAWorkerThatOutlivesItsCommandKeepsItsFiles(t *testing.T) {
	m := newSmallMachine(t, public, other)
	alice := m.user(aliceUID)
	dir := alice.Run(3, "kettle", "run", public.Name, "--", "sh", "-c", "echo $KETTLE_PATH; exec 2>&-; "+startWorker+"exit 3").Stdout
	worker := m.worker(alice.Home)
	alice.Run(6, "kettle", "path", other.Name)
	m.Holds(dir, public.Name)
	m.Must(worker.Kill())
	m.awaitGone(dir)
}

func TestAJobKeepsItsDescriptorsAndGetsRarerSignals(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	alice := m.user(aliceUID)
	alice.Run(0, "sh", "-c", `"$0" run org/public -- sh -c 'echo a >&3; echo b >&4' 3>out 4>>out`, alice.Command("kettle").Path)
	if got := alice.Run(0, "cat", "out").Stdout; got != "a\nb" {
		t.Errorf("the job wrote %q", got)
	}
	for _, signal := range []syscall.Signal{syscall.SIGALRM, syscall.SIGXCPU, 40} {
		job, _, _ := m.startJob(m.user(aliceUID), public.Name, fmt.Sprintf(`trap "exit 7" %d; `, signal))
		m.Must(job.Process.Signal(signal))
		if _ = job.Wait(); job.ProcessState.ExitCode() != 7 {
			t.Errorf("after %v: %v", signal, job.ProcessState)
		}
	}
}

func TestAWorkerKeepsItsFilesThoughRunAndItsGuardAreKilledTogether(t *testing.T) {
	m := newSmallMachine(t, public, other)
	alice := m.user(aliceUID)
	job, dir, _ := m.startJob(alice, public.Name, startWorker+"echo $PPID >guard; ")
	worker := m.worker(alice.Home)
	guard, err := os.FindProcess(m.pidIn(alice.Home, "guard"))
	m.Must(err)
	m.Must(guard.Signal(syscall.SIGSTOP))
	m.Await("the guard has stopped", func() bool {
		state, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", guard.Pid))
		return strings.Contains(string(state), ") T ")
	})
	m.Must(job.Process.Kill())
	_ = job.Wait()
	m.Must(guard.Kill())
	var bug error
	m.Await("the worker or its folder has gone", func() bool {
		if _, err := os.Stat(dir); os.IsNotExist(err) && runs(worker) {
			bug = errors.New("a worker runs on, and its folder is gone")
		}
		return bug != nil || !runs(worker)
	})
	knownissue.Expect(t, bug)
}

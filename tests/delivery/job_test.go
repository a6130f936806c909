package delivery

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/keyrings"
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

// orphan starts a job with a worker, and kills run and its guard so that neither can act on the other's death.
func (m machine) orphan(u cluster.User) (dir string, worker *os.Process) {
	job, dir, pid := m.startJob(u, public.Name, startWorker+"echo $PPID >guard; ")
	worker = m.worker(u.Home)
	m.killRunAndGuard(u, job, dir, pid)
	return dir, worker
}

func (m machine) killRunAndGuard(u cluster.User, job *exec.Cmd, dir string, pid int) {
	guard, err := os.FindProcess(m.pidIn(u.Home, "guard"))
	m.Must(err)
	m.Must(guard.Signal(syscall.SIGSTOP))
	m.Await("the guard has stopped", func() bool {
		state, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", guard.Pid))
		return strings.Contains(string(state), ") T ")
	})
	m.Must(job.Process.Kill())
	_ = job.Wait()
	m.Must(guard.Kill())
	m.Await("the guard and the command have ended", func() bool { return !runs(guard) && !runs(&os.Process{Pid: pid}) })
	locks, _ := filepath.Glob(filepath.Join(dir, "..", ".lock*"))
	for _, lock := range locks {
		m.Me().Run(0, "flock", lock, "true") // The command's last child may still have it.
	}
}

func TestAWorkerKeepsItsFilesThoughRunAndItsGuardAreKilledTogether(t *testing.T) {
	m := newSmallMachine(t, public, other)
	alice := m.user(aliceUID)
	dir, worker := m.orphan(alice)
	for range 2 {
		alice.Run(6, "kettle", "path", other.Name)
		m.Holds(dir, public.Name)
		m.restart()
	}
	m.Must(worker.Kill())
	alice.Run(0, "kettle", "unhold", public.Name)
	m.awaitGone(dir)
}

func TestTheNextJobHasTheRoomOfOneThatWasKilledWhole(t *testing.T) {
	m := newSmallMachine(t, public, other)
	keyrings.Need(t)
	alice := m.user(aliceUID)
	dir, worker := m.orphan(alice)
	m.Must(worker.Kill())
	m.awaitGone(dir)
	alice.Run(0, "kettle", "run", other.Name, "--", "true")
}

func TestAJobKeepsItsFilesThoughItsLockIsDeleted(t *testing.T) {
	m := newSmallMachine(t, public, other)
	alice := m.user(aliceUID)
	job, dir, _ := m.startJob(alice, public.Name, "")
	defer func() { _, _ = job.Process.Signal(syscall.SIGTERM), job.Wait() }()
	m.node.Kill()
	m.Me().Run(0, "sh", "-c", `rm "$0"/../.lock*`, dir)
	m.node.Boot()
	m.contains(alice.Run(6, "kettle", "path", other.Name).Stderr, "kettle unhold")
	m.Holds(dir, public.Name)
}

func TestAPullInAJobGetsTheCommitThatTheJobHolds(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	held := m.Hub.Versions(public.Name, hub.DefaultBranch)[0].Commit
	_, err := m.Hub.Commit(public.Name, hub.DefaultBranch, other.Files)
	m.Must(err)
	alice := m.user(aliceUID)
	const script = `basename $($0 download org/public); cat $HF_HUB_CACHE/*/refs/main; echo; $0 run org/public -- sh -c 'cat $HF_HUB_CACHE/*/refs/main'`
	got := alice.Run(0, "kettle", "run", public.Name+"@"+held, "--", "sh", "-ec", script, alice.Command("kettle").Path).Stdout
	if got != held+"\n"+held+"\n"+held {
		t.Errorf("the job holds %s, and its main means:\n%s", held, got)
	}
}

func TestAJobsCacheGivesEverySpellingOfANameTheHeldCommit(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	held := m.Hub.Versions(public.Name, hub.DefaultBranch)[0].Commit
	alice := m.user(aliceUID)
	alice.Run(0, "sh", "-c", "mkdir -p mine/models--ORG--Public/refs; echo older >mine/models--ORG--Public/refs/main")
	alice = alice.With("HF_HUB_CACHE=" + filepath.Join(alice.Home, "mine"))
	if got := alice.Run(0, "kettle", "run", public.Name, "--", "sh", "-c", "cat $HF_HUB_CACHE/models--ORG--Public/refs/main").Stdout; got != held {
		t.Errorf("the job holds %s, and the other spelling means %s", held, got)
	}
}

func TestAHoldOfARepositorysFolderHasOnlyTheNamedFiles(t *testing.T) {
	m := newMachine(t, daemonUID, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "top", Size: 9}, {Path: "sub/a", Size: 9}, {Path: "sub/b", Size: 9}}})
	alice := m.user(aliceUID)
	dir := alice.Run(0, "kettle", "path", "hf://org/model/sub", "sub/a").Stdout
	if got := alice.Run(0, "sh", "-c", `cd "$0" && find . -type f`, dir).Stdout; got != "./sub/a" {
		t.Errorf("the folder has %q", got)
	}
	alice.Run(3, "kettle", "path", "hf://org/model/sub", "sub/missing")
	alice.Run(3, "kettle", "path", "hf://org/model/sub", "top")
	alice.Run(0, "kettle", "path", "hf://org/model/top", "top")
}

func TestWhatANameMeansInAJobIsSaidAndNotWrittenToAnotherCache(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	held := m.Hub.Versions(public.Name, hub.DefaultBranch)[0].Commit
	alice := m.user(aliceUID)
	r := alice.Run(0, "kettle", "run", "-q", public.Name+"@"+held, "--", alice.Command("kettle").Path, "pull", "-q", public.Name, "--cache-dir", "mine")
	m.contains(r.Stderr, "which this job holds")
	if refs, _ := filepath.Glob(filepath.Join(alice.Home, "mine", "*", "refs", "*")); len(refs) > 0 {
		t.Errorf("the pull has left %q", refs)
	}
}

func TestAJobFindsWhatItHoldsFromAnotherFolderThoughTMPDIRIsRelative(t *testing.T) {
	alice := newMachine(t, daemonUID, public).user(aliceUID)
	alice.Run(0, "mkdir", "tmp")
	alice.With("TMPDIR=tmp").Run(0, "kettle", "run", public.Name, "--", "sh", "-c",
		`cd / && cat "$KETTLE_JOB_NAMES" "$HF_HUB_CACHE"/*/refs/main`)
}

package delivery

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

var other = hub.Repo{Name: "org/other", Files: []hub.File{{Path: "sub/other.bin", Size: 2 << 20}}}

// newSmallMachine has room for the weights of one repository.
func newSmallMachine(t *testing.T, repos ...hub.Repo) machine {
	c := cluster.New(t, 0, repos...)
	c.User(aliceUID) // skips the test without root
	return machine{c, c.User(daemonUID).Serve("--quota", "3MiB")}
}

// user returns a user whose commands find the daemon.
func (m machine) user(uid int) cluster.User { return m.User(uid).With("KETTLE_DATA=" + m.node.Data) }

func (m machine) contains(text string, parts ...string) {
	m.Helper()
	for _, part := range parts {
		if !strings.Contains(text, part) {
			m.Errorf("no %q in:\n%s", part, text)
		}
	}
}

func (m machine) awaitGone(dir string) {
	m.Helper()
	m.Await(dir+" is gone", func() bool {
		_, err := os.Stat(dir)
		return os.IsNotExist(err)
	})
}

// startJob runs a script under kettle run, and returns once it is running, with its folder and its process.
func (m machine) startJob(u cluster.User, repo, script string) (job *exec.Cmd, dir string, pid int) {
	const announce = `echo $$ $KETTLE_PATH >starting; mv starting started; `
	job = u.With("TMPDIR="+u.Home).Command("kettle", "run", repo, "--", "sh", "-c", script+announce+"while :; do sleep 0.05; done")
	m.Must(job.Start())
	m.Await("the job runs", func() bool {
		text, _ := os.ReadFile(filepath.Join(u.Home, "started"))
		_, err := fmt.Sscan(string(text), &pid, &dir)
		return err == nil
	})
	return job, dir, pid
}

func TestAPathIsReadOnlyAndOutlastsEvictionAndRestarts(t *testing.T) {
	m := newSmallMachine(t, public, other)
	alice, bob, root := m.user(aliceUID), m.user(bobUID), m.user(0)
	dir := alice.Run(0, "kettle", "path", public.Name).Stdout
	m.Holds(dir, public.Name)
	if !m.linked(dir, shard) && !hasReflinks(m.node.Home) {
		t.Error("the weights are a copy")
	}
	for _, change := range []string{"touch new", "rm -f config.json", "echo >>config.json", "chmod u+w " + shard} {
		if alice.Start("sh", "-c", "cd "+dir+" && "+change)().Code == 0 {
			t.Errorf("she can %s", change)
		}
	}
	m.restart()
	holder := "held by user " + strconv.Itoa(aliceUID)
	m.contains(bob.Run(6, "kettle", "path", other.Name).Stderr, "2.0 MiB "+holder)
	m.contains(root.Run(0, "kettle", "gc", "--unused-for", "1ns").Stdout, "Removed 0 files", holder)
	m.contains(root.Run(5, "kettle", "rm", public.Name).Stderr, "are held")
	m.contains(bob.Run(0, "kettle", "unhold", public.Name).Stdout, holder)
	m.contains(bob.Run(0, "kettle", "ls").Stdout, holder+" until")
	m.contains(root.Start("kettle", "doctor")().Stdout, holder)
	if again := alice.Run(0, "kettle", "path", public.Name, "--hold", "1ms").Stdout; again != dir {
		t.Errorf("the folder was %s, and is now %s", dir, again)
	}
	bob.Run(6, "kettle", "path", other.Name) // A shorter hold does not cut a longer one.
	m.Holds(dir, public.Name)

	m.contains(alice.Run(0, "kettle", "unhold", public.Name).Stdout, "not held any more")
	m.awaitGone(dir)
	m.Holds(bob.Run(0, "kettle", "path", other.Name).Stdout, other.Name)
}

func TestAHoldRunsOut(t *testing.T) {
	m := newSmallMachine(t, public, other)
	alice := m.user(aliceUID)
	m.awaitGone(alice.Run(0, "kettle", "path", public.Name, "--hold", "100ms").Stdout)
	alice.Run(0, "kettle", "path", other.Name)
}

func TestAKilledJobsHoldEnds(t *testing.T) {
	for _, victim := range []string{"kettle", "the command"} {
		t.Run(victim, func(t *testing.T) {
			m := newSmallMachine(t, public, other)
			alice := m.user(aliceUID)
			job, dir, pid := m.startJob(alice, public.Name, "echo $PPID >guard; ")
			guard, err := os.FindProcess(m.pidIn(alice.Home, "guard"))
			m.Must(err)
			m.restart()
			alice.Run(6, "kettle", "path", other.Name)
			m.contains(alice.Run(0, "kettle", "unhold", public.Name).Stdout, "for a job")
			m.Holds(dir, public.Name)

			m.Must(syscall.Kill(map[string]int{"kettle": job.Process.Pid, "the command": pid}[victim], syscall.SIGKILL))
			_ = job.Wait()
			if code := job.ProcessState.ExitCode(); victim != "kettle" && code != 128+9 {
				t.Errorf("exit code %d", code)
			}
			m.Await("the job's last process has ended", func() bool { return !runs(guard) })
			alice.Run(0, "kettle", "path", other.Name)
			m.awaitGone(dir)
			m.Await("the command has ended", func() bool {
				state, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
				return err != nil || strings.Contains(string(state), ") Z ")
			})
		})
	}
}

func TestAJobGetsSignalsAndGivesItsStatus(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	for status, signal := range map[int]syscall.Signal{7: syscall.SIGTERM, 8: syscall.SIGUSR1} {
		alice := m.user(aliceUID)
		alice = alice.With("XDG_CACHE_HOME=" + m.User(aliceUID).Home) // The hook for Python stays there.
		job, _, _ := m.startJob(alice, public.Name, `trap "exit 7" TERM; trap "exit 8" USR1; `)
		m.Must(job.Process.Signal(signal))
		_ = job.Wait()
		if code := job.ProcessState.ExitCode(); code != status {
			t.Errorf("after %v, exit code %d", signal, code)
		}
		if left := alice.Run(0, "ls", "-A").Stdout; left != "started" {
			t.Errorf("the job left %q", left)
		}
	}
	alice := m.user(aliceUID)
	alice.Run(127, "kettle", "run", public.Name, "--", "no-such-program")
	alice.Run(3, "kettle", "run", public.Name+"@absent", "--", "true")
	alice.Run(2, "kettle", "run", public.Name, "true")
}

func TestAJobsCacheHasTheHeldRepositoriesAndTheUsersOwn(t *testing.T) {
	m := newMachine(t, daemonUID, public, other, gated)
	alice := m.user(aliceUID).With("HF_TOKEN=" + token)
	alice.Run(0, "kettle", "pull", other.Name)
	const script = `for name in public gated other; do
		repo=$HF_HUB_CACHE/models--org--$name
		cp -rL $repo/snapshots/$(cat $repo/refs/main) $name
	done
	cp -r $KETTLE_PATH first; cp -r $KETTLE_PATH_2 second`
	alice.Run(0, "kettle", "run", public.Name, gated.Name, "--", "sh", "-ec", script)
	for dir, repo := range map[string]hub.Repo{"public": public, "gated": gated, "other": other, "first": public, "second": gated} {
		m.Holds(filepath.Join(alice.Home, dir), repo.Name)
	}
	if cached := alice.Run(0, "ls", ".cache/huggingface/hub").Stdout; cached != "models--org--other" {
		t.Errorf("her own cache has %q", cached)
	}
}

func TestAPrivateHoldIsOnlyItsUsers(t *testing.T) {
	for name, daemon := range map[string]int{"root": 0, "own user": daemonUID} {
		t.Run(name, func(t *testing.T) {
			m := newMachine(t, daemon, gated)
			alice, bob := m.user(aliceUID).With("HF_TOKEN="+token), m.user(bobUID)
			dir := alice.Run(0, "kettle", "path", gated.Name).Stdout
			for _, f := range gated.Files {
				if !reads(alice, dir, f.Path) || reads(bob, dir, f.Path) {
					t.Errorf("the wrong users can read %s", f.Path)
				}
			}
			bob.Run(4, "kettle", "path", gated.Name)
			m.contains(alice.Run(0, "kettle", "ls").Stdout, gated.Name)
			if seen := bob.Run(0, "kettle", "ls", "--json").Stdout; strings.Contains(seen, gated.Name) {
				t.Errorf("he sees its name: %s", seen)
			}
		})
	}
}

func TestWhatRootDoesToItsHoldReachesNobodyElseAndIsRepaired(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	root := m.user(0)
	roots := root.Run(0, "kettle", "path", public.Name).Stdout
	hers := m.user(aliceUID).Run(0, "kettle", "path", public.Name).Stdout
	for _, f := range public.Files {
		scribble(m.Cluster, filepath.Join(roots, f.Path))
	}
	m.Holds(hers, public.Name)
	m.Holds(root.Run(0, "kettle", "path", public.Name).Stdout, public.Name)
}

func TestAJobRunsWithoutADaemon(t *testing.T) {
	c := cluster.New(t, 0, public)
	me := c.Me()
	me = me.With("KETTLE_HUB="+c.Hub.URL(cluster.Site), "KETTLE_DATA="+filepath.Join(me.Home, "data"))
	const script = `$0 gc --unused-for 1ns && cp $KETTLE_PATH/* .`
	me.Run(0, "kettle", "run", public.Name, "--", "sh", "-c", script, me.Command("kettle").Path)
	c.Holds(me.Home, public.Name)
	if said := me.Run(0, "kettle", "gc", "--unused-for", "1ns").Stdout; !strings.Contains(said, "Removed 2 files") {
		t.Error(said)
	}
}

func TestLsAndGcSayWhoseLinksKeepTheSpace(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	alice, root := m.user(aliceUID), m.user(0)
	dir := alice.Run(0, "kettle", "pull", public.Name, "--to", "got").Stdout
	m.restart()
	name := "user " + strconv.Itoa(aliceUID)
	m.contains(root.Run(0, "kettle", "ls").Stdout, name+": "+dir)
	m.contains(root.Run(0, "kettle", "gc").Stdout, "2.0 MiB shared with delivered copies of "+name)
	if seen := m.user(bobUID).Run(0, "kettle", "ls").Stdout; strings.Contains(seen, dir) || !strings.Contains(seen, name) {
		t.Errorf("another user sees:\n%s", seen)
	}
	m.Must(os.RemoveAll(dir))
	// XFS frees a deleted file's blocks in the background.
	m.Await("ls no longer names her", func() bool { return !strings.Contains(root.Run(0, "kettle", "ls").Stdout, name) })
}

func TestTheSlurmScriptRunsEveryTaskOnItsMachinesCopy(t *testing.T) {
	c := cluster.New(t, 0, public)
	nodes, me := c.Serve(2), c.Me()
	// This srun starts four tasks on each machine.
	const srun = `#!/bin/sh
		shift
		for data in $MACHINES $MACHINES $MACHINES $MACHINES; do KETTLE_DATA=$data "$@" & tasks="$tasks $!"; done
		for task in $tasks; do wait $task || exit; done`
	me.Run(0, "sh", "-c", `echo "$0" >srun && chmod +x srun && ln -s "$1" kettle`, srun, me.Command("kettle").Path)
	script, err := filepath.Abs("../../deploy/slurm/train.sbatch")
	c.Must(err)
	const task = `case $KETTLE_PATH in $KETTLE_DATA/*) cp -rL $HF_HUB_CACHE/*/snapshots/* task$$;; *) exit 1;; esac`
	me.Run(0, "env", "PATH="+me.Home+":"+os.Getenv("PATH"), "MACHINES="+nodes[0].Data+" "+nodes[1].Data,
		"bash", script, public.Name, "sh", "-c", task)
	tasks, _ := filepath.Glob(filepath.Join(me.Home, "task*"))
	if len(tasks) != 8 {
		t.Errorf("%d tasks ran", len(tasks))
	}
	for _, dir := range tasks {
		c.Holds(dir, public.Name)
	}
}

func TestAHoldIsNotGivenOutWithAFileThatRootHasAdded(t *testing.T) {
	m := newMachine(t, 0, other)
	root := m.user(0)
	dir := root.Run(0, "kettle", "path", other.Name).Stdout
	added := filepath.Join(dir, "sub", "adapter_config.json")
	m.Must(os.WriteFile(added, nil, 0o644))
	m.contains(root.Run(7, "kettle", "path", other.Name).Stderr, added)
	root.Run(7, "kettle", "run", other.Name, "--", "true")
	m.Must(os.Remove(added))
	m.Holds(root.Run(0, "kettle", "path", other.Name).Stdout, other.Name)
}

func TestWhatARootJobLeavesInItsFolderStopsNoLaterJob(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	root := m.user(0)
	job, _, _ := m.startJob(root, public.Name, "mkdir $KETTLE_PATH/__pycache__; touch $KETTLE_PATH/__pycache__/a.pyc; ")
	root.Run(0, "kettle", "run", public.Name, "--", "sh", "-c", "mkdir $KETTLE_PATH/out; touch $KETTLE_PATH/out/log")
	_, _ = job.Process.Signal(syscall.SIGTERM), job.Wait()
	var r cluster.Result
	m.Await("the hold has ended, and another is given", func() bool {
		r = root.Start("kettle", "path", public.Name)()
		return r.Code == 0
	})
	m.Holds(r.Stdout, public.Name)
}

func TestUnholdSaysThatAFolderWithoutARecordStays(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	alice := m.user(aliceUID)
	dir := alice.Run(0, "kettle", "path", public.Name).Stdout
	alice.Run(0, "kettle", "ls") // The listing has been saved.
	m.node.Kill()
	m.Me().Run(0, "sh", "-c", `rm "$0"/../.record*`, dir)
	m.node.Boot()
	m.contains(alice.Run(0, "kettle", "unhold", public.Name).Stdout, "lost the records of 1")
	m.Holds(dir, public.Name)
	alice.Run(0, "kettle", "path", public.Name)
	alice.Run(0, "kettle", "unhold", public.Name)
	m.awaitGone(dir)
}

func TestAHoldOutlastsANodeInAnotherTimeNamespace(t *testing.T) {
	c := cluster.New(t, 0, public)
	c.User(aliceUID) // skips the test without root
	me := c.Me()
	if me.Start("unshare", "--time", "--fork", "true")().Code != 0 {
		t.Skip("this test needs time namespaces")
	}
	me = me.With("KETTLE_HUB="+c.Hub.URL(cluster.Site), "KETTLE_DATA="+filepath.Join(me.Home, "data"))
	dir := me.Run(0, "kettle", "path", public.Name, "--hold", "1h").Stdout
	me.Run(0, "unshare", "--time", "--fork", "--boottime", "7200", me.Command("kettle").Path, "gc")
	c.Holds(dir, public.Name)
}

package delivery

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"unsafe"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// refuse makes a system call fail in the processes that the test's goroutine starts, as it does on some filesystems.
func refuse(c *cluster.Cluster, call uint32, with unix.Errno) {
	filterCall(c, call, unix.SECCOMP_RET_ERRNO|uint32(with))
}

func filterCall(c *cluster.Cluster, call, action uint32) {
	runtime.LockOSThread() // The thread ends with the test, and the filter with it.
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: call, Jf: 1},
		{Code: unix.BPF_RET, K: action},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	c.Must(unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		c.Fatal(errno)
	}
}

func TestACacheWithoutSymbolicLinksGetsPlainFiles(t *testing.T) {
	c := cluster.New(t, 0, other)
	refuse(c, unix.SYS_SYMLINKAT, unix.EOPNOTSUPP)
	snapshot := c.Me().With("HF_ENDPOINT="+c.Hub.URL(cluster.Site)).Run(0, "kettle", "pull", other.Name).Stdout
	c.Holds(snapshot, other.Name)
	if _, err := os.Readlink(filepath.Join(snapshot, other.Files[0].Path)); err == nil {
		t.Error("the pull could make links")
	}
}

func TestAPullRightAfterAJobTakesNoCopy(t *testing.T) {
	c := cluster.New(t, 0, other)
	u := c.Me().With("KETTLE_DATA=" + c.Serve(1)[0].Data)
	u.Run(0, "kettle", "run", other.Name, "--", "true")
	if r := u.Run(0, "kettle", "pull", other.Name, "--to", "out"); strings.Contains(r.Stderr, "Copying") {
		t.Error(r.Stderr)
	}
}

func TestAUserWithNoHomeNeedsOnlyACacheFolder(t *testing.T) {
	c := cluster.New(t, 0, other)
	u := c.User(aliceUID).With("HOME=/", "HF_ENDPOINT="+c.Hub.URL(cluster.Site))
	c.Holds(u.Run(0, "kettle", "pull", other.Name, "--cache-dir", "cache").Stdout, other.Name)
}

func TestAHomeWithoutSocketsIsNamedAsTheCause(t *testing.T) {
	c := cluster.New(t, 0, other)
	refuse(c, unix.SYS_BIND, unix.EOPNOTSUPP)
	if r := c.Me().With("HF_ENDPOINT="+c.Hub.URL(cluster.Site)).Run(7, "kettle", "pull", other.Name); !strings.Contains(r.Stderr, "needs sockets") {
		t.Error(r.Stderr)
	}
}

func TestAFilterThatKillsForKeyringsKillsNeitherJobNorDaemon(t *testing.T) {
	m := newSmallMachine(t, public, other)
	alice := m.user(aliceUID)
	dir, _ := m.orphan(alice)
	filterCall(m.Cluster, unix.SYS_KEYCTL, unix.SECCOMP_RET_KILL_PROCESS)
	m.restart()
	alice.Run(6, "kettle", "path", other.Name)
	alice.Run(0, "kettle", "run", public.Name, "--", "true")
	m.Holds(dir, public.Name)
}

func TestAContainersJobThatIsKilledWholeFreesItsRoom(t *testing.T) {
	m := newSmallMachine(t, public, other)
	alice := m.user(aliceUID)
	mounts, err := mountinfo.GetMounts(mountinfo.FSTypeFilter("cgroup2"))
	if m.Must(err); len(mounts) == 0 {
		t.Skip("this test needs control groups of version 2")
	}
	groups, err := os.ReadFile("/proc/self/cgroup")
	m.Must(err)
	_, own, _ := strings.Cut(string(groups), "0::/") // That line is the last.
	group, err := os.MkdirTemp(filepath.Join(mounts[0].Mountpoint, strings.TrimSpace(own)), "kettle-test-")
	if err != nil {
		t.Skipf("this test needs the right to make a control group: %v", err)
	}
	defer m.Await("the group is removed", func() bool { return os.Remove(group) == nil })
	m.Must(os.Chmod(group, 0o755))
	entrance, err := os.Open(group)
	m.Must(err)
	defer entrance.Close()
	job := alice.With("TMPDIR="+alice.Home).Command("kettle", "run", public.Name, "--", "sh", "-c", "echo $KETTLE_PATH; exec sleep 300")
	job.SysProcAttr.Cloneflags, job.SysProcAttr.UseCgroupFD, job.SysProcAttr.CgroupFD = unix.CLONE_NEWPID, true, int(entrance.Fd())
	output, err := job.StdoutPipe()
	m.Must(errors.Join(err, job.Start()))
	var dir string
	_, err = fmt.Fscan(output, &dir)
	_, _ = job.Process.Kill(), job.Wait() // The kernel kills the rest of its namespace.
	m.Must(err)
	m.awaitGone(dir)
	alice.Run(0, "kettle", "run", other.Name, "--", "true")
}

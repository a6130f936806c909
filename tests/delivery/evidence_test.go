package delivery

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnEditThroughAMappingIsNoticed(t *testing.T) {
	c := cluster.New(t, 0, public)
	me, dir := c.Me().With("KETTLE_DATA="+c.Serve(1)[0].Data), elsewhere(c)
	me.Run(0, "kettle", "pull", public.Name, "--to", dir)

	file, err := os.OpenFile(filepath.Join(dir, shard), os.O_RDWR, 0)
	c.Must(err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	c.Must(err)
	t.Log("the first byte is", mapping[0]) // On tmpfs, a write to a page that has been read moves no time.
	mapping[0]++
	c.Must(unix.Munmap(mapping))

	me.Run(0, "kettle", "pull", public.Name, "--to", dir)
	c.Holds(dir, public.Name)
}

// The owner of a folder can make out a stamp to root, for whatever she has put there.
func TestAStampInAnotherUsersFolderIsNotEvidence(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	dir := m.pull(m.User(aliceUID), "022", public.Name, "--copy", "--to", "got")
	attribute := func(uid int) string {
		return fmt.Sprintf("user.kettle.pull.ok%.6x", sha256.Sum256(fmt.Append(nil, uid, "/", shard)))
	}
	stamp := make([]byte, 256)
	size, err := unix.Getxattr(dir, attribute(aliceUID), stamp)
	if err != nil {
		t.Skip("this disk has no extended attributes:", err)
	}
	content, err := os.ReadFile(filepath.Join(dir, shard))
	m.Must(err)
	fingerprint := func() []byte {
		file := m.stat(dir, shard)
		key := fmt.Sprintf("sha256-%x-%d", sha256.Sum256(content), len(content))
		sum := sha256.Sum256(fmt.Appendln(nil, key, false, false, file.Ino, file.Size, file.Mtim.Nano(), file.Ctim.Nano()))
		return sum[:12]
	}
	if !strings.HasPrefix(string(stamp), string(fingerprint())) {
		t.Fatal("stamps have changed their form, and this test can no longer forge one")
	}
	scribble(m.Cluster, filepath.Join(dir, shard))
	copy(stamp, fingerprint())
	m.Must(unix.Setxattr(dir, attribute(0), stamp[:size], 0))

	m.pull(m.Me(), "022", public.Name, "--copy", "--to", dir)
	m.Holds(dir, public.Name)
}

func TestRootFollowsNoLinkOutOfAUsersFolder(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	const repo = "cache/models--org--public"
	for _, link := range []string{"cache", repo, repo + "/blobs", repo + "/refs", repo + "/snapshots", repo + "/trees"} {
		alice, root := m.User(aliceUID), m.Me()
		alice.Run(0, "mkdir", "-p", filepath.Dir(link))
		alice.Run(0, "ln", "-s", root.Home, link)
		r := root.Start("kettle", "pull", "--data", m.node.Data, public.Name, "--cache-dir", alice.Home+"/cache")()
		written := root.Run(0, "find", ".", "-mindepth", "1", "-not", "-path", "./.local*").Stdout
		if r.Code == 0 || written != "" {
			t.Errorf("with a link at %s, the pull exited with %d, and wrote %q", link, r.Code, written)
		}
	}
}

func TestAPipeInTheCacheHangsNoPull(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	const repo = "cache/models--org--public"
	for _, uid := range []int{0, aliceUID} {
		for _, pipe := range []string{repo, repo + "/blobs", repo + "/refs/main", repo + "/refs/other"} {
			alice := m.User(aliceUID)
			alice.Run(0, "mkdir", "-p", filepath.Dir(pipe))
			alice.Run(0, "mkfifo", pipe)
			pull := m.User(uid).Command("kettle", "pull", "--data", m.node.Data, public.Name, "--prune",
				"--cache-dir", alice.Home+"/cache")
			m.Must(pull.Start())
			patience := time.AfterFunc(20*time.Second, func() { _ = pull.Process.Kill() })
			err := pull.Wait()
			if replaced := pipe == repo+"/refs/main"; !patience.Stop() || (err == nil) != replaced {
				t.Fatalf("with a pipe at %s, the pull of user %d ended with %v", pipe, uid, err)
			}
		}
	}
}

func TestAUsersOwnLinksAreFollowed(t *testing.T) {
	m := newMachine(t, daemonUID, public)
	for _, uid := range []int{aliceUID, 0} {
		user, disk := m.User(uid), m.User(uid).Home
		user.Run(0, "ln", "-s", disk, "got")
		m.pull(user, "022", public.Name, "--to", "got")
		m.Holds(disk+"/", public.Name)
	}
}

func TestAPullWithoutADaemonSaysSo(t *testing.T) {
	c := cluster.New(t, 0, public)
	me := c.Me().With("KETTLE_HUB=" + c.Hub.URL(cluster.Site))
	for data, alone := range map[string]bool{"own": true, c.Serve(1)[0].Data: false} {
		said := me.Run(0, "kettle", "pull", "--data", data, public.Name).Stderr
		if strings.Contains(said, "goes to the origin alone") != alone {
			t.Errorf("with the data folder %s, the pull said: %s", data, said)
		}
	}
}

// The daemon and the user share a /var/lib of their own.
func TestOtherUsersFindADaemonThatRootStartsWithNoDataFolder(t *testing.T) {
	c := cluster.New(t, 0)
	alice, root := c.User(aliceUID), c.Me()
	c.Must(os.WriteFile(filepath.Join(root.Home, "key"), []byte(c.Key.Text()), 0o600))
	const script = `mount -t tmpfs -o mode=755 none /var/lib || exit 77
		umask 077
		$0 serve --site paris --listen $1 --key-file key & trap "kill $!" EXIT
		for try in $(seq 100); do
			HOME=$2 setpriv --reuid $3 --regid $3 --clear-groups $0 status && exit
			sleep 0.1
		done
		exit 1`
	listen := fmt.Sprintf("127.77.%d.%d:7400", os.Getpid()>>8&255, os.Getpid()&255)
	cmd := root.Command("sh", "-c", script, root.Command("kettle").Path, listen, alice.Home, fmt.Sprint(aliceUID))
	cmd.SysProcAttr = &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
	said, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil || cmd.ProcessState.ExitCode() == 77 {
		cluster.Missing(t, "the right to mount")
	}
	if err != nil {
		t.Errorf("%v: %s", err, said)
	}
}

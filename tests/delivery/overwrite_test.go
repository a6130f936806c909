package delivery

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestRootsWritesReachNoOtherDeliveryOrHoldOfItsOwn(t *testing.T) {
	m := newMachine(t, 0, public)
	first := m.pull(m.Me(), "022", public.Name, "--to", "got")
	if m.pull(m.Me(), "022", public.Name, "--to", first, "--force-download"); !m.linked(first, shard) {
		t.Error("root's first delivery takes a second copy")
	}
	second := m.pull(m.Me(), "022", public.Name, "--to", "got")
	held := m.user(0).Run(0, "kettle", "path", public.Name).Stdout
	m.overwrite(first, shard)
	m.Holds(second, public.Name)
	m.Holds(held, public.Name)
}

func TestRootsWritesReachNoPinnedFile(t *testing.T) {
	m := newMachine(t, 0, public)
	root := m.user(0)
	before := m.pull(m.Me(), "022", public.Name, "--to", "got")
	root.Run(0, "kettle", "pin", public.Name)
	m.restart()
	after := m.pull(m.Me(), "022", public.Name, "--to", "got")
	held := root.Run(0, "kettle", "path", public.Name).Stdout
	for _, dir := range []string{before, after, held} {
		m.overwrite(dir, shard)
	}
	m.Inject(hub.Fault{Kind: hub.Stall, Path: shard})
	root.Run(0, "kettle", "unhold", public.Name) // The hold itself is damaged.
	root.Run(0, "kettle", "verify")
	hers := m.pull(m.User(aliceUID), "022", public.Name, "--to", "got")
	m.Holds(hers, public.Name)
	if root.Run(0, "kettle", "pin", public.Name); m.linked(hers, shard) {
		t.Error("root could save over the pin through her link")
	}
}

func TestSavingOverAnAddedOriginalReachesNoPinnedFile(t *testing.T) {
	m := newMachine(t, 0)
	root := m.user(0)
	original := filepath.Join(root.Home, shard)
	var id string
	for range 2 { // The second time, it is pinned before it is added.
		m.Must(os.RemoveAll(original))
		m.Must(os.WriteFile(original, []byte(strings.Repeat("weights", 1<<18)), 0o444))
		if added := root.Run(0, "kettle", "add", original).Stdout; id == "" {
			id = added
			root.Run(0, "kettle", "pin", id)
		}
		m.overwrite(original)
		root.Run(0, "kettle", "verify", id)
	}
}

func TestAnOpenDescriptorOfRootsReachesNoLaterDelivery(t *testing.T) {
	m := newMachine(t, 0, public)
	roots := filepath.Join(m.pull(m.Me(), "022", public.Name, "--to", "got"), shard)
	file, err := os.OpenFile(roots, os.O_WRONLY, 0)
	m.Must(err)
	defer file.Close()
	m.Must(os.Remove(roots))
	hers := m.pull(m.User(aliceUID), "022", public.Name, "--to", "got")
	_, err = file.WriteString("fine-tuned")
	m.Must(err)
	m.Holds(hers, public.Name)
}

func TestAJobsEndpointDoesNotServeWhatTheJobHasSavedOver(t *testing.T) {
	m := newMachine(t, 0, public)
	root := m.user(0)
	job, dir, _ := m.startJob(root, public.Name, "echo $HF_ENDPOINT >endpoint; ")
	defer func() { _, _ = job.Process.Signal(syscall.SIGTERM), job.Wait() }()
	endpoint, err := os.ReadFile(filepath.Join(root.Home, "endpoint"))
	m.Must(err)
	want, err := os.ReadFile(filepath.Join(dir, shard))
	m.Must(err)
	scribble(m.Cluster, filepath.Join(dir, shard))

	response, err := web.Client.Get(strings.TrimSpace(string(endpoint)) + "/" + public.Name + "/resolve/main/" + shard)
	m.Must(err)
	defer response.Body.Close()
	if got, err := io.ReadAll(response.Body); err != nil || !bytes.Equal(got, want) {
		t.Errorf("the endpoint answers %s with other bytes (%v)", response.Status, err)
	}
}

func TestAHoldIsTakenOffAnInodeThatAnOlderBuildLetRootShare(t *testing.T) {
	m := newMachine(t, 0, public)
	root := m.user(0)
	held := root.Run(0, "kettle", "path", public.Name).Stdout
	m.Must(os.Link(filepath.Join(held, shard), filepath.Join(root.Home, shard)))
	root.Run(0, "kettle", "path", public.Name)
	m.overwrite(root.Home, shard)
	m.Holds(held, public.Name)
}

func TestAPinThatFindsNoRoomForItsCopyFailsAndIsWarnedOf(t *testing.T) {
	m := newMachine(t, 0, public)
	root := m.user(0)
	m.pull(root, "022", public.Name, "--to", "got")
	root.Run(0, "kettle", "pin", public.Name)
	stored, _ := filepath.Glob(filepath.Join(m.node.Data, "store", "content", "sha256-*.sealed"))
	m.node.Restart("--keep-free", "1000TiB")
	m.Must(os.Link(stored[0], filepath.Join(root.Home, shard)))
	m.contains(root.Run(6, "kettle", "pin", public.Name).Stderr, "saving over", shard)
	warns := func() bool { return strings.Contains(m.node.Status(), "would destroy a kept one") }
	m.Await("status warns", warns)
	root.Run(0, "kettle", "unpin", public.Name)
	m.Await("the warning ends", func() bool { return !warns() })
}

func TestRootsWriteToAnotherUsersDeliveryReachesNoPinnedFile(t *testing.T) {
	m := newMachine(t, 0, public)
	root := m.user(0)
	before := m.pull(m.User(aliceUID), "022", public.Name, "--to", "got")
	root.Run(0, "kettle", "pin", public.Name)
	m.overwrite(before, shard)
	root.Run(0, "kettle", "verify")
	m.overwrite(m.pull(m.User(bobUID), "022", public.Name, "--to", "got"), shard)
	root.Run(0, "kettle", "verify")
	m.overwrite(m.user(bobUID).Run(0, "kettle", "path", public.Name).Stdout, shard)
	root.Run(0, "kettle", "unhold", public.Name) // The hold itself is damaged.
	root.Run(0, "kettle", "verify")
}

func TestRootsWriteToAnotherUsersFolderReachesNoHold(t *testing.T) {
	pull := func(m machine) string { return m.pull(m.User(aliceUID), "022", public.Name, "--to", "got") }
	hold := func(m machine) string { return m.user(aliceUID).Run(0, "kettle", "path", public.Name).Stdout }
	for name, get := range map[string]func(machine) string{"a delivery": pull, "a hold": hold} {
		for _, order := range []string{"before", "after"} {
			t.Run(name+" "+order, func(t *testing.T) {
				m := newMachine(t, 0, public)
				var hers string
				if order == "before" {
					hers = get(m)
				}
				his := m.user(bobUID).Run(0, "kettle", "path", public.Name).Stdout
				if order == "after" {
					hers = get(m)
				}
				m.overwrite(hers, shard)
				m.Holds(his, public.Name)
			})
		}
	}
}

func TestRootsWriteToOneUsersDeliveryReachesNoOtherUsers(t *testing.T) {
	m := newMachine(t, 0, public)
	hers := m.pull(m.User(aliceUID), "022", public.Name, "--to", "got")
	his := m.pull(m.User(bobUID), "022", public.Name, "--to", "got")
	again := m.pull(m.User(aliceUID), "022", public.Name)
	m.overwrite(hers, shard)
	m.Holds(his, public.Name)
	m.Holds(again, public.Name)
}

package delivery

import (
	"bufio"
	"net/http"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestAWatcherWithoutRoomMakesItsMachineUnready(t *testing.T) { watchWithoutRoom(t, 0, false) }

func TestAUsersWatcherWithoutRoomIsShownButStallsNoRollout(t *testing.T) {
	watchWithoutRoom(t, aliceUID, true)
}

func watchWithoutRoom(t *testing.T, uid int, staysReady bool) {
	m := newSmallMachine(t, public)
	owner, root := m.user(uid), m.user(0)
	watch := owner.Command("kettle", "watch", public.Name, "--interval", "1s")
	output, err := watch.StdoutPipe()
	m.Must(err)
	m.Must(watch.Start())
	defer func() { _, _ = watch.Process.Kill(), watch.Wait() }()
	lines := bufio.NewScanner(output)
	lines.Scan()
	isReady := func() bool {
		response, err := web.Client.Get(m.node.URL + "/readyz")
		m.Must(err)
		defer response.Body.Close()
		return response.StatusCode == http.StatusOK
	}
	isShown := func() bool {
		return strings.Contains(root.Start("kettle", "nodes")().Stdout, "cannot store the next version")
	}
	isTold := func() bool {
		return isShown() && isReady() == staysReady
	}
	_, err = m.Hub.Commit(public.Name, hub.DefaultBranch, []hub.File{{Path: "more.safetensors", Size: 2<<20 + 1}})
	m.Must(err)
	m.Await("nodes and /readyz say so", isTold)
	m.restart()
	m.Await("the restarted daemon says so", isTold)
	m.node.Restart("--quota", "30MiB")
	if !lines.Scan() {
		t.Fatal("the watch has ended")
	}
	m.Await("the machine is ready", func() bool { return isReady() && !isShown() })
}

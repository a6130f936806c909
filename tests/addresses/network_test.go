//go:build linux

package addresses

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

// isolate runs the test again in a network namespace of its own. It returns true in that second run.
func isolate(t *testing.T) bool {
	const marker = "KETTLE_TEST_ISOLATED"
	if os.Getenv(marker) != "" {
		return true
	}
	if _, err := exec.LookPath("ip"); err != nil || os.Geteuid() != 0 {
		cluster.Missing(t, "root and the ip command, to make a network namespace")
	}
	child := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), marker+"=1")
	child.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if out, err := child.CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return false
}

func ip(t *testing.T, args string) {
	t.Helper()
	if out, err := exec.Command("ip", strings.Fields(args)...).CombinedOutput(); err != nil {
		t.Fatalf("ip %s: %v\n%s", args, err, out)
	}
}

func TestANodeOnADataNetwork(t *testing.T) {
	if !isolate(t) {
		return
	}
	const data, outside = "10.99.0.1", "198.51.100.1"
	ip(t, "link set lo up")
	ip(t, "address add "+data+"/32 dev lo")
	ip(t, "address add "+outside+"/32 dev lo")
	c := cluster.New(t, 0, hub.Repo{Name: "org/model", Files: files})

	behind, err := url.Parse(c.Hub.URL(cluster.Site))
	c.Must(err)
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasPrefix(r.RemoteAddr, data+":") {
			http.Error(w, "the hub has no route to the data network", http.StatusBadRequest)
			return
		}
		httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, r)
	}))
	front.Listener, err = net.Listen("tcp", outside+":0")
	c.Must(err)
	front.Start()
	defer front.Close()

	n := c.Me().Serve("--listen", data+":7400", "--join", data+":7400", "--hub", front.URL)
	c.Holds(n.Run(0, "kettle", "pull", "--data", n.Data, "--to", "model", "org/model").Stdout, "org/model")

	whyNotReady := func() string {
		response, err := web.Client.Get(n.URL + "/readyz")
		c.Must(err)
		defer response.Body.Close()
		body, _ := io.ReadAll(response.Body)
		return string(body)
	}
	c.Await("the node is ready", func() bool { return whyNotReady() == "" })
	ip(t, "address delete "+data+"/32 dev lo")
	if why := whyNotReady(); !strings.Contains(why, "--listen") {
		t.Errorf("without its address, the node's /readyz says %q", why)
	}
}

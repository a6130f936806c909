package helping

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/netip"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	mib   = 1 << 20
	size  = 24 * mib
	repo  = "org/model"
	token = "hf_TheTokenOfOneMachine"
)

var (
	files   = []hub.File{{Path: "config.json", Size: 900, Plain: true}, {Path: "model.safetensors", Size: size}}
	public  = hub.Repo{Name: repo, Files: files}
	private = hub.Repo{Name: repo, Files: files, Access: hub.Private, Tokens: []string{token}}
)

func statusOf(c *cluster.Cluster, n *cluster.Node) (s status.Node) {
	c.Must(json.Unmarshal([]byte(n.Status()), &s))
	return s
}

// pull starts a pull with the token, and returns a function that checks how it ends.
func pull(c *cluster.Cluster, n *cluster.Node) (check func()) {
	wait := n.With("HF_TOKEN="+token).Start("kettle", "pull", "--data", n.Data, "--to", "model", repo)
	return func() {
		c.Helper()
		r := wait()
		if r.Code != 0 {
			c.Fatalf("the pull on %s exited with %d:\n%s", n.Listen, r.Code, r.Stderr)
		}
		c.Holds(r.Stdout, repo)
	}
}

func checkBound(c *cluster.Cluster, site string, bound float64) {
	c.Helper()
	if ratio := float64(c.Hub.Sent(site)) / size; ratio > bound {
		c.Errorf("site %s took %.2f copies from the hub, and may take %.2f", site, ratio, bound)
	}
}

// firewalled starts three nodes whose connections to the hub are broken off, and then some gateways that reach it.
func firewalled(c *cluster.Cluster, gateways int, flags ...string) (inside, outside []*cluster.Node) {
	behind, err := url.Parse(c.Hub.URL(cluster.Site))
	c.Must(err)
	var allowed sync.Map
	firewall := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if _, ok := allowed.Load(netip.MustParseAddrPort(r.RemoteAddr).Addr()); !ok {
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(behind).ServeHTTP(w, r)
	}))
	c.Cleanup(firewall.Close)
	for i := range 3 + gateways {
		n := c.Me().Serve(append([]string{"--hub", firewall.URL}, flags...)...)
		if i >= 3 {
			allowed.Store(netip.MustParseAddrPort(n.Listen).Addr(), true)
		}
	}
	c.Settle()
	return c.Nodes[:3], c.Nodes[3:]
}

func TestAGatewayFetchesThroughACacheSmallerThanTheFile(t *testing.T) {
	c := cluster.New(t, 0, public)
	inside, gateways := firewalled(c, 1, "--helper-cache", "2MiB")
	first, second := pull(c, inside[0]), pull(c, inside[1])
	first()
	second()
	checkBound(c, cluster.Site, 1.05)
	if listed := gateways[0].Run(0, "kettle", "ls", "--data", gateways[0].Data).Stdout; strings.Contains(listed, repo) {
		t.Errorf("the gateway has stored the release:\n%s", listed)
	}
	if gateways[0].Remembers(token) {
		t.Error("the token has reached the gateway")
	}
	c.Await("the gateway has emptied its cache", func() bool { return statusOf(c, gateways[0]).Helping == 0 })
}

func TestAGatewayIsKilled(t *testing.T) {
	c := cluster.New(t, 8*mib, public)
	inside, gateways := firewalled(c, 2, "--restart-grace", "1s")
	check := pull(c, inside[1])
	var first int
	c.Await("a gateway has fetched some", func() bool {
		first = slices.IndexFunc(gateways, func(n *cluster.Node) bool { return statusOf(c, n).Received.Origin > size/8 })
		return first >= 0
	})
	gateways[first].Kill()
	check()
	checkBound(c, cluster.Site, 1.3)
}

func TestAGatewayAsksForTheFileThatItIsFetching(t *testing.T) {
	c := cluster.New(t, 8*mib, public)
	inside, gateways := firewalled(c, 1)
	check := pull(c, inside[1])
	c.Await("the gateway has fetched some", func() bool { return statusOf(c, gateways[0]).Received.Origin > size/4 })
	pull(c, gateways[0])()
	check()
	checkBound(c, cluster.Site, 1.05)
}

func TestAGatewayRepairsAFlippedBit(t *testing.T) {
	c := cluster.New(t, 0, public)
	inside, _ := firewalled(c, 1, "--helper-cache", "2MiB")
	c.Inject(hub.Fault{Kind: hub.FlipBit, Path: "model.safetensors", Count: 1})
	pull(c, inside[1])()
}

func TestAGatewayFetchesFromAHubThatIgnoresRanges(t *testing.T) {
	c := cluster.New(t, 0, public)
	inside, _ := firewalled(c, 1, "--helper-cache", "2MiB")
	c.Inject(hub.Fault{Kind: hub.IgnoreRange})
	pull(c, inside[1])()
}

func TestAPrivateRepositoryBehindAGatewaySaysWhatIsNeeded(t *testing.T) {
	c := cluster.New(t, 0, private)
	inside, gateways := firewalled(c, 1)
	n, gateway := inside[1], gateways[0]
	r := n.With("HF_TOKEN="+token).Start("kettle", "pull", "--data", n.Data, "--timeout", "15s", repo)()
	advice := "pull it once with the same token on a machine that reaches the hub, such as " + gateway.Listen
	if r.Code == 0 || !strings.Contains(r.Stderr, advice) {
		t.Errorf("the pull exited with %d, and did not say what is needed:\n%s", r.Code, r.Stderr)
	}
	if gateway.Remembers(token) {
		t.Error("the token has reached the gateway")
	}

	pull(c, gateway)()
	// The hub's yes lasts 45 s. A pull that a busy machine holds up for longer needs another.
	done := make(chan struct{})
	var again sync.WaitGroup
	again.Go(func() {
		for {
			select {
			case <-done:
				return
			case <-time.After(30 * time.Second):
				gateway.With("HF_TOKEN="+token).Start("kettle", "pull", "--data", gateway.Data, "--to", "model", repo)()
			}
		}
	})
	defer again.Wait()
	defer close(done)
	pull(c, n)()
	stranger := inside[2].With("HF_TOKEN=hf_another")
	if r := stranger.Start("kettle", "pull", "--data", inside[2].Data, "--timeout", "10s", repo)(); r.Code == 0 {
		t.Error("a token that the hub has never accepted got the files")
	}
}

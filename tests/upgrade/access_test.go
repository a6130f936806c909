package upgrade

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAnUpgradeOpensNothingPrivateAndCostsNoCopy(t *testing.T) {
	eachFormat(t, func(t *testing.T, commit string) {
		const denied, unavailable = 4, 5
		secret, public := model("org/secret"), model("org/public")
		secret.Access, secret.Tokens = hub.Private, []string{"owner", "revoked"}
		secret.Files[1].Content, public.Files[1].Content = "secret", "public"
		bait := hub.Repo{Name: "thief/bait", Files: []hub.File{{Path: "loot", Size: secret.Files[1].Size, Content: "secret"}}}
		mirror := hub.Repo{Name: "fan/mirror", Files: public.Files[1:]}
		c := cluster.New(t, 0, secret, public, bait, mirror)
		c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
		n := c.Me().Running(commit).Serve()
		pull := func(token, target string) cluster.Result {
			return n.With("HF_TOKEN="+token).Start("kettle", "pull", "--data", n.Data, target, "--to", "got", "--timeout", "15s")()
		}
		for token, name := range map[string]string{"owner": secret.Name, "revoked": secret.Name, "": public.Name} {
			if r := pull(token, name); r.Code != 0 {
				t.Fatalf("before the upgrade: %+v", r)
			}
		}
		c.Hub.SetAccess(secret.Name, hub.Private, "owner")
		c.Await("the token is refused", func() bool { return pull("revoked", secret.Name).Code != 0 })
		n.Stop()
		c.Must(os.RemoveAll(filepath.Join(n.Home, "got")))

		lift := c.Inject(hub.Fault{Kind: hub.Outage})
		n.Upgrade()
		// No grant of an earlier format can be checked, so its callers need the hub once.
		if r := pull("owner", secret.Name); r.Code != unavailable {
			t.Errorf("in an outage, the owner's pull ended with %+v", r)
		}
		if r := pull("revoked", secret.Name); r.Code == 0 {
			t.Error("an outage let a refused token back in")
		}
		lift()
		before := c.Hub.Sent(cluster.Site)
		for token, name := range map[string]string{"owner": secret.Name, "": mirror.Name} {
			c.Await("the hub is back for "+name, func() bool { return pull(token, name).Code == 0 })
		}
		if r := pull("", bait.Name); r.Code != denied {
			t.Errorf("the pull of a repository that only lists the digest ended with %+v", r)
		}
		const sampled = 1 // The hub gives no _id, so a token with no grant reads one byte.
		if sent := c.Hub.Sent(cluster.Site) - before; sent > sampled {
			t.Errorf("the hub sent %d bytes of what was stored", sent)
		}
	})
}

func TestAnOldGrantForPicturesOpensNoWeights(t *testing.T) {
	t.Run("from format 3", func(t *testing.T) { oldGrantForPictures(t, false) })
	t.Run("by way of format 4", func(t *testing.T) { oldGrantForPictures(t, true) })
}

func oldGrantForPictures(t *testing.T, throughFormat4 bool) {
	const denied, unavailable = 4, 5
	gated := model("org/gated")
	gated.Access, gated.Tokens, gated.Info = hub.Gated, []string{"owner"}, map[string]any{"_id": "gated"}
	c := cluster.New(t, 0, gated)
	_, err := c.Hub.Commit(gated.Name, "pictures", []hub.File{{Path: "banner.png", Size: 900, Plain: true}})
	c.Must(err)
	behind, err := url.Parse(c.Hub.URL(cluster.Site))
	c.Must(err)
	relay := httputil.NewSingleHostReverseProxy(behind)
	relay.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	mirror := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, ".png") && r.Header.Get("Authorization") != "" { // Any login may read pictures.
			r.Header.Set("Authorization", "Bearer owner")
		}
		relay.ServeHTTP(w, r)
	}))
	t.Cleanup(mirror.Close)
	n := c.Me().Running(cluster.Format3).Serve("--hub", mirror.URL)
	pull := func(token, target, timeout string) cluster.Result {
		c.Must(os.RemoveAll(filepath.Join(n.Home, "got")))
		return n.With("HF_TOKEN="+token).Start("kettle", "pull", "--data", n.Data, target, "--to", "got", "--timeout", timeout)()
	}
	expect := func(code int, token, target string) {
		t.Helper()
		if r := pull(token, target, "60s"); r.Code != code {
			t.Fatalf("%s's pull of %s ended with %+v", token, target, r)
		}
	}
	expect(0, "owner", gated.Name)
	expect(denied, "stranger", gated.Name)
	expect(0, "stranger", gated.Name+"@pictures")
	if n.Stop(); throughFormat4 {
		n.User = n.Running(cluster.Format4)
		n.Boot()
		n.Stop()
	}

	lift := c.Inject(hub.Fault{Kind: hub.Outage})
	n.Upgrade()
	waits := func() {
		t.Helper()
		if r := pull("stranger", gated.Name, "15s"); r.Code != unavailable {
			t.Fatalf("in an outage, the pull with a token that the gate refuses ended with %+v", r)
		}
	}
	waits()
	lift()
	expect(0, "owner", gated.Name)
	c.Inject(hub.Fault{Kind: hub.Outage})
	expect(0, "owner", gated.Name)
	waits()
}

//go:build linux

package registry

import (
	"net/http"
	"net/url"
	"testing"
)

func TestOneLoginsTroubleClosesNoPublicArtifact(t *testing.T) {
	for name, test := range map[string]struct {
		user         string // whom the token service fails
		status, code int
	}{
		"a limit on anonymous callers": {anyone, http.StatusTooManyRequests, 0},
		"an expired login":             {"bob", http.StatusForbidden, denied},
	} {
		t.Run(name, func(t *testing.T) {
			g, want := start(t), model(mib)
			g.push("lab/open:v1", want)
			g.allow("lab/open", anyone)
			n, name, bob := g.Serve(1)[0], g.name("lab/open:v1"), g.as("bob")
			g.pull(g.Me(), n, name)(0, want)
			g.inject(func(w http.ResponseWriter, r *http.Request) bool {
				user, _, _ := r.BasicAuth()
				fails := r.URL.Path == "/token" && user == test.user
				if fails {
					w.WriteHeader(test.status)
				}
				return fails
			})
			g.pull(bob, n, name)(test.code, map[int]files{0: want}[test.code])
			g.inject(outage)
			g.pull(g.Me(), n, name, "--timeout", "1m")(0, want)
		})
	}
}

func TestALimitOnAnonymousCallersCostsAnArtifactNoSecondCopy(t *testing.T) {
	for _, reader := range []string{anyone, "ann"} {
		t.Run("read by "+reader, func(t *testing.T) {
			g, want := start(t), model(mib)
			g.push("lab/model:v1", want)
			g.allow("lab/model", reader, "bob")
			nodes, name, bob, next := g.Serve(2), g.name("lab/model:v1"), g.as("bob"), g.Me()
			g.inject(func(w http.ResponseWriter, r *http.Request) bool {
				limited := r.URL.Path == "/token" && r.Header.Get("Authorization") == ""
				if limited {
					w.WriteHeader(http.StatusTooManyRequests)
				}
				return limited
			})
			g.pull(bob, nodes[0], name)(0, want)
			if g.inject(nil); reader != anyone {
				g.pull(next, nodes[1], name)(denied, nil)
				next = g.as(reader)
			}
			g.pull(next, nodes[1], name)(0, want)
			g.costs(want.size())
		})
	}
}

func TestNoUserHasTheDaemonAskARegistryThatIsNotAllowed(t *testing.T) {
	g, want := start(t), files{"model.bin": random(5000)}
	g.push("lab/open:v1", want)
	g.allow("lab/open", anyone)
	n, user, root := g.Serve(1)[0], g.User(60002), g.Me()
	root.Run(0, "kettle", "pull", "--data", n.Data, g.name("lab/open:v1"), "--to", "got")
	before := g.requests.Load()
	g.says(g.pull(user, n, root.Run(0, "kettle", "hash", "got").Stdout)(denied, nil), "--allow-origin")
	for _, path := range []string{url.PathEscape(g.name("lab/open")) + "/resolve/v1/model.bin", "webseed/" + digestOf(want["model.bin"])[len("sha256:"):]} {
		user.Run(22, "curl", "-fsL", n.URL+"/"+path)
	}
	if sent := g.requests.Load() - before; sent > 0 {
		t.Errorf("the registry got %d requests", sent)
	}
}

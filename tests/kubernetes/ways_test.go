package kubernetes

import (
	"bufio"
	"crypto/sha256"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

// This test is here because one of the ways in is a pod's volume.

// caller has one secret, and offers it to every kind of origin.
type caller struct {
	cluster.User
	k            *kubelet
	node         *cluster.Node
	secret, host string
}

func newCaller(k *kubelet, n *cluster.Node, uid int, secret, host string) caller {
	u := caller{k: k, node: n, secret: secret, host: host, User: k.User(uid)}
	k.Must(os.WriteFile(filepath.Join(u.Home, "config.json"), []byte(u.login()), 0o644))
	u.User = u.With("KETTLE_DATA="+n.Data, "HF_TOKEN="+secret, "DOCKER_CONFIG="+u.Home, "AWS_ENDPOINT_URL=http://"+host,
		"AWS_EC2_METADATA_DISABLED=true", "AWS_REGION=here", "AWS_ACCESS_KEY_ID="+secret, "AWS_SECRET_ACCESS_KEY=key")
	return u
}

func (u caller) login() string {
	return fmt.Sprintf(`{"auths": {%q: {"username": "me", "password": %q}}}`, u.host, u.secret)
}

func (u caller) spell(target string) string {
	return strings.NewReplacer("HOST", u.host, "SECRET", u.secret).Replace(target)
}

func (u caller) runs(args ...string) bool {
	r := u.Start("kettle", args...)()
	if r.Code > 4 || r.Code == 1 {
		u.k.Errorf("%q was neither done nor refused: %+v", args, r)
	}
	return r.Code == 0
}

func (u caller) pulls(target string) bool {
	return target != "" && u.runs("pull", u.spell(target), "--force-download", "--to", "got")
}

func (u caller) gets(path, part string) bool {
	r, err := http.NewRequestWithContext(u.k.Context(), http.MethodGet, u.node.URL+"/"+path, nil)
	u.k.Must(err)
	if r.Header.Set("Authorization", "Bearer "+u.secret); part != "" {
		r.Header.Set("Range", part)
	}
	resp, err := web.Client.Do(r)
	u.k.Must(err)
	defer resp.Body.Close()
	_, _ = io.Copy(io.Discard, resp.Body)
	return resp.StatusCode < http.StatusMultipleChoices
}

func (u caller) watches(target string) bool {
	watch := u.Command("kettle", "watch", u.spell(target))
	out, err := watch.StdoutPipe()
	u.k.Must(err)
	u.k.Must(watch.Start())
	defer func() { _, _ = watch.Process.Kill(), watch.Wait() }()
	defer time.AfterFunc(cluster.Patience, func() { _ = watch.Process.Kill() }).Stop()
	return bufio.NewScanner(out).Scan()
}

func (u caller) mounts(target string) bool {
	r := u.k.request(fmt.Sprint("pod-", u.UID), u.spell(target))
	r.Secrets = map[string]string{"token": u.secret, ".dockerconfigjson": u.login()}
	return u.k.tryPublish(u.k.Context(), r).Code() == codes.OK
}

func TestNoWayLeadsToAPrivateFileWithoutAccess(t *testing.T) {
	const ofHub = "name commit endpoint range path watch volume"
	file := hub.File{Path: shard, Size: 2<<20 + 1, Content: "secret"}
	repos := []hub.Repo{
		{Name: "org/private", Files: []hub.File{file}, Access: hub.Private, Tokens: []string{token}},
		{Name: "org/gated", Files: []hub.File{file}, Access: hub.Gated, Tokens: []string{token}},
		{Name: "org/public", Files: []hub.File{file}},
		{Name: "thief/bait", Files: []hub.File{{Path: "loot", Size: file.Size, Content: file.Content}}},
	}
	for kind, source := range map[string]struct {
		name string
		// open are the ways for a caller with access. They show that the others are closed for want of it.
		open string
	}{
		"a public repository":  {"org/public", ofHub + " identifier digest webseed"},
		"a private repository": {"org/private", ofHub + " identifier"},
		"a gated repository":   {"org/gated", ofHub + " identifier"},
		"a registry":           {"oci://HOST/lab/model:main", "name commit path watch volume"},
		"an object store":      {"s3://bucket/" + shard, "name path watch"},
		"a presigned URL":      {"http://HOST/" + shard + "?X-Amz-Credential=me&X-Amz-Signature=SECRET", "name path volume"},
		"a private addition":   {},
	} {
		t.Run(kind, func(t *testing.T) {
			c := cluster.New(t, 0, repos...)
			c.Inject(hub.Fault{Kind: hub.RemoveFile, Path: "loot"})
			digest := c.Hub.Versions("org/public", hub.DefaultBranch)[0].Files[0].SHA256
			content, err := io.ReadAll(c.Hub.Open(digest))
			c.Must(err)
			host := web.SecretServer(t, token, shard, content)
			var machines []*kubelet
			for range 2 { // The second has nothing until a caller asks.
				machines = append(machines, newKubelet(c, c.User(daemonUID).Serve("--allow-origin", "oci://"+host+",http://"+host).Data))
			}
			c.Settle()
			c.Found()
			owner := newCaller(machines[0], c.Nodes[0], podUID, token, host)
			c.Must(os.WriteFile(filepath.Join(owner.Home, shard), content, 0o644))
			name, id := source.name, owner.Run(0, "kettle", "hash", shard).Stdout
			commit, repo := "", url.PathEscape(strings.TrimSuffix(owner.spell(name), ":main"))
			switch {
			case name == "":
				name, repo = owner.Run(0, "kettle", "add", "--private", shard).Stdout, id
			case strings.HasPrefix(name, "oci:"):
				commit = fmt.Sprintf("oci://HOST/lab/model@sha256:%x", sha256.Sum256([]byte(web.ManifestOf(shard, content))))
			case strings.HasPrefix(name, "org/"):
				commit, repo = name+"@"+c.Hub.Versions(name, hub.DefaultBranch)[0].Commit, name
			}
			owner.pulls(name)
			try := func(u caller, want string) {
				for _, way := range []struct { // Those that name no source go first, so that no refusal has warned the node.
					name string
					open bool
				}{
					{"identifier", u.pulls(id)},
					{"webseed", u.gets("webseed/"+digest, "")},
					{"digest", u.pulls("thief/bait")},
					{"range", u.gets(repo+"/resolve/main/"+shard, "bytes=9-99")},
					{"endpoint", u.gets(repo+"/resolve/main/"+shard, "")},
					{"commit", u.pulls(commit)},
					{"name", u.pulls(name)},
					{"path", u.runs("path", u.spell(name))},
					{"watch", u.watches(name)},
					{"volume", u.mounts(name)},
				} {
					if way.open != slices.Contains(strings.Fields(want), way.name) {
						t.Errorf("with the secret %q on %s, open by %s: %v", u.secret, u.node.Listen, way.name, way.open)
					}
				}
			}
			for i, k := range machines {
				stranger := newCaller(k, c.Nodes[i], podUID+1, "guess", host)
				if open := stranger.gets("thief/bait/resolve/main/loot", "bytes=9-99"); open != (name == "org/public") {
					t.Errorf("a range by its digest is open: %v", open)
				}
				try(stranger, map[string]string{"org/public": source.open}[name])
			}
			try(owner, source.open)
		})
	}
}

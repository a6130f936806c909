package publishing

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

// job is a command under `kettle run` that lasts as long as the test, which makes its requests for it.
type job struct {
	*fleet
	endpoint, cache string
}

func (f *fleet) run(u cluster.User, n *cluster.Node, args ...string) job {
	f.Helper()
	command := u.With("TMPDIR="+u.Home).Command("kettle", slices.Concat(
		[]string{"run", "--quiet", "--data", n.Data}, args,
		[]string{"--", "sh", "-c", "echo $HF_ENDPOINT $HF_HUB_CACHE; cat"})...)
	input, err := command.StdinPipe()
	f.Must(err)
	output, err := command.StdoutPipe()
	f.Must(err)
	command.Stderr = f.Output()
	f.Must(command.Start())
	f.Cleanup(func() {
		_ = input.Close()
		_ = command.Wait()
	})
	j := job{fleet: f}
	_, err = fmt.Fscanln(bufio.NewReader(output), &j.endpoint, &j.cache)
	f.Must(err)
	return j
}

// gets checks the status of a request such as "GET /path", and some text in its body.
func (j job) gets(request, token, body string, status int, text string) {
	j.Helper()
	method, path, _ := strings.Cut(request, " ")
	r, err := http.NewRequestWithContext(j.Context(), method, j.endpoint+path, strings.NewReader(body))
	j.Must(err)
	r.Header.Set("Authorization", "Bearer "+token)
	response, err := web.Client.Do(r)
	j.Must(err)
	defer response.Body.Close()
	if got, _ := io.ReadAll(response.Body); response.StatusCode != status || !strings.Contains(string(got), text) {
		j.Errorf("%s gives %d %.200q, not %d with %.200q", request, response.StatusCode, got, status, text)
	}
}

// cached returns what an offline client finds under a repository's name alone.
func (j job) cached(repo string) string {
	dir := filepath.Join(j.cache, "models--"+strings.ReplaceAll(repo, "/", "--"))
	commit, _ := os.ReadFile(filepath.Join(dir, "refs", "main"))
	return filepath.Join(dir, "snapshots", string(commit))
}

func TestAJobGetsTheTagThatRunHoldsWithNoHubAndNoDaemon(t *testing.T) {
	f := start(t, 2, 0, "--bootstrap-expect", "2")
	n := f.here[0]
	id := f.publish(n, "one", "team/policy@1")
	f.publish(n, "two", "team/policy@2")
	whole := f.run(n.User, n, "team/policy@1")
	part := f.run(n.User, n, "team/policy@1", "--include", "LICENSE")
	both := f.run(n.User, n, "team/policy@1", "team/policy")
	f.publish(n, "three", "team/policy@3")

	part.gets("GET /team/policy/resolve/main/config.json", "", "", 200, "one")
	whole.gets("GET /team/policy/resolve/3/config.json", "", "", 200, "three")
	whole.gets("GET /org/model/resolve/main/w.bin", "", "", 200, "")
	whole.gets("GET /team/other/resolve/main/config.json", "", "", 401, "")

	f.Inject(hub.Fault{Kind: hub.Outage})
	n.Kill()
	for _, revision := range []string{"main", "latest", "1", id[:40]} {
		whole.gets("GET /Team/policy/resolve/"+revision+"/config.json", "", "", 200, "one")
	}
	whole.gets("HEAD /team/policy/resolve/main/absent", "", "", 404, "")
	whole.gets("GET /api/models/team/policy?securityStatus=true", "", "", 200, id[:40])
	whole.gets("GET /api/models/team/policy/tree/main?recursive=true&expand=true", "", "", 200, "shards/model.safetensors")
	both.gets("GET /team/policy/resolve/main/config.json", "", "", 200, "two")
	both.gets("GET /team/policy/resolve/1/config.json", "", "", 200, "one")
	first, second := wordIn(whole.cached("team/policy")), wordIn(both.cached("team/policy"))
	if first != "one" || second != "two" {
		t.Errorf("offline, the jobs find %q and %q", first, second)
	}
}

func TestAJobKeepsTheCommitOfTheHubThatRunHoldsAndKeepsItPrivate(t *testing.T) {
	private := hub.Repo{Name: "org/private", Access: hub.Private, Tokens: []string{"good", "other"}, Files: []hub.File{
		{Path: "config.json", Size: 20, Plain: true}, {Path: "w.bin", Size: 1 << 20},
	}}
	f := &fleet{Cluster: cluster.New(t, 0, private)}
	n := f.Serve(1)[0]
	j := f.run(n.With("HF_TOKEN=good"), n, private.Name, "--include", "config.json")
	held := f.Hub.Versions(private.Name, hub.DefaultBranch)[0]
	f.Inject(hub.Fault{Kind: hub.MoveBranch})
	for _, file := range held.Files {
		content, err := io.ReadAll(f.Hub.Open(file.SHA256))
		f.Must(err)
		for _, token := range private.Tokens {
			j.gets("GET /org/private/resolve/main/"+file.Path, token, "", 200, string(content))
			j.gets("GET /api/models/org/private", token, "", 200, held.Commit)
		}
		j.gets("GET /org/private/resolve/main/"+file.Path, "", "", 401, "")
	}
	j.gets("GET /api/models/org/private/tree/main", "", "", 401, "")
	refusal, body := f.request("GET", j.endpoint+"/api/models/org/private")
	if said := fmt.Sprint(refusal.Header, string(body)); strings.Contains(said, held.Commit) {
		t.Errorf("a refusal shows the commit: %s", said)
	}
}

func TestAJobWithinAJobGetsTheTagsThatBothHold(t *testing.T) {
	f := start(t, 2, 0)
	n := f.here[0]
	f.publish(n, "one", "team/policy@1")
	f.publish(n, "two", "team/policy@2")
	within := func(target string, variables ...string) job {
		return f.run(n.User, n, slices.Concat([]string{"team/policy@1", "--", "env"}, variables,
			[]string{n.Command("kettle").Path, "run", "--quiet", "--data", n.Data, target})...)
	}
	other := within("org/model")
	other.gets("GET /team/policy/resolve/main/config.json", "", "", 200, "one")
	if got := wordIn(other.cached("team/policy")); got != "one" {
		t.Errorf("offline, the inner job finds %q", got)
	}

	second := within("team/policy@2")
	second.gets("GET /team/policy/resolve/main/config.json", "", "", 200, "two")
	repo := filepath.Join(second.cache, "models--team--policy")
	commit, _ := os.ReadFile(filepath.Join(repo, "refs", "1"))
	if outer, own := wordIn(filepath.Join(repo, "snapshots", string(commit))), wordIn(second.cached("team/policy")); outer != "one" || own != "two" {
		t.Errorf("offline, the inner job finds %q and %q", outer, own)
	}

	// A job that has chosen another endpoint must not take the name there.
	within("org/model", "HF_ENDPOINT="+f.Hub.URL(cluster.Site)+"/.").gets("GET /team/policy/resolve/1/config.json", "", "", 200, "one")
	n.Kill()
	second.gets("GET /team/policy/resolve/1/config.json", "", "", 200, "one")
}

// outlivingJob returns a job that was started by one that held team/policy@1, and has ended.
func outlivingJob(t *testing.T) job {
	t.Helper()
	f := start(t, 2, 0)
	n := f.here[0]
	f.publish(n, "one", "team/policy@1")
	f.publish(n, "two", "team/policy@2")
	f.kettle(0, n, "pull", "org/in-git")
	launcher := `exec 9<&0; echo $HF_HUB_CACHE >outer; "$@" <&9 & until [ -e started ]; do sleep 0.1; done`
	j := f.run(n.User, n, "team/policy@1", "--", "sh", "-c", launcher, "sh",
		n.Command("kettle").Path, "run", "--quiet", "--data", n.Data, "org/model", "--include", "w.bin")
	outer := strings.TrimSpace(n.Run(0, "sh", "-c", "touch started; cat outer").Stdout)
	f.Await("the outer job has ended", func() bool {
		_, err := os.Stat(outer)
		return err != nil
	})
	return j
}

func TestAJobThatOutlivesTheOneAroundItCanCacheWhatThatHeld(t *testing.T) {
	j := outlivingJob(t)
	for _, dir := range []string{"models--team--policy/refs", "models--team--policy/blobs", ".locks/models--team--policy"} {
		j.Must(os.MkdirAll(filepath.Join(j.cache, dir), 0o700))
	}
}

func TestAJobThatOutlivesTheOneAroundItKeepsTheRepositoriesOfItsUser(t *testing.T) {
	j := outlivingJob(t)
	for _, dir := range []string{"models--org--in-git/snapshots", ".locks/models--org--in-git"} {
		if _, err := os.Stat(filepath.Join(j.cache, dir)); err != nil {
			t.Error(err)
		}
	}
}

func TestAJobThatOutlivesTheOneAroundItStillGetsOtherNames(t *testing.T) {
	j := outlivingJob(t)
	j.gets("GET /team/policy/resolve/2/config.json", "", "", 200, "two")
	j.gets("GET /team/policy/resolve/main/config.json", "", "", 200, "one")
}

func TestAJobTakesNoNamespaceToItsUsersMirror(t *testing.T) {
	f := start(t, 2, 0)
	n := f.here[0]
	f.publish(n, "one", "team/policy@1")
	hubURL, err := url.Parse(f.Hub.URL(cluster.Site))
	f.Must(err)
	mirror := httptest.NewServer(httputil.NewSingleHostReverseProxy(hubURL))
	defer mirror.Close()
	f.run(n.With("HF_ENDPOINT="+mirror.URL), n, "org/model").
		gets("GET /team/policy/resolve/main/config.json", "", "", 200, "one")

	alone := &cluster.Node{Data: "alone"}
	f.run(f.Me().With("HF_ENDPOINT="+mirror.URL, "KETTLE_NAMESPACE=team"), alone, "org/model").
		gets("GET /team/policy/resolve/main/config.json", "", "", 502, "fleet's own namespaces")
}

// The fleet fails any test in which the hub hears of the namespace.
func TestNoWayInTakesANamespaceToTheHub(t *testing.T) {
	f := start(t, 1, 0, "--allow-writes-from", "127.0.0.0/8")
	n := f.here[0]
	const says = "fleet's own namespaces"
	endpoint := job{fleet: f, endpoint: n.URL}
	for _, path := range []string{
		"/v2/team/policy/manifests/latest", "/v2/Team/policy/blobs/sha256:00", "/team%2Fpolicy/raw/main/config.json",
		"/team/policy.git/info/refs", "/api/resolve-cache/models/team/policy/0/config.json", "/api/models/team/policy/discussions",
		"/api/models?author=team", "/api/future/team/policy", "/buckets/team/policy",
	} {
		endpoint.gets("GET "+path, "", "", 403, says)
	}
	endpoint.gets("GET /api/models/team/policy/commits/main", "", "", 401, "")
	endpoint.gets("POST /api/repos/create", "", `{"organization":"team","name":"policy"}`, 403, says)
	endpoint.gets("POST /api/repos/move", "", `{"fromRepo":"org/model","toRepo":"team/policy"}`, 403, says)

	for _, path := range []string{
		"/team/policy", "/team/policy/raw/main/config.json", "/v2/team/policy/manifests/latest",
	} {
		f.refused(invalid, n, "pull --to out "+f.Hub.URL(cluster.Site)+path, says)
	}
	f.refused(invalid, n, "prefetch team/ --all --follow", says)
}

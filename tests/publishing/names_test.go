package publishing

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/lab/weights"
	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func (f *fleet) request(method, url string) (*http.Response, []byte) {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), method, url, nil)
	f.Must(err)
	response, err := web.Client.Do(request)
	f.Must(err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	f.Must(err)
	return response, body
}

func TestEveryDoorInAnotherSite(t *testing.T) {
	f := start(t, 2, 2)
	far := f.there[1]
	dir := f.write(checkpoint("one"))
	published := f.kettle(0, f.here[0], "publish", dir, "team/policy@step-900")
	id := published.Stdout
	if id != far.Run(0, "kettle", "hash", dir).Stdout || !strings.Contains(published.Stderr, "Every user of the fleet can read") {
		t.Errorf("publish printed %q and said %q", id, published.Stderr)
	}
	f.Must(os.WriteFile(filepath.Join(dir, "shards/model.safetensors"), []byte("the trainer saves over it"), 0o644))

	for _, target := range []string{"team/policy@step-900", "team/policy", "Team/Policy@latest", id, id[:12], "team/policy@" + id[:12]} {
		f.expect(far, target, "one")
	}
	for _, args := range [][]string{
		{"pull", "team/policy"},
		{"path", "team/policy@step-900"},
		{"path", id[:12]},
		{"run", "team/policy", "--", "sh", "-c", `cp -rL "$KETTLE_PATH" job && chmod -R u+w job && echo "$PWD/job"`},
	} {
		if folder := f.kettle(0, f.there[0], args[0], args[1:]...).Stdout; wordIn(folder) != "one" {
			t.Errorf("kettle %v gave %s, which has other files", args, folder)
		}
	}
	f.kettle(0, far, "prefetch", id[:12], "--all", "--expect", "4")
	if listed := f.kettle(0, far, "ls").Stdout; !strings.Contains(listed, "team/policy@step-900  "+id[:12]) {
		t.Errorf("ls does not show the name:\n%s", listed)
	}

	for _, revision := range []string{"main", "step-900", id[:40]} {
		_, body := f.request("GET", far.URL+"/team/policy/resolve/"+revision+"/shards/model.safetensors")
		_, info := f.request("GET", far.URL+"/api/models/team/policy/revision/"+revision+"?expand=downloadsAllTime&expand=sha")
		if !bytes.Equal(body, checkpoint("one")["shards/model.safetensors"]) || !bytes.Contains(info, []byte(id[:40])) {
			t.Errorf("the endpoint gave %d other bytes for %s, or %s", len(body), revision, info)
		}
	}
	// None of these may reach the hub either, which start checks.
	for call, want := range map[string]int{
		"GET /api/models/team/policy/tree/main?expand=true": 200, "GET /team/policy/resolve/main/absent": 404,
		"GET /team/policy/resolve/step-1/config.json": 404, "GET /api/models/team/absent": 401,
		"GET /api/models/team/policy/commits/main": 200, "POST /api/models/team/policy/commit/main": 403,
	} {
		method, path, _ := strings.Cut(call, " ")
		if response, body := f.request(method, far.URL+path); response.StatusCode != want {
			t.Errorf("%s gave %d, not %d: %s", call, response.StatusCode, want, body)
		}
	}
	f.kettle(0, far, "pull", "org/model", "--to", "hub")
}

func TestFollowingAName(t *testing.T) {
	f := start(t, 2, 2)
	f.publish(f.here[0], "one", "team/policy@step-1")
	follower := f.there[0].Command("kettle", "prefetch", "--data", f.there[0].Data, "team/policy", "--site", "there",
		"--follow", "--interval", "100ms")
	f.Must(follower.Start())
	defer func() {
		_ = follower.Process.Kill()
		_ = follower.Wait()
	}()
	for _, step := range []string{"step-2", "step-3"} {
		id := f.publish(f.here[1], step, "team/policy@"+step)
		for _, n := range f.there {
			f.Await(step+" has been prefetched", func() bool {
				for _, r := range f.releases(n) {
					if r.Version == id[:40] && r.Sealed == r.Listed {
						return true
					}
				}
				return false
			})
		}
	}
}

func TestATagIsBoundForGood(t *testing.T) {
	f := start(t, 3, 0)
	a, b := f.here[0], f.here[1]
	one, two := f.write(checkpoint("one")), f.write(checkpoint("two"))
	id := f.publish(a, "one", "team/policy@z")
	f.refused(invalid, b, "publish "+two+" team/policy@z", id, "new tag")
	second := f.publish(b, "two", "team/policy@a")
	f.publish(b, "one", "team/policy@z") // Doing it again does not make it the latest.
	if said := f.expect(a, "team/policy", "two"); !strings.Contains(said, "latest tag of team/policy is a") {
		t.Errorf("the pull does not name the tag:\n%s", said)
	}

	keepers := f.awaitTwo(second, f.here)
	f.kettle(0, a, "unpublish", "team/policy@a")
	f.Await("the keepers have removed it", func() bool {
		return !strings.Contains(fmt.Sprint(f.releases(keepers[0]), f.releases(keepers[1])), second[:40])
	})
	for _, n := range f.here {
		n.Restart()
	}
	f.refused(notFound, b, "pull team/policy@a", "unpublished")
	f.expect(b, "team/policy", "one")
	f.refused(invalid, a, "publish "+one+" team/policy@a", second)
	f.publish(a, "two", "team/policy@a")
	f.expect(f.here[2], "team/policy@a", "two")
}

func TestRacingPublishersGetOneTagBetweenThem(t *testing.T) {
	f := start(t, 2, 2)
	for round := range 3 {
		name := fmt.Sprint("team/policy@race-", round)
		var dirs []string
		for _, n := range f.all() {
			dirs = append(dirs, f.write(checkpoint(name+n.Listen)))
		}
		var racers []func() cluster.Result
		for i, n := range f.all() {
			racers = append(racers, n.Start("kettle", "publish", "--data", n.Data, dirs[i], name))
		}
		var winners []string
		for i, wait := range racers {
			if r := wait(); r.Code == 0 {
				winners = append(winners, wordIn(dirs[i]))
			} else if r.Code != invalid {
				t.Errorf("a loser got %+v", r)
			}
		}
		if len(winners) != 1 {
			t.Fatalf("the winners are %q", winners)
		}
		f.expect(f.there[0], name, winners[0])
	}
}

func TestMistakesSayWhatToDo(t *testing.T) {
	f := start(t, 2, 0, "--bootstrap-expect", "2")
	n := f.here[0]
	dir := f.write(checkpoint("one"))
	f.refused(notFound, n, "pull team/policy", "nothing is published")
	f.refused(invalid, n, "publish "+dir+" org/model@v1", "--namespace org")
	f.refused(invalid, n, "publish "+dir+" team/policy", "NAMESPACE/NAME@TAG")
	f.refused(invalid, n, "publish "+dir+" team/../x@v1", "NAMESPACE/NAME@TAG")
	f.refused(invalid, n, "publish "+dir+" team/policy@main", "a tag of its own")
	f.refused(notFound, n, "publish "+dir+"/absent team/policy@v1", "does not exist")
	f.refused(notFound, n, "unpublish team/policy@v1", "never published")
	f.refused(notFound, n, "pull 0123456789ab", "no node knows")
	f.publish(n, "one", "team/policy@v1")
	f.refused(notFound, n, "pull team/policy@v2", "its latest is v1")
}

func TestOnlyPublishersPublishAndEveryoneReads(t *testing.T) {
	f := start(t, 2, 0)
	publisher, reader := f.User(1001), f.User(1002)
	data := f.here[1].Data
	dir := f.write(checkpoint("one"))
	reader.Run(denied, "kettle", "publish", "--data", data, dir, "team/policy@v1")
	publisher.Run(denied, "kettle", "publish", "--data", f.here[0].Data, dir, "team/policy@v1")
	publisher.Run(0, "kettle", "publish", "--data", data, dir, "team/policy@v1")
	reader.Run(denied, "kettle", "unpublish", "--data", data, "team/policy@v1")
	if got := reader.Run(0, "kettle", "pull", "--data", data, "team/policy", "--to", "got").Stdout; wordIn(got) != "one" {
		t.Errorf("%s has other files", got)
	}
	publisher.Run(0, "kettle", "unpublish", "--data", data, "team/policy@v1")
}

func TestOneFileAndAShortIdentifierOfAnAddition(t *testing.T) {
	f := start(t, 2, 1)
	dir := f.write(checkpoint("one"))
	f.expect(f.there[0], f.kettle(0, f.here[1], "add", dir).Stdout[:12], "one")

	id := f.kettle(0, f.here[0], "publish", filepath.Join(dir, "shards/model.safetensors"), "team/file@v1").Stdout
	for _, target := range []string{"team/file", id[:12]} {
		to := f.Me().Home
		f.kettle(0, f.there[0], "pull", target, "--to", to)
		if got, _ := os.ReadFile(filepath.Join(to, "model.safetensors")); !bytes.Equal(got, checkpoint("one")["shards/model.safetensors"]) {
			t.Errorf("%s gave other bytes", target)
		}
	}
}

func TestStepsCrossBetweenSitesAsDeltas(t *testing.T) {
	f := start(t, 2, 1, "--wan-rate", "16MiB")
	model := weights.Checkpoint{Model: "a", Size: 8 << 20, Shards: 2}
	var before status.Bytes
	for step := range 3 {
		files := map[string][]byte{}
		for i, shard := range model.Files() {
			files[fmt.Sprintf("model-%d.safetensors", i)] = shard.Bytes()
		}
		id := f.kettle(0, f.here[0], "publish", f.write(files), fmt.Sprint("team/policy@step-", step)).Stdout
		to := f.Me().Home
		f.kettle(0, f.there[0], "pull", "team/policy", "--to", to)
		var node status.Node
		f.Must(json.Unmarshal([]byte(f.there[0].Status()), &node))
		got := node.Received.Since(before)
		crossed := float64(got.Remote-got.Saved) / float64(got.Remote)
		t.Logf("step %d: %.1f%% of %d bytes crossed", step, 100*crossed, got.Remote)
		if f.Me().Run(0, "kettle", "hash", to).Stdout != id || step > 0 && !(crossed < 0.2) {
			t.Errorf("step %d has other files, or was no delta", step)
		}
		before = node.Received
		model.History = append(model.History, weights.Training{Change: weights.Step})
	}
}

func TestASiteLearnsANamespaceFromOneThatDoesNotNameIt(t *testing.T) {
	f := &fleet{Cluster: cluster.New(t, 0, impostor)}
	f.here = f.Serve(2)
	far := f.NewSite().Me().Serve("--site", "there", "--remote", remote("here", f.here))
	f.refused(invalid, far, "unpublish team/policy@v1", "--namespace team")
	f.here[1].Restart("--namespace", "team")
	f.kettle(0, f.here[1], "init")
	f.publish(f.here[1], "one", "team/policy@v1")
	f.Await("the other site knows the namespace", func() bool {
		response, _ := f.request("GET", far.URL+"/api/models/team/policy/discussions")
		return response.StatusCode == http.StatusForbidden
	})
	f.expect(far, "team/policy", "one")
}

func TestTheHubsOwnAddressForASmallFileIsNotRelayed(t *testing.T) {
	f := start(t, 1, 0)
	commit := f.Hub.Versions(impostor.Name, hub.DefaultBranch)[0].Commit
	response, _ := f.request("GET", f.here[0].URL+"/api/resolve-cache/models/team/policy/"+commit+"/config.json")
	if response.StatusCode != http.StatusForbidden {
		t.Errorf("the endpoint answered %s for the hub's team/policy", response.Status)
	}
}

func TestTheEndpointForgetsAnUnpublishedCommitAsSoonAsABranch(t *testing.T) {
	f := start(t, 2, 0)
	file := f.here[0].URL + "/team/policy/resolve/" + f.publish(f.here[1], "one", "team/policy@v1")[:40] + "/config.json"
	if _, body := f.request("GET", file); string(body) != "one" {
		t.Fatalf("the endpoint sent %q", body)
	}
	f.kettle(0, f.here[1], "unpublish", "team/policy@v1")
	time.Sleep(10 * time.Second) // twice as long as a branch is taken not to have moved
	if response, _ := f.request("HEAD", file); response.Header.Get("X-Error-Code") != "RepoNotFound" {
		t.Errorf("the endpoint answered %s for an unpublished commit", response.Status)
	}
}

func TestTheEndpointDeniesNoTagThatHasJustBeenPublished(t *testing.T) {
	f := start(t, 2, 0, "--bootstrap-expect", "2")
	for _, tag := range []string{"v1", "v2"} { // First the name is new, and then the tag.
		file := f.here[0].URL + "/team/policy/resolve/" + tag + "/config.json"
		if response, _ := f.request("GET", file); !strings.HasSuffix(response.Header.Get("X-Error-Code"), "NotFound") {
			t.Fatalf("the endpoint answered %s before the publish", response.Status)
		}
		f.publish(f.here[1], tag, "team/policy@"+tag)
		if response, body := f.request("GET", file); string(body) != tag {
			t.Errorf("the endpoint answered %s for %s", response.Status, tag)
		}
	}
}

func TestANewMachineNeverAsksTheHub(t *testing.T) {
	f := start(t, 2, 0)
	f.publish(f.here[0], "one", "team/policy@v1")
	f.expect(f.Me().Serve(), "team/policy", "one")
	f.expect(f.NewSite().Me().Serve("--site", "new", "--remote", remote("here", f.here)), "team/policy", "one")
}

func TestAWipedSeedAsksTheHubNothingUntilItsSiteHasFormed(t *testing.T) {
	f := start(t, 2, 0, "--bootstrap-expect", "2")
	seed, other := f.here[0], f.here[1]
	f.publish(other, "one", "team/policy@v1")
	other.Kill()
	f.wipe(seed)
	seed.Boot()
	f.refused(unavailable, seed, "pull team/policy --timeout 5s", "--bootstrap-expect")
	other.Boot()
	f.expect(seed, "team/policy", "one")
}

func TestAWipedSeedWaitsToBeFoundBeforeItAsksTheHub(t *testing.T) {
	f := start(t, 3, 0)
	seed := f.here[0]
	f.publish(f.here[2], "one", "team/policy@v1")
	f.wipe(seed)
	seed.Boot()
	f.expect(seed, "team/policy", "one")
}

func TestAPullWithoutADaemonKeepsANamespaceFromTheHub(t *testing.T) {
	f := start(t, 1, 0)
	f.Me().With("KETTLE_NAMESPACE=team", "HF_ENDPOINT="+f.Hub.URL(cluster.Site)).
		Run(unavailable, "kettle", "pull", "--data", "alone", "team/policy")
}

func TestOneFileUnderTwoNamesHasTwoCommits(t *testing.T) {
	f := start(t, 2, 0)
	names := map[string]string{"step-900": "step-900.pt", "best": "best.pt"}
	dir := f.write(map[string][]byte{"step-900.pt": []byte("weights"), "best.pt": []byte("weights")})
	for tag, name := range names {
		f.kettle(0, f.here[0], "publish", filepath.Join(dir, name), "team/policy@"+tag)
	}
	for tag, name := range names {
		response, _ := f.request("GET", f.here[1].URL+"/team/policy/resolve/"+tag+"/"+name)
		to := f.Me().Home
		f.kettle(0, f.here[0], "pull", "team/policy@"+response.Header.Get("X-Repo-Commit"), "--to", to)
		if _, err := os.Stat(filepath.Join(to, name)); err != nil {
			t.Errorf("the commit of %s lacks its file: %v", tag, err)
		}
	}
}

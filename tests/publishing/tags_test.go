package publishing

import (
	"encoding/json"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
	"github.com/kettle-swarm/kettle/tests/web"
)

func TestTagsAreListedInTheOrderOfPublishing(t *testing.T) {
	f := start(t, 2, 0, "--bootstrap-expect", "2")
	reader := f.here[1]
	f.refused(notFound, reader, "tags team/policy", "nothing is published")
	f.refused(invalid, reader, "tags org/model", "--namespace org")
	f.refused(invalid, reader, "tags team/policy@step-9", "NAMESPACE/NAME")
	var latest string
	for _, tag := range []string{"step-9", "mistake", "step-10", "best"} {
		latest = f.publish(f.here[0], tag, "team/policy@"+tag)
	}
	f.kettle(0, f.here[0], "unpublish", "team/policy@mistake")
	f.wantTags(reader, "step-9", "step-10", "best")

	var refs map[string][]struct{ Name, TargetCommit string }
	f.Must(json.Unmarshal([]byte(f.get(reader, "/api/models/team/policy/refs")), &refs))
	if tags := refs["tags"]; len(tags) != 3 || tags[2].Name != "best" || refs["branches"][0].TargetCommit != latest[:40] {
		t.Errorf("the endpoint lists %v", refs)
	}
}

func TestPublishRetiresOldTagsButNeverItsOwn(t *testing.T) {
	f := start(t, 2, 0)
	n := f.here[0]
	for _, tag := range []string{"step-8", "step-9", "step-10"} {
		f.publish(f.here[1], tag, "team/policy@"+tag)
	}
	f.publish(n, "other", "team/other@v1")
	f.refused(invalid, n, "publish "+f.write(checkpoint("x"))+" team/policy@x --keep 0", "at least 1")
	f.refused(invalid, n, "publish "+f.write(checkpoint("x"))+" team/policy@step-8 --keep 1", "for good")
	f.wantTags(n, "step-8", "step-9", "step-10")

	f.refused(0, n, "publish "+f.write(checkpoint("step-11"))+" team/policy@step-11 --keep 2", "Unpublished step-9 and step-8")
	f.wantTags(n, "step-10", "step-11")
	f.kettle(0, n, "publish", f.write(checkpoint("step-8")), "team/policy@step-8", "--keep", "1")
	f.wantTags(n, "step-8", "step-11")
	f.expect(n, "team/other", "other")
}

func TestPublishLeavesOutWhatIsExcluded(t *testing.T) {
	f := start(t, 2, 0)
	n, files := f.here[0], checkpoint("one")
	want := n.Run(0, "kettle", "hash", f.write(files)).Stdout
	files["optimizer/state.pt"] = []byte("moments")
	f.refused(invalid, n, "publish "+f.write(files)+" team/policy@v1 --exclude *", "no file")
	if got := f.kettle(0, n, "publish", f.write(files), "team/policy@v1", "--exclude", "optimizer/").Stdout; got != want {
		t.Errorf("the identifier is %s, not %s", got, want)
	}
}

func (f *fleet) wantTags(n *cluster.Node, want ...string) {
	f.Helper()
	if got := strings.Fields(f.kettle(0, n, "tags", "team/policy").Stdout); !slices.Equal(got, want) {
		f.Fatalf("the tags are %q, not %q", got, want)
	}
}

// get returns a page of a node's endpoint.
func (f *fleet) get(n *cluster.Node, path string) string {
	f.Helper()
	response, err := web.Client.Get(n.URL + path)
	f.Must(err)
	body, err := io.ReadAll(response.Body)
	f.Must(errors.Join(err, response.Body.Close()))
	return string(body)
}

func TestPublishShowsHowFarItsSecondCopyIs(t *testing.T) {
	f := start(t, 2, 0, "--upload-rate", "1MiB")
	said := f.kettle(0, f.here[0], "publish", f.shards(3), "team/policy@v1").Stderr
	if !regexp.MustCompile(`making a copy of .*, which has \d\d?%`).MatchString(said) {
		t.Errorf("it says only:\n%s", said)
	}
}

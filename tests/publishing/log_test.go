package publishing

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/api"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

// awaitLogged waits for a line of a node's log that has all of some texts, and checks that there is only one.
func (f *fleet) awaitLogged(n *cluster.Node, texts ...string) {
	f.Helper()
	var lines []string
	f.Await(fmt.Sprintf("the log has %q", texts), func() bool {
		log, err := os.ReadFile(n.Log)
		f.Must(err)
		if strings.Contains(string(log), "hush") {
			f.Fatalf("the log has a secret:\n%s", log)
		}
		lines = slices.DeleteFunc(strings.Split(string(log), "\n"), func(line string) bool {
			return slices.ContainsFunc(texts, func(text string) bool { return !strings.Contains(line, text) })
		})
		return len(lines) > 0
	})
	if len(lines) > 1 {
		f.Errorf("the log repeats itself: %q", lines)
	}
}

func TestTheLogSaysWhoGotOrWasRefusedOrOrderedWhat(t *testing.T) {
	const token = "hf_hush"
	gated := model("org/gated")
	gated.Access, gated.Tokens = hub.Gated, []string{token}
	f := plainSite(t, 2, nil, model("org/model"), gated)
	n, other, user := f.here[0], f.here[1], f.User(1001)
	by, root := api.NameUser(1001), api.NameUser(0)

	user.Run(denied, "kettle", "pull", "--data", n.Data, "org/gated", "--to", "gated")
	f.awaitLogged(n, "refused a request", by, "org/gated", "kind=denied")
	user.With("HF_TOKEN="+token).Run(0, "kettle", "pull", "--data", n.Data, "org/gated", "--to", "gated")
	f.awaitLogged(n, "delivered a release", by, "org/gated", f.head("org/gated"), "id="+user.Run(0, "kettle", "hash", "gated").Stdout)
	folder := user.Run(0, "kettle", "path", "--data", n.Data, "org/model").Stdout
	f.awaitLogged(n, "delivered a release", by, "org/model", "id="+user.Run(0, "kettle", "hash", folder).Stdout)
	f.kettle(notFound, n, "pull", f.Hub.BareURL(cluster.Site, "absent.bin")+"?key=hush", "--to", f.Me().Home)
	f.awaitLogged(n, "refused a request", root, "absent.bin")

	for range 2 {
		f.get(n, "/org/model/resolve/main/w.bin")
		f.get(n, "/org/gated/resolve/main/w.bin")
	}
	f.awaitLogged(n, "delivering", "command=endpoint", root, "org/model", f.head("org/model"))
	f.awaitLogged(n, "refused", "command=endpoint", root, "org/gated")

	f.kettle(0, other, "rm", "org/gated", "--all")
	f.awaitLogged(n, "command=rm", root, "org/gated")
	f.kettle(0, other, "prefetch", "org/model", "--all")
	f.awaitLogged(n, "command=prefetch", root, "org/model")
	other.With("HF_TOKEN="+token).Run(0, "kettle", "keep", "--data", other.Data, "org/model", "--all")
	f.awaitLogged(other, `command="keep --all"`, root, "org/model")
	f.awaitLogged(n, "standing order", root, f.head("org/model"))
}

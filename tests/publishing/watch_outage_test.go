package publishing

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestWhatWatchGotIsRememberedUnderItsBranch(t *testing.T) {
	f := plainSite(t, 1, nil, model("org/model"))
	n := f.here[0]
	f.kettle(0, n, "pull", "org/model", "--to", f.Me().Home)
	r := f.watch(n, "org/model", "--interval", "200ms")
	r.next()
	second := f.push("org/model", "second")
	if got := r.next().Version; got != second {
		t.Fatalf("the second version is %s, not %s", got, second)
	}
	f.Inject(hub.Fault{Kind: hub.Outage})
	n.Restart()
	if got := f.watch(n, "org/model").next().Version; got != second {
		t.Errorf("in an outage, a new watch starts at %s, and not at %s", got, second)
	}
}

func TestWatchLeavesAStuckCommitForTheNext(t *testing.T) {
	f := plainSite(t, 1, nil, hub.Repo{Name: "org/model", Files: []hub.File{{Path: "stuck.bin", Size: modelSize}}})
	n := f.here[0]
	f.Inject(hub.Fault{Kind: hub.Stall, Path: "stuck.bin"})
	r := f.watch(n, "org/model", "--interval", "200ms")
	f.Await("the download has begun", func() bool { return strings.Contains(n.Status(), "stuck.bin") })
	if want, got := f.push("org/model", "second"), r.next().Version; got != want {
		t.Errorf("the first version is %s, not %s", got, want)
	}
}

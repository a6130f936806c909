package publishing

import (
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

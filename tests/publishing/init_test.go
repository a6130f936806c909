package publishing

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestANewSitePullsAtOnceButTakesOrdersAndPublishesOnlyAfterInit(t *testing.T) {
	f := &fleet{Cluster: cluster.New(t, 0, impostor)}
	a, b := f.Me().Serve("--namespace", "ours"), f.Me().Serve("--namespace", "ours")
	f.Gather()
	f.kettle(0, b, "pull", impostor.Name, "--to", f.Me().Home)
	f.refused(unavailable, b, "keep "+impostor.Name+" --all --timeout 6s", "kettle init")
	f.refused(unavailable, b, "keep", "kettle init")
	f.kettle(0, a, "give-up")
	f.refused(unavailable, b, "pull ours/policy@v1", "kettle init")
	f.publishTimesOut(a, "one", "ours/policy@v1", "kettle init")

	f.kettle(0, b, "init")
	f.kettle(0, b, "keep", impostor.Name, "--all")
	f.publish(a, "one", "ours/policy@v1")
	if said := f.kettle(0, a, "init").Stderr; !strings.Contains(said, "already") {
		t.Errorf("a second init says: %s", said)
	}
	f.expect(b, "ours/policy", "one")
	f.refused(notFound, b, "pull ours/policy@v2")
}

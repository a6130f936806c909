package publishing

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/node/state"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestOnlyAMachineThatKeptNothingOfItsOwnIsNotCountedOn(t *testing.T) {
	f := start(t, 2, 0)
	plain, adder := f.Me().Serve(), f.Me().Serve()
	f.Settle()
	asker := f.here[0]
	id := strings.TrimSpace(f.kettle(0, adder, "add", f.write(checkpoint("one"))).Stdout)
	f.kettle(0, plain, "drain")
	f.kettle(invalid, adder, "drain")
	plain.Stop()
	adder.Stop()
	f.Await("both have left the roster", func() bool { return len(state.ReadRoster(asker.Data, cluster.Site).Listed()) == 2 })
	f.Await("both are away, and only the adder is lasting", func() bool {
		away := state.ReadRoster(asker.Data, cluster.Site).Left()
		return len(away) == 2 && away[0].Lasting() == (away[0].Addr.String() == adder.Listen) && away[1].Lasting() != away[0].Lasting()
	})
	f.kettle(5, asker, "pull", id, "--to", f.Me().Home, "--timeout", "3s")
	adder.Boot()
	f.Await("it is back", func() bool { return strings.Contains(asker.Status(), `"members":3,`) })
	f.kettle(0, asker, "pull", id, "--to", f.Me().Home, "--timeout", "1m")
	unknown := strings.Repeat("ab", 32)
	f.refused(unavailable, asker, "pull "+unknown+" --timeout 1m --to "+f.Me().Home, plain.Listen)
	f.kettle(0, asker, "give-up")
	f.kettle(3, asker, "pull", unknown, "--to", f.Me().Home, "--timeout", "1m")
}

func TestFilesThatHadTwoNamesGoWithTheLastUnpublish(t *testing.T) {
	f := start(t, 2, 0)
	names := []string{"team/run@v1", "team/prod@v1"}
	for _, name := range names {
		f.publish(f.here[0], "one", name)
	}
	for _, name := range names {
		f.kettle(0, f.here[0], "unpublish", name)
	}
	for _, keeper := range f.here {
		f.Await("the files have gone", func() bool { return !strings.Contains(f.kettle(0, keeper, "ls").Stdout, "team/") })
	}
}

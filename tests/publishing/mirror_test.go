package publishing

import "testing"

func TestADrainHandsOverAReleaseThatItHasOnlyAsTheHubsRepository(t *testing.T) {
	f := start(t, 6, 0, patient...)
	publisher := f.here[5]
	mirror := f.kettle(0, publisher, "pull", "org/in-git", "--copy", "--to", f.Me().Home+"/mirror").Stdout
	id := f.kettle(0, publisher, "publish", mirror, "team/mirror@v1").Stdout
	keepers := f.awaitTwo(id, f.here)
	rest := without(f.here, keepers...)
	leaving := rest[len(rest)-1]
	f.kettle(0, leaving, "pull", "org/in-git", "--to", f.Me().Home)
	for _, n := range keepers {
		n.Stop()
	}
	f.kettle(0, leaving, "drain", "--timeout", "1m")
	leaving.Stop()
	f.Holds(f.kettle(0, rest[0], "pull", "team/mirror@v1", "--timeout", "20s", "--to", f.Me().Home+"/got").Stdout, "org/in-git")
}

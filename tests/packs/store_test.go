package packs

import (
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

// flip changes a bit of a stored file, as a disk does: with no change of its date.
func flip(c *cluster.Cluster, name string, offsets ...int) {
	info, err := os.Stat(name)
	c.Must(err)
	whole, err := os.ReadFile(name)
	c.Must(err)
	for _, offset := range offsets {
		whole[(offset+len(whole))%len(whole)] ^= 1
	}
	c.Must(errors.Join(os.Chmod(name, 0o600), os.WriteFile(name, whole, 0), os.Chmod(name, info.Mode()), os.Chtimes(name, info.ModTime(), info.ModTime())))
}

func TestAPackThatCannotBeReadAtAStartCostsNothing(t *testing.T) {
	c := cluster.New(t, 0)
	nodes, original := c.Serve(2), newRelease(c)
	adder := nodes[1]
	id := at(adder).Run(0, "kettle", "add", original).Stdout
	adder.Stop()
	failing := stored(adder, "pack-*.added")[0]
	flip(c, failing, 10, -10) // Both tables.
	adder.Boot()
	const warning = "packs of small files"
	if status := at(adder).Run(0, "kettle", "status", "--json").Stdout; !strings.Contains(status, warning) {
		t.Errorf("status does not warn:\n%s", status)
	}
	at(adder).Run(0, "kettle", "gc", "--unused-for", "1ms")
	flip(c, failing, 10, -10)
	at(adder).Run(0, "kettle", "verify")
	if status := at(adder).Run(0, "kettle", "status", "--json").Stdout; strings.Contains(status, warning) {
		t.Errorf("status still warns:\n%s", status)
	}
	pull(nodes[0], id, original)
}

func TestAStartStoresTheFilesOfAPackThatIsWhole(t *testing.T) {
	c := cluster.New(t, 0)
	nodes, original := c.Serve(2), newRelease(c)
	id := at(nodes[0]).Run(0, "kettle", "add", original).Stdout
	pull(nodes[1], id, original)
	nodes[1].Stop()
	packs := stored(nodes[1], "pack-*.packed")
	for i, name := range packs { // A stop may come before the seal, or between that and the second name.
		stem := strings.TrimSuffix(name, ".packed")
		if c.Must(os.Remove(name)); i%2 == 0 {
			c.Must(errors.Join(os.Chmod(stem+".sealed", 0o600), os.Rename(stem+".sealed", stem+".part")))
		}
	}
	nodes[1].Boot()
	if found := stored(nodes[1], "pack-*.packed"); len(found) != len(packs) {
		t.Errorf("the start has unpacked %d of %d packs", len(found), len(packs))
	}
}

package catalog

import (
	"fmt"
	"os"
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestDamageIsNoticedInALongRecordThatWasJustRead(t *testing.T) {
	c, long := open(t, t.TempDir()), listing(1, 10)
	for i := range minRecent / 64 {
		long.Files = append(long.Files, source.Entry{Path: fmt.Sprintf("z/%05d", i), Key: long.Files[0].Key})
	}
	must(t, c.Save(branch, long, nil))
	recalls(t, c, branch, long)
	first := c.recent.last.Load()
	if recalls(t, c, branch, long); c.recent.last.Load() != first {
		t.Error("it was decoded twice")
	}
	path := c.recent.last.Load().path
	file, err := os.ReadFile(path)
	must(t, err)
	file[len(file)/2] ^= 1
	must(t, os.WriteFile(path, file, 0o600))
	lacks(t, c, branch)
}

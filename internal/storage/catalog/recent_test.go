package catalog

import (
	"fmt"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
)

func longListing() source.Listing {
	long := listing(1, 10)
	for i := range minRecent / 64 {
		long.Files = append(long.Files, source.Entry{Path: fmt.Sprintf("z/%05d", i), Key: long.Files[0].Key})
	}
	return long
}

func TestALongRecordThatWasJustWrittenIsKnownAsItsFileHasIt(t *testing.T) {
	c, long := open(t, t.TempDir()), longListing()
	long.Asked = time.Now() // That is never saved.
	must(t, c.Save(branch, long, nil))
	long.Files[0].Path = "changed by the caller"
	last := c.recent.last.Load()
	file, err := os.ReadFile(last.path)
	must(t, err)
	decoded, err := decode(file)
	must(t, err)
	if !same(last.record, decoded) || !reflect.DeepEqual(last.record.Listing, decoded.Listing) {
		t.Error("the record in memory differs from that on the disk")
	}
}

func TestDamageIsNoticedInALongRecordThatWasJustRead(t *testing.T) {
	c, long := open(t, t.TempDir()), longListing()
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

package catalog

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestSourcesOfOneNameShareNoRecord(t *testing.T) {
	c, target := open(t, t.TempDir()), source.Target{URL: "s3://bucket/model.bin"}
	claimed := source.Listing{URL: target.URL, Realm: "false store", Private: true, Files: listing(1, 1).Files[2:3]}
	stored, ids := seal(claimed, 0)
	stored.Realm = "true store"
	must(t, c.Save(target, stored, ids))
	must(t, c.Save(target, claimed, nil))
	if got, ok := c.Search(target, func(i Item) bool { return i.Realm == claimed.Realm }); !ok || !got.Files[0].Root.IsZero() {
		t.Errorf("the false store's caller is offered %+v", got)
	}
}

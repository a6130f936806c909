package delivery

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestWatchTakesTheURLOfARepository(t *testing.T) {
	c := cluster.New(t, 0, public)
	n, page := c.Me().Serve(), c.Hub.URL(cluster.Site)+"/"+public.Name
	me := n.With("KETTLE_DATA=" + n.Data)
	for _, url := range []string{page, page + "/tree/main"} {
		r := me.Run(0, "sh", "-c", `"$0" watch "$1" | head -1`, me.Command("kettle").Path, url)
		says(t, r.Stdout, c.Hub.Versions(public.Name, hub.DefaultBranch)[0].Commit)
	}
	me.Run(2, "kettle", "watch", page+"/resolve/main/"+shard)
}

package objectstore

import (
	"testing"

	"github.com/kettle-swarm/kettle/tests/cluster"
)

func TestAPullThatFollowsAnUploadGetsAllOfIt(t *testing.T) {
	s := startStore(cluster.New(t, 0))
	nodes := s.Serve(2)
	want := files{"shard-1": s.put("run/step-1/shard-1", 100, plain)}
	for range 7 { // The more often a question is asked, the longer the site keeps its answer.
		s.pull(s.as(nodes[0].User, "root"), nodes[0], checkpoint).ends(0, want)
	}
	want["shard-2"] = s.put("run/step-1/shard-2", 100, plain)
	s.pull(s.as(nodes[1].User, "root"), nodes[1], checkpoint).ends(0, want)
}

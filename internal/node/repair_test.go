package node_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestTheSearchForAWrongPieceResumesAfterTheWholeSiteHasStopped(t *testing.T) {
	t.Parallel()
	const size = 8 * mib
	s := startSite(t, repo(hub.File{Path: weights.Path, Size: size}), 1)
	n := s.nodes[0]
	must(s.hub.Inject(hub.Fault{Kind: hub.FlipBit, Offset: size - 5, Count: 1}))
	must(s.hub.Inject(hub.Fault{Kind: hub.ChangeRate, Rate: size}))
	outcome, cancel := n.pullInBackground(model)
	eventually(t, "half of the file has been searched", func() bool { return s.hub.Sent(siteName) > size*3/2 })
	n.stop()
	cancel()
	<-outcome

	_, key := s.content(weights.Path)
	starts := func() (count int) {
		for _, r := range s.hub.Log().Responses {
			if r.File == key.Digest.String() && r.Offset == 0 && r.Sent > 0 {
				count++
			}
		}
		return count
	}
	before := starts()
	n.start()
	if n.pull(model, 1); starts() > before {
		t.Error("the search began again at the first piece")
	}
}

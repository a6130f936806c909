package node_test

import (
	"fmt"
	"testing"

	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestATinyFileKeepsTheBoundThoughItsRepositoryIsOpenedTwice(t *testing.T) {
	t.Parallel()
	const size = 4000
	tiny := hub.File{Path: "tiny.bin", Size: size, Content: "the same"}
	s := startSite(t, repo(tiny), 2)
	for _, n := range s.nodes {
		for _, access := range []hub.Access{hub.Private, hub.Public} {
			s.hub.SetAccess(model, access, "guest")
			extra := hub.File{Path: fmt.Sprint("empty", n.cfg.Listen.Port(), access)}
			commit := must(s.hub.Commit(model, hub.DefaultBranch, []hub.File{tiny, extra})).Commit
			must(n.tryPull(t.Context(), model+"@"+commit, "guest"))
		}
		for _, n := range s.nodes { // Only the coordinator remembers a proof.
			n.stop()
		}
		for _, n := range s.nodes {
			n.start()
		}
	}
	var bug error
	if sent := s.hub.Sent(siteName); sent > size*13/10 {
		bug = fmt.Errorf("the origin sent %d bytes for a file of %d", sent, size)
	}
	knownissue.Expect(t, bug)
}

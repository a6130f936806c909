package node_test

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestACopyOfAHistoryUnderTheSameNameBringsNoFiles(t *testing.T) {
	t.Parallel()
	heir := privateRepo(model)
	n := startSite(t, hub.Config{Repos: []hub.Repo{heir}}, 1).nodes[0]
	pullAll([]*testNode{n}, model, "guest")
	heir.Tokens = []string{"heir"}
	other := n.moveTo(heir) // It has the same commit, but not the file's bytes.
	if _, err := n.tryPull(t.Context(), model, "heir"); !errcode.Is(err, errcode.Denied) {
		t.Errorf("the new repository's pull ended with %v", err)
	}
	n.StallCatalog()() // The listing is saved.
	must(other.Inject(hub.Fault{Kind: hub.Outage}))
	n.outageKeepsOut(model, "heir")
}

func TestAPrivateFileThatAnotherRepositoryHasTooCostsOneCopy(t *testing.T) {
	t.Parallel()
	s := startSite(t, sharing(hub.Private, true), 1)
	pullAll(s.nodes, model, "owner")
	pullAll(s.nodes, tuned, "tuner")
	var bug error
	if sent := s.hub.Sent(siteName); sent > sharedSize*13/10 {
		bug = fmt.Errorf("the hub sent %d bytes of a file of %d", sent, sharedSize)
	}
	knownissue.Expect(t, bug)
}

func TestARestartCostsNothingThatARepositoryHasServed(t *testing.T) {
	t.Parallel()
	var d detour
	s := startBehind(t, &d, sharing(hub.Private, true), 1)
	n := s.nodes[0]
	other, marked := context.WithCancel(t.Context())
	defer marked()
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, tuned+"/resolve/") {
			marked()
			<-r.Context().Done()
			return true
		}
		last := strings.HasSuffix(r.Header.Get("Range"), fmt.Sprint("-", sharedSize-1))
		if last {
			<-r.Context().Done()
		}
		return last
	})
	_, _ = n.tryPull(other, tuned, "tuner")
	ctx, giveUp := context.WithCancel(t.Context())
	var pull sync.WaitGroup
	pull.Go(func() { _, _ = n.tryPull(ctx, model, "owner") })
	eventually(t, "half of it has come", func() bool { return n.status().Received.Origin >= sharedSize/2 })
	giveUp()
	pull.Wait()
	n.stop()
	d.set(func(http.ResponseWriter, *http.Request) bool { return false })
	n.start()
	pullAll(s.nodes, model, "owner")
	var bug error
	if sent := s.hub.Sent(siteName); sent > sharedSize*13/10 {
		bug = fmt.Errorf("the hub sent %d bytes of a file of %d", sent, sharedSize)
	}
	knownissue.Expect(t, bug)
}

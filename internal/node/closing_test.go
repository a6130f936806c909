package node_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestARepositoryThatTurnsPrivateDuringAPullCostsOneCopy(t *testing.T) {
	t.Parallel()
	var d detour
	open := privateRepo(model)
	open.Access = hub.Public
	s := startBehind(t, &d, hub.Config{Repos: []hub.Repo{open}}, 2)
	listing, _, err := s.nodes[0].Resolve(t.Context(), must(source.ParseTarget(model)), "", func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	s.hub.SetAccess(model, hub.Private, "guest")
	d.set(func(_ http.ResponseWriter, r *http.Request) bool {
		if strings.Contains(r.URL.Path, "/resolve/") { // This stands for a link that was signed while it was public.
			r.Header.Set("Authorization", "Bearer guest")
		}
		return false
	})
	must(s.nodes[1].tryPull(t.Context(), model, "guest"))
	time.Sleep(time.Second)
	err = s.nodes[0].fetchAll(listing, "")
	if sent := s.hub.Sent(siteName); sent > mib*13/10 || err == nil {
		t.Errorf("the hub has sent %d bytes of %d, and the public pull ended with %v", sent, mib, err)
	}
}

func TestARepositoryThatTurnsPrivateCostsAReaderInMidPullNoCopy(t *testing.T) {
	t.Parallel()
	open := privateRepo(model)
	open.Access = hub.Public
	s := startSite(t, hub.Config{Repos: []hub.Repo{open}}, 2)
	listing, _, err := s.nodes[0].Resolve(t.Context(), must(source.ParseTarget(model)), "guest", func(string) {})
	if err != nil {
		t.Fatal(err)
	}
	s.hub.SetAccess(model, hub.Private, "guest")
	commit := listing.Target().String()
	eventually(t, "it is listed as private", func() bool {
		l, _, err := s.nodes[1].Resolve(t.Context(), listing.Target(), "guest", func(string) {})
		return err == nil && l.Private
	})
	must(s.nodes[1].tryPull(t.Context(), commit, "guest"))
	if err := s.nodes[0].fetchAll(listing, "guest"); err != nil {
		t.Fatal(err)
	}
	var bug error
	if sent := s.hub.Sent(siteName); sent > mib*13/10 {
		bug = fmt.Errorf("the hub has sent %d bytes of %d", sent, mib)
	}
	knownissue.Expect(t, bug)
}

func TestAnImportUnderWayCostsAPublicDownloadNoCopy(t *testing.T) {
	t.Parallel()
	const size = 8 * mib
	s := startSite(t, repo(hub.File{Path: "model.bin", Size: size}), 2)
	importer, puller := s.nodes[0], s.nodes[1]
	release := s.hub.HoldAt(size * 3 / 4)
	first, giveUp := puller.pullInBackground(model)
	eventually(t, "most of it has been sent, and some kept", func() bool {
		return s.hub.Sent(siteName) >= size*3/4 && puller.status().Received.Origin > 0
	})
	giveUp()
	<-first
	puller.stop()
	release()

	data, _ := s.content("model.bin")
	meanwhile := func() error { // The files are stored, and not yet open, as while a publish waits for its other parts.
		puller.start()
		s.awaitMembers(2)
		puller.pull(model, 1)
		return nil
	}
	must(importer.Node.Add(t.Context(), []node.Addition{{Path: "base.bin", File: importer.write("base.bin", data)}}, false,
		inventory.Caller{Operator: true, Confirm: meanwhile}))
	var bug error
	if sent := s.hub.Sent(siteName); sent > size*13/10 {
		bug = fmt.Errorf("the hub has sent %d bytes of %d", sent, size)
	}
	knownissue.Expect(t, bug)
}

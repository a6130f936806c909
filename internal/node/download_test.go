package node_test

import (
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestOneMachinesLackOfRoomFailsNoOthersPullOfAURL(t *testing.T) {
	t.Parallel()
	asked, answer := make(chan struct{}), make(chan struct{})
	begin := sync.OnceFunc(func() { close(asked) })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			begin()
			<-answer
			w.Write(make([]byte, 2*mib))
		}
	}))
	defer server.Close()
	s := startSite(t, repo(config), 1)
	roomy, full := s.nodes[0], s.add(func(cfg *node.Config) { cfg.Quota = mib })
	s.awaitMembers(2)

	refused, _ := full.pullInBackground(server.URL + "/model.bin")
	<-asked
	outcome, _ := roomy.pullInBackground(server.URL + "/model.bin")
	eventually(t, "both wait for the lookup", roomy.AwaitsAnswer)
	close(answer)
	if err := <-refused; !errcode.Is(err, errcode.NoSpace) {
		t.Errorf("over its quota, a node got %v", err)
	}
	if err := <-outcome; err != nil {
		t.Errorf("the node with room got %v", err)
	}
}

func TestAURLThatCannotFitTheQuotaIsNotDownloaded(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("Content-Length", "2000000"); r.Method == http.MethodGet {
			t.Error("the file was asked for")
			w.Write(make([]byte, 2000000))
		}
	}))
	defer server.Close()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = mib }).nodes[0]
	if _, err := n.tryPull(t.Context(), server.URL+"/model.bin", ""); !errcode.Is(err, errcode.NoSpace) {
		t.Errorf("got %v", err)
	}
}

func TestAWholeDownloadProvesAFileThatIsPrivateElsewhere(t *testing.T) {
	t.Parallel()
	content := repo(hub.File{Path: "model.bin", Size: mib})
	content.Repos[0].Access, content.Repos[0].Tokens = hub.Private, []string{"owner"}
	n := startSite(t, content, 1).nodes[0]
	listing := must(n.tryPull(t.Context(), model, "owner")).listing
	var data []byte
	err := n.Fetch(t.Context(), listing.Target(), listing, listing.Files, "owner", func(status.File) {},
		func(_ source.Entry, _ storage.Record, path string) (err error) {
			data, err = os.ReadFile(path)
			return err
		})
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.Write(data) }))
	defer server.Close()
	if _, err := n.tryPull(t.Context(), server.URL+"/model.bin", ""); err != nil {
		t.Error(err)
	}
}

func TestADownloadOfUnknownSizeEndsAtTheQuota(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for range 256 { // That is more than the sockets take.
			if _, err := w.Write(make([]byte, mib)); err != nil || r.Method == http.MethodHead {
				return
			}
		}
		t.Error("the whole file was read")
	}))
	defer server.Close()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 2 * mib }).nodes[0]
	if _, err := n.tryPull(t.Context(), server.URL+"/model.bin", ""); !errcode.Is(err, errcode.NoSpace) {
		t.Errorf("got %v", err)
	}
}

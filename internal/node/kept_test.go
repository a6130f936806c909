package node_test

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

var oneShard = hub.File{Path: "weights.bin", Size: mib}

// deliver pulls a target of one file as root would: by a hard link if the node allows that. It returns the path.
func (n *testNode) deliver(text string) string {
	ctx, target, to := n.site.t.Context(), must(source.ParseTarget(text)), filepath.Join(n.site.t.TempDir(), "delivered")
	listing, _, err := n.Resolve(ctx, target, "", func(string) {})
	if err == nil {
		err = n.Fetch(ctx, target, listing, listing.Files, "", func(status.File) {}, func(e source.Entry, r storage.Record, path string) error {
			data := must(os.Open(path))
			defer data.Close()
			if n.Share(e.Key, data, r.Version, storage.Recipient{}, func() error { return os.Link(path, to) }) == nil {
				return nil
			}
			return os.WriteFile(to, must(os.ReadFile(path)), 0o600)
		})
	}
	return must(to, err)
}

func (n *testNode) addDelivered(path, url string) string {
	file := must(os.Open(path))
	defer file.Close()
	return must(n.Add(n.site.t.Context(), []node.Addition{{Path: "a", File: file, URL: url}}, false)).String()
}

func (n *testNode) storedAs(pattern string) []string {
	return must(filepath.Glob(filepath.Join(n.cfg.Data, "store", "content", pattern)))
}

// wantOneInodeBesides fails the test unless all sealed files share one inode, which a delivery lacks.
func (n *testNode) wantOneInodeBesides(delivered string) {
	n.site.t.Helper()
	sealed := n.storedAs("*.sealed")
	for _, path := range sealed {
		if info := must(os.Stat(path)); os.SameFile(info, must(os.Stat(delivered))) {
			n.site.t.Errorf("saving over the delivery would change %s", filepath.Base(path))
		} else if !os.SameFile(info, must(os.Stat(sealed[0]))) {
			n.site.t.Errorf("%s is a second copy", filepath.Base(path))
		}
	}
}

func (n *testNode) keep(target string) {
	n.site.found()
	order := wire.StandingOrder{Target: must(source.ParseTarget(target)).String(), Newest: 1, Interval: time.Minute}
	order.Hosts = wire.Hosts{n.cfg.Listen.String()}
	ctx, cancel := context.WithTimeout(n.site.t.Context(), patience)
	defer cancel()
	must(n.ChangeOrder(ctx, orders.Request{Order: order}, func(string) {}))
	eventually(n.site.t, "the order is met", func() bool {
		s := n.status()
		return s.Orders.Standing == 1 && s.Orders.Behind == 0 && len(must(filepath.Glob(filepath.Join(n.cfg.Data, "orders", "*")))) > 0
	})
}

// serveTwice serves the same bytes with an ETag at /tagged, and without one at /plain.
func serveTwice(t *testing.T) string {
	content := bytes.Repeat([]byte("a"), mib)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/plain" {
			w.Write(content)
			return
		}
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, bytes.NewReader(content))
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestALaterDownloadDoesNotTieAnAdditionToItsOriginal(t *testing.T) {
	t.Parallel()
	n, url := startSite(t, repo(config), 1).nodes[0], serveTwice(t)
	original := n.deliver(url + "/tagged")
	n.addDelivered(original, "")
	n.deliver(url + "/plain")
	n.wantOneInodeBesides(original)
}

func TestAddingWhatWasJustPulledTakesOneCopy(t *testing.T) {
	t.Parallel()
	url := serveTwice(t) + "/tagged"
	for target, from := range map[string]string{model: "", url: url} {
		n := startSite(t, repo(oneShard), 1).nodes[0]
		original := n.deliver(target)
		n.addDelivered(original, from)
		n.wantOneInodeBesides(original)
	}
}

func TestAPinFailsForAClosedFileThatWasSavedOver(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(oneShard), 1).nodes[0]
	delivered := n.deliver(model)
	n.StallCatalog()() // The listing is saved.
	n.stop()
	n.start()
	vfstest.Forge(t, delivered)
	must(0, os.Chtimes(delivered, time.Now(), time.Now()))
	if _, err := n.manage(inventory.Pin, model); !errcode.Is(err, errcode.Corrupt) {
		t.Errorf("pin ended with %v", err)
	}
}

func TestAnOrderedCopyIsSharedWithNoDelivery(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(oneShard), 2).nodes[0]
	before := n.deliver(model)
	n.keep(model)
	n.wantOneInodeBesides(before)
	n.wantOneInodeBesides(n.deliver(model))
}

func TestAnOrderedIdentifierOutlastsItsAdditionAndTheCatalog(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 2).nodes[0]
	id := must(n.addAs(ana, "a", 40))
	n.keep(id.String())
	must(0, n.remove(ana, id))
	target := source.Target{ID: id}
	if !n.Recalls(target, "") {
		t.Error("the listing has gone with the addition")
	}
	n.stop()
	must(0, os.RemoveAll(filepath.Join(n.cfg.Data, "catalog")))
	n.start()
	n.wantAdded(id, "a", 40)
	if n.KeptDigest() == 0 {
		t.Error("the site is not told that this machine keeps anything")
	}
}

func TestVerifyFindsThatAnOrderedFileHasGone(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(oneShard), 2)
	n := s.nodes[0]
	n.keep(model)
	n.stop()
	must(s.hub.Inject(hub.Fault{Kind: hub.Outage}))
	must(0, os.Remove(n.storedAs("*.sealed")[0]))
	n.start()
	if damaged := must(n.manage(inventory.Verify)).Damaged; len(damaged) != 1 {
		t.Errorf("verify names %q", damaged)
	}
}

func TestAReadErrorCostsAnAdditionNoKey(t *testing.T) {
	t.Parallel()
	disk := &sickDisk{}
	holder, id, _ := soleHolder(t, disk)
	holder.pull(id, 1)
	before := holder.storedAs("*.sealed")
	disk.fail("read data", 1<<30)
	outcome, cancel := holder.pullInBackground(id)
	eventually(t, "the file has been thawed", func() bool { return len(holder.storedAs("*.part")) > 0 })
	cancel()
	<-outcome
	disk.fail("", 0)
	eventually(t, "the addition can be pulled", func() bool {
		_, err := holder.tryPull(t.Context(), id, "")
		return err == nil
	})
	if after := holder.storedAs("*.sealed"); !slices.Equal(before, after) {
		t.Errorf("of %q, the store still has %q", before, after)
	}
	if damaged := must(holder.manage(inventory.Verify)).Damaged; len(damaged) > 0 {
		t.Errorf("verify names %q", damaged)
	}
}

func TestAnErrorOfTheDiskHasAllKeptFilesRead(t *testing.T) {
	t.Parallel()
	disk := &sickDisk{}
	holder, id, _ := soleHolder(t, disk)
	must(holder.addAs(operator, "a", 2*mib))
	vfstest.Forge(t, holder.storedAs(fmt.Sprintf("sha256-*-%d.sealed", 2*mib))[0])
	disk.fail("open", 1)
	_, _ = holder.tryPull(t.Context(), id, "")
	eventually(t, "the decay of the other addition is found", func() bool { return holder.warns("no longer whole") })
}

func TestADrainedMachineTakesOnNothing(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(oneShard), 2).nodes[1]
	n.pull(model, 1)
	for _, undo := range []bool{false, true} {
		must(n.Drain(t.Context(), undo, func(string) {}))
		_, addErr := n.addAs(ana, "a", 40)
		_, pinErr := n.manage(inventory.Pin, model)
		for _, err := range []error{addErr, pinErr} {
			if undo != (err == nil) || !undo && !strings.Contains(err.Error(), "drained") {
				t.Errorf("with undo %v, a command ended with %v", undo, err)
			}
		}
	}
}

func TestAnAdditionThatADrainOvertakesIsNotConfirmed(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 2).nodes[1]
	overtaken := inventory.Caller{Operator: true, Confirm: func() error {
		must(n.Drain(t.Context(), false, func(string) {}))
		return nil
	}}
	if _, err := n.addAs(overtaken, "a", 40); !errcode.Is(err, errcode.Invalid) {
		t.Errorf("it ended with %v", err)
	}
}

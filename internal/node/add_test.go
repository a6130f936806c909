package node_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

// Add adds files as the operator.
func (n *testNode) Add(ctx context.Context, files []node.Addition, folder bool) (manifest.Hash, error) {
	return n.Node.Add(ctx, files, folder, inventory.Caller{Operator: true})
}

// addAs adds one file that repeats its name.
func (n *testNode) addAs(caller inventory.Caller, name string, size int) (manifest.Hash, error) {
	file := n.write(name, bytes.Repeat([]byte(name), size/len(name)))
	return n.Node.Add(context.Background(), []node.Addition{{Path: name, File: file}}, false, caller)
}

// wantAdded pulls what addAs has added.
func (n *testNode) wantAdded(id manifest.Hash, name string, size int) {
	ctx, target := n.site.t.Context(), source.Target{ID: id}
	listing, _, err := n.Resolve(ctx, target, "", func(string) {})
	var got []byte
	if err == nil {
		err = n.Fetch(ctx, target, listing, listing.Files, "", func(status.File) {}, func(_ source.Entry, _ storage.Record, path string) (err error) {
			got, err = os.ReadFile(path)
			return err
		})
	}
	if err != nil || string(got) != strings.Repeat(name, size) {
		n.site.t.Errorf("the pull of the addition gave %q and %v", got, err)
	}
}

func (n *testNode) remove(caller inventory.Caller, id manifest.Hash) error {
	_, err := n.Manage(context.Background(), inventory.Request{Action: inventory.Remove, Names: []string{id.String()}}, caller)
	return err
}

var (
	operator = inventory.Caller{Operator: true}
	ana      = inventory.Caller{UID: 1001}
	ben      = inventory.Caller{UID: 1002}
)

func TestAddFailsIfItCannotSaveItsListOfFiles(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	if err := os.WriteFile(filepath.Join(n.cfg.Data, "catalog", "unnamed"), nil, 0o600); err != nil { // in a folder's place
		t.Fatal(err)
	}
	if id, err := n.Add(t.Context(), []node.Addition{{Path: "a", File: n.write("a", []byte("a"))}}, true); !errcode.Is(err, errcode.Disk) {
		t.Errorf("got %s and %v", id, err)
	}
}

func TestAddRefusesAFolderThatChangesMeanwhile(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	first, last := n.write("first", []byte("old")), n.write("last", []byte("old"))
	saver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		eventually(t, "the first file is stored", func() bool {
			_, stored := n.Sealed(func(storage.Record) bool { return true })
			return stored
		})
		os.WriteFile(first.Name(), []byte("new"), 0o600)
		os.WriteFile(last.Name(), []byte("new"), 0o600)
		w.Header().Set("ETag", `"1"`)
		http.ServeContent(w, r, "", time.Time{}, strings.NewReader("new"))
	}))
	defer saver.Close()
	files := []node.Addition{{Path: "first", File: first}, {Path: "last", File: last, URL: saver.URL + "/last"}}
	if id, err := n.Add(t.Context(), files, true); !errcode.Is(err, errcode.Changed) {
		t.Errorf("got %s and %v", id, err)
	}
}

func TestAdditionsUnderWayAreNotGivenTheSameRoom(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	first, opened := n.write("first", make([]byte, 60)), 0
	open := func() (*os.File, error) {
		if opened++; opened == 2 { // It has its room by now, and has stored nothing.
			if _, err := n.addAs(operator, "2", 50); !errcode.Is(err, errcode.NoSpace) || !strings.Contains(err.Error(), "60 B reserved") {
				t.Errorf("the second addition ended with %v", err)
			}
		}
		return os.Open(first.Name())
	}
	must(n.Add(t.Context(), []node.Addition{{Path: "first", Open: open}}, false))
}

func TestAnAdditionEvictsBeforeItPassesTheQuota(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(hub.File{Path: "old", Size: 90}), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	n.pull(model, 1)
	n.stop() // That closes its file.
	n.start()
	addition := func(name string, size int) node.Addition {
		path := n.write(name, bytes.Repeat([]byte(name), size)).Name()
		return node.Addition{Path: name, Open: func() (*os.File, error) {
			if stored := must(n.Usage()).Bytes; stored > 100 {
				t.Errorf("the store has %d bytes", stored)
			}
			return os.Open(path)
		}}
	}
	must(n.Add(t.Context(), []node.Addition{addition("a", 40), addition("b", 40)}, true))
}

func TestAnAdditionThatIsRefusedEvictsNothing(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(hub.File{Path: "old", Size: 90}), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	n.pull(model, 1)
	n.stop() // That closes its file.
	n.start()
	for limit, tc := range map[string]struct {
		caller inventory.Caller
		each   int // One such file would be let in.
	}{
		"the quota":       {operator, 60},
		"the users' half": {ana, 30},
	} {
		var files []node.Addition
		for _, name := range []string{"a", "b"} {
			files = append(files, node.Addition{Path: name, File: n.write(name, bytes.Repeat([]byte(name), tc.each))})
		}
		_, err := n.Node.Add(t.Context(), files, true, tc.caller)
		if stored := must(n.Usage()).Bytes; !errcode.Is(err, errcode.NoSpace) || stored != 90 {
			t.Errorf("an addition beyond %s ended with %v, and left %d bytes in the store", limit, err, stored)
		}
	}
}

func TestAnAdditionThatFailsIsNotKept(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	log, writes := n.write("log", make([]byte, 90)).Name(), 0
	open := func() (*os.File, error) {
		writes++
		return must(os.Open(log)), os.WriteFile(log, fmt.Appendf(nil, "%90d", writes), 0)
	}
	if _, err := n.Add(t.Context(), []node.Addition{{Path: "log", Open: open}}, false); !errcode.Is(err, errcode.Changed) {
		t.Errorf("it ended with %v", err)
	}
	interrupted := inventory.Caller{Operator: true, Confirm: func() error { return context.Canceled }}
	if _, err := n.addAs(interrupted, "i", 90); !errors.Is(err, context.Canceled) {
		t.Errorf("one that was not confirmed ended with %v", err)
	}
	must(n.addAs(operator, "a", 100))
}

func TestFilesThatAreStoredAlreadyNeedNoMoreRoom(t *testing.T) {
	t.Parallel()
	const size = 100
	n := startSite(t, repo(hub.File{Path: "plain", Size: size, Plain: true}), 1, func(cfg *node.Config) { cfg.Quota = size }).nodes[0]
	n.pull(model, 1)
	must(n.Manage(t.Context(), inventory.Request{Action: inventory.Pin, Names: []string{model}}, operator))
	stored := must(filepath.Glob(filepath.Join(n.cfg.Data, "store", "content", "*-100.sealed")))
	for range 2 { // At first they are under another key.
		must(n.Add(t.Context(), []node.Addition{{Path: "same", File: n.write("same", must(os.ReadFile(stored[0])))}}, false))
	}
	if _, err := n.addAs(operator, "other", size); !errcode.Is(err, errcode.NoSpace) {
		t.Errorf("another file of that size ended with %v", err)
	}
}

func TestAddingAgainRepairsAnAdditionThatFillsTheQuota(t *testing.T) {
	t.Parallel()
	const size = 1 << 20
	for name, lose := range map[string]string{"a bad piece": "", "and no ledgers": "*.ledger", "no data": "*.sealed"} {
		t.Run(name, func(t *testing.T) {
			n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = size }).nodes[0]
			id := must(n.addAs(operator, "a", size))
			n.stop()
			stored := func(pattern string) []string {
				return must(filepath.Glob(filepath.Join(n.cfg.Data, "store", "content", pattern)))
			}
			vfstest.Forge(t, stored("sha256-*.sealed")[0])
			for _, path := range stored(lose) {
				_ = os.Remove(path) // With no pattern it is the folder, which stays.
			}
			n.start()
			damaged := func() []string {
				return must(n.Manage(t.Context(), inventory.Request{Action: inventory.Verify}, operator)).Damaged
			}
			if names := damaged(); len(names) != 1 || !n.warns("no longer whole") {
				t.Errorf("verify names %q, and the warnings are %q", names, n.status().Warnings)
			}
			must(n.addAs(operator, "a", size))
			if left := damaged(); len(left) > 0 {
				t.Errorf("%q are still damaged", left)
			}
			n.wantAdded(id, "a", size)
		})
	}
}

func TestAnAdditionIsKeptUntilAllWhoAddedItHaveRemovedIt(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(hub.File{Path: "large", Size: 70}), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	id := must(n.addAs(ana, "a", 40))
	if err := n.remove(ben, id); !errcode.Is(err, errcode.Denied) {
		t.Errorf("another user's rm ended with %v", err)
	}
	must(n.addAs(ben, "a", 40))
	for _, user := range []inventory.Caller{ana, ben} {
		n.stop()
		n.start()
		if _, err := n.tryPull(t.Context(), model, ""); !errcode.Is(err, errcode.NoSpace) || !strings.Contains(err.Error(), "40 B added by") {
			t.Errorf("a pull that needs its room ended with %v", err)
		}
		if kept := n.status().Kept; kept["added"] != 40 {
			t.Errorf("the status says that %v is kept", kept)
		}
		n.wantAdded(id, "a", 40)
		eventually(t, "the user has removed it", func() bool { return n.remove(user, id) == nil })
	}
	n.pull(model, 1)
}

func TestUsersMayFillHalfOfTheStoreTogether(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	hers := must(n.addAs(ana, "a", 30))
	must(n.addAs(ben, "b", 20))
	refused := func() bool {
		_, err := n.addAs(ben, "c", 1)
		return errcode.Is(err, errcode.NoSpace) && strings.Contains(err.Error(), "half of the store")
	}
	if !refused() {
		t.Error("the users have passed their half")
	}
	must(n.addAs(ben, "a", 30)) // It counts once.
	must(n.addAs(operator, "d", 49))
	if err := n.remove(operator, hers); err != nil || refused() {
		t.Errorf("the operator's rm ended with %v, and made no room", err)
	}
}

func TestAUserOverTheHalfMayAddAgainButAddNothingNew(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	must(n.addAs(ana, "a", 40))
	n.stop()
	n.cfg.Quota = 60
	n.start()
	must(n.addAs(ana, "a", 40))
	if _, err := n.addAs(ana, "aa", 40); !errcode.Is(err, errcode.NoSpace) {
		t.Errorf("the same bytes under another name ended with %v", err)
	}
}

func TestRemovingAFileLeavesAFolderOfItsCopies(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	file, same := must(n.addAs(operator, "a", 1)), n.write("same", []byte("a"))
	must(n.Add(t.Context(), []node.Addition{{Path: "x", File: same}, {Path: "y", File: same}}, true))
	if err := n.remove(operator, file); err != nil || n.status().Kept["added"] != 1 {
		t.Errorf("rm ended with %v, and %v is kept", err, n.status().Kept)
	}
}

func TestAnAdditionOutlivesTheCatalog(t *testing.T) {
	t.Parallel()
	s := startSite(t, repo(config), 2)
	id := must(s.nodes[0].addAs(ana, "a", 40))
	s.nodes[0].stop()
	if err := os.RemoveAll(filepath.Join(s.nodes[0].cfg.Data, "catalog")); err != nil {
		t.Fatal(err)
	}
	s.nodes[0].start()
	s.awaitMembers(2)
	s.nodes[1].wantAdded(id, "a", 40)
}

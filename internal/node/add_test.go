package node_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/node"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/lab/hub"
	"github.com/kettle-swarm/kettle/tests/knownissue"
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
	// The node looks the last file's URL up when it has stored the first.
	saver := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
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

func TestAdditionsThatOverlapMustFitInTheQuotaTogether(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	first, second := n.write("first", bytes.Repeat([]byte("1"), 60)), n.write("second", bytes.Repeat([]byte("2"), 60))
	// The first addition runs from start to end while the second is opening its file.
	addFirst := sync.OnceFunc(func() {
		if _, err := n.Add(t.Context(), []node.Addition{{Path: "first", File: first}}, false); err != nil {
			t.Error(err)
		}
	})
	open := func() (*os.File, error) {
		addFirst()
		return os.Open(second.Name())
	}
	add := func() error {
		_, err := n.Add(t.Context(), []node.Addition{{Path: "second", Open: open}}, false)
		return err
	}
	if err := add(); !errcode.Is(err, errcode.NoSpace) {
		t.Errorf("the addition that overlapped ended with %v", err)
	}
	if err := add(); err != nil {
		t.Errorf("a later one ended with %v", err)
	}
}

func TestAnAdditionEvictsBeforeItPassesTheQuota(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	var bug error
	addition := func(name string, size int) node.Addition {
		path := n.write(name, bytes.Repeat([]byte(name), size)).Name()
		return node.Addition{Path: name, Open: func() (*os.File, error) {
			if stored := must(n.Usage()).Bytes; stored > 100 {
				bug = fmt.Errorf("the store has %d bytes", stored)
			}
			return os.Open(path)
		}}
	}
	must(n.Add(t.Context(), []node.Addition{addition("o", 90)}, false))
	must(n.Add(t.Context(), []node.Addition{addition("a", 40), addition("b", 40)}, true))
	knownissue.Expect(t, bug)
}

func TestAFileThatIsStillBeingWrittenEvictsNothing(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	must(n.Add(t.Context(), []node.Addition{{Path: "old", File: n.write("old", make([]byte, 90))}}, false))
	log, written := n.write("log", make([]byte, 40)).Name(), time.Now().Add(time.Hour)
	open := func() (*os.File, error) {
		written = written.Add(time.Second)
		return must(os.Open(log)), errors.Join(os.WriteFile(log, fmt.Appendf(nil, "%40d", written.Unix()), 0), os.Chtimes(log, written, written))
	}
	_, err := n.Add(t.Context(), []node.Addition{{Path: "log", Open: open}}, false)
	if stored := must(n.Usage()).Bytes; !errcode.Is(err, errcode.Changed) || stored != 90 {
		t.Errorf("it ended with %v, and the store has %d bytes", err, stored)
	}
}

func TestTwoAdditionsOfOneFileAtOnceEvictNothing(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1, func(cfg *node.Config) { cfg.Quota = 100 }).nodes[0]
	must(n.Add(t.Context(), []node.Addition{{Path: "old", File: n.write("old", make([]byte, 50))}}, false))
	same, opened := n.write("same", make([]byte, 40)), 0
	open := func() (*os.File, error) {
		if opened++; opened == 2 { // This addition has been promised its room by now.
			must(n.Add(t.Context(), []node.Addition{{Path: "same", File: same}}, false))
		}
		return os.Open(same.Name())
	}
	must(n.Add(t.Context(), []node.Addition{{Path: "same", Open: open}}, false))
	if stored := must(n.Usage()).Bytes; stored != 90 {
		t.Errorf("the store has %d bytes", stored)
	}
}

func TestAnAdditionOfAFileThatIsStoredUnderAnotherKeyEvictsNothing(t *testing.T) {
	t.Parallel()
	const size = 100
	n := startSite(t, repo(hub.File{Path: "plain", Size: size, Plain: true}), 1, func(cfg *node.Config) { cfg.Quota = 2 * size }).nodes[0]
	must(n.Add(t.Context(), []node.Addition{{Path: "sole", File: n.write("sole", make([]byte, size/2))}}, false))
	n.pull(model, 1)
	stored := must(filepath.Glob(filepath.Join(n.cfg.Data, "store", "content", "*-100.sealed")))
	must(n.Add(t.Context(), []node.Addition{{Path: "same", File: n.write("same", must(os.ReadFile(stored[0])))}}, false))
	if stored := must(n.Usage()).Bytes; stored != size+size/2 {
		t.Errorf("the store has %d bytes", stored)
	}
}

// The disk is rolled back to a snapshot from the middle of an addition, which has its file and not yet its list.
func TestAnAdditionOutlivesARollbackToItsMiddle(t *testing.T) {
	t.Parallel()
	n := startSite(t, repo(config), 1).nodes[0]
	files := func() []node.Addition { return []node.Addition{{Path: "a", File: n.write("a", []byte("a"))}} }
	id := must(n.Add(t.Context(), files(), true))
	lookUp := func() error {
		_, _, err := n.Resolve(t.Context(), must(source.ParseTarget(id.String())), "", func(string) {})
		return err
	}
	n.stop()
	if err := os.RemoveAll(filepath.Join(n.cfg.Data, "catalog", "unnamed")); err != nil {
		t.Fatal(err)
	}
	n.start()
	knownissue.Expect(t, lookUp())
	must(n.Add(t.Context(), files(), true))
	if err := lookUp(); err != nil {
		t.Errorf("after it was added again: %v", err)
	}
}

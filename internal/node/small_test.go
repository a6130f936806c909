package node_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs/vfstest"
	"github.com/kettle-swarm/kettle/internal/wire/status"
	"github.com/kettle-swarm/kettle/lab/hub"
)

func TestStoredSmallFilesAreDeliveredThroughAProgressReportAndRepairedIfBad(t *testing.T) {
	t.Parallel()
	var files []hub.File
	for i := range 40 {
		files = append(files, hub.File{Path: fmt.Sprint(i), Size: 1000})
	}
	s := startSite(t, repo(files...), 1)
	n, target := s.nodes[0], must(source.ParseTarget("org/model"))
	n.pull("org/model", len(files))
	_, key := s.content("7")
	vfstest.Forge(t, filepath.Join(n.cfg.Data, "store", "content", key.String()+".sealed"))
	listing, _, err := n.Resolve(t.Context(), target, "", func(string) {})
	outlastAReport := sync.OnceFunc(func() { time.Sleep(600 * time.Millisecond) })
	if err == nil {
		err = n.Fetch(t.Context(), target, listing, listing.Files, "", func(status.File) {}, func(e source.Entry, _ storage.Record, path string) error {
			outlastAReport()
			if want, _ := s.content(e.Path); !bytes.Equal(must(os.ReadFile(path)), want) {
				t.Errorf("%s is wrong", e.Path)
			}
			return nil
		})
	}
	if err != nil {
		t.Fatal(err)
	}
}

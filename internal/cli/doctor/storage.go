package doctor

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/cli/config"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// checkStorage is inspectStorage for a disk that may hang. No call to that can be interrupted, so it is left behind.
func (e *exam) checkStorage(ctx context.Context) []Finding {
	const diskPatience = 4 * patience
	found := make(chan []Finding, 1)
	go func() { found <- e.inspectStorage(ctx) }()
	select {
	case findings := <-found:
		return findings
	case <-time.After(diskPatience):
		return []Finding{find("disk", Failed, "the disk of %s, or of this user's Hugging Face cache, does not answer within %s", e.Data, diskPatience)}
	}
}

// inspectStorage checks the disk, and warns of folders that are on a file server.
func (e *exam) inspectStorage(ctx context.Context) []Finding {
	findings := []Finding{e.checkDisk(ctx)}
	if kind := vfs.FilesystemType(e.Data); vfs.IsNetwork(kind) {
		findings = append(findings, find("data", Warning, "%s is on a network filesystem (%s), so every piece crosses "+
			"the network again; give each machine a --data on a disk of its own", e.Data, kind))
	}
	cache, err := hfcache.Root()
	if kind := vfs.FilesystemType(cache); err == nil && vfs.IsNetwork(kind) {
		findings = append(findings, find("cache", Warning, "this user's Hugging Face cache, %s, is on a network "+
			"filesystem (%s), so a pull copies each model to the file server and every job reads it from there; "+
			"`kettle run` and `kettle path` use this machine's own copy", cache, kind))
	}
	return findings
}

func (e *exam) checkDisk(ctx context.Context) Finding {
	dir := e.Data
	free, err := vfs.OS{}.Free(dir)
	for errors.Is(err, os.ErrNotExist) && filepath.Dir(dir) != dir {
		dir = filepath.Dir(dir)
		free, err = vfs.OS{}.Free(dir)
	}
	if err == nil {
		err = tryWrite(dir)
	}
	// The daemon may have rights that this user lacks.
	if err != nil && (e.daemon == nil || !errors.Is(err, os.ErrPermission)) {
		return find("disk", Failed, "%v", vfs.Problem(err))
	}
	var report inventory.Report
	if e.daemon != nil {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		if report, err = (local.Client{Data: e.Data}).Manage(ctx, inventory.Request{Action: inventory.List, OnlySpace: true}); err != nil {
			return find("disk", Failed, "the daemon cannot list its files: %v", err)
		}
	}
	size := func(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }
	stored := report.Usage.Bytes
	finding := find("disk", OK, "%s free in %s", size(free), dir)
	switch {
	case free < e.KeepFree.On(dir):
		finding = find("disk", Warning, "%s free is below --keep-free, so a pull fails unless eviction makes up for it",
			size(free))
	case e.daemon != nil && int64(e.Quota) > free+stored:
		finding = find("disk", Warning, "the disk fills before the --quota of %s: %s is stored and %s free", size(int64(e.Quota)), size(stored), size(free))
	case e.Quota == 0 && e.KeepFree == config.Space{}:
		finding = find("disk", Warning, "%s free, and nothing keeps the store from filling it; set --quota or --keep-free", size(free))
	}
	if obstacles := report.Space.Obstacles(vfs.UserName); obstacles != "" {
		finding.Message += "\neviction cannot free " + obstacles + "; see `kettle ls`"
	}
	return finding
}

func tryWrite(dir string) error {
	f, err := os.CreateTemp(dir, ".doctor")
	if err != nil {
		return err
	}
	_, err = f.WriteString("kettle")
	return errors.Join(err, f.Sync(), f.Close(), os.Remove(f.Name()))
}

package pull

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// destination is where a pull's files go: a plain folder, or a snapshot in the
// Hugging Face cache.
type destination interface {
	// contentPath is where a file's bytes go under contentDir.
	contentPath(e source.Entry) string
	// open makes the destination ready for files. It fails now if they could not be delivered later.
	open(ctx context.Context, listing source.Listing, files []source.Entry, data string) error
	// place makes one file durable, calling put for its bytes. It may be called concurrently.
	place(e source.Entry, put func() (Method, error)) (Method, error)
	// placeNew is place for a file that link gives a name that is free. The caller makes that durable, and then calls finishNew.
	placeNew(e source.Entry, link func() error) error
	finishNew(files []source.Entry) error
	// dir is the folder in which the files are found under their paths.
	dir() string
	// contentDir is the folder that holds the files' bytes.
	contentDir() string
	// finish follows the last place.
	finish(ctx context.Context) error
}

// newDestination chooses where a pull's files go. It writes nothing.
func newDestination(r Request, listing source.Listing, files []source.Entry, o Observer) (destination, error) {
	if !r.goesToCache() {
		dir, err := vfs.Abs(cmp.Or(r.To, "."))
		if err != nil {
			return nil, vfs.Problem(err)
		}
		return newFolder(dir, r, listing, files, o), nil
	}
	root, err := r.cacheRoot()
	if err != nil {
		return nil, err
	}
	snapshot, err := hfcache.NewSnapshot(root, r.Target.Repo, listing.Commit)
	if err != nil {
		return nil, err
	}
	revision := cmp.Or(r.Commit, r.Target.Revision) // What a name means in a job is no ref for anybody else.
	c := &cache{snapshot: snapshot, commit: listing.Commit, revision: revision, prune: r.Prune, observer: o}
	if r.Commit != "" {
		c.heldAs = r.Target.Revision
	}
	return c, nil
}

// nearestExisting returns dir, or its nearest ancestor that exists.
func nearestExisting(dir string) string {
	if _, err := os.Stat(dir); err != nil && dir != filepath.Dir(dir) {
		return nearestExisting(filepath.Dir(dir))
	}
	return dir
}

// sameFilesystem reports whether dir, which need not exist yet, is on the filesystem of the node's data.
func sameFilesystem(dir, data string) bool {
	var ours, nodes unix.Stat_t
	return unix.Stat(nearestExisting(dir), &ours) == nil && unix.Stat(data, &nodes) == nil && ours.Dev == nodes.Dev
}

// checkFolder fails if a destination lacks files and cannot be written, or has no room for the copies
// that another filesystem than the node's needs. The node watches its own.
func checkFolder(d destination, files []source.Entry, data string) error {
	dir := d.contentDir()
	missing := func(e source.Entry) bool {
		_, err := os.Lstat(filepath.Join(dir, d.contentPath(e)))
		return err != nil
	}
	if err := CheckPaths(dir); err != nil && slices.ContainsFunc(files, missing) {
		return err
	}
	if sameFilesystem(dir, data) {
		return nil
	}
	var need int64
	counted := map[string]bool{} // In the cache, equal files have one blob.
	for _, e := range files {
		path := filepath.Join(dir, d.contentPath(e))
		if _, err := os.Lstat(path); err != nil && !counted[path] {
			need, counted[path] = need+e.Key.Size, true
		}
	}
	if free, err := (vfs.OS{}).Free(nearestExisting(dir)); err == nil && free < need {
		return errcode.New(errcode.NoSpace, "the files need %s in %s, which has %s free; "+
			"free some space, choose another folder with --to, or use `kettle path`, which makes no copy",
			humanize.IBytes(uint64(need)), dir, humanize.IBytes(uint64(free)))
	}
	return nil
}

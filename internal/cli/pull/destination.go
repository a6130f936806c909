package pull

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/dustin/go-humanize"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// destination is where a pull's files go: a plain folder, or a snapshot in the
// Hugging Face cache.
type destination interface {
	// place makes one file durable. It may be called concurrently.
	place(ctx context.Context, e source.Entry, src Source) (Method, error)
	// dir is the folder in which the files are found under their paths.
	dir() string
	// contentDir is the folder that holds the files' bytes.
	contentDir() string
	// finish follows the last place.
	finish(ctx context.Context) error
}

// openDestination fails now if the files could not be delivered later.
func openDestination(ctx context.Context, r Request, listing source.Listing, files []source.Entry, data string,
	o Observer,
) (destination, error) {
	if r.To != "" || r.Target.Origin() != source.HubOrigin || r.namesFile() {
		dir, err := filepath.Abs(cmp.Or(r.To, "."))
		if err != nil {
			return nil, vfs.Problem(err)
		}
		if err := checkFolder(dir, files, func(e source.Entry) string { return e.Path }, data); err != nil {
			return nil, err
		}
		f := newFolder(dir, r, listing, files, o)
		return f, f.clearWay(ctx)
	}
	root, err := hfcache.Root()
	if err != nil {
		return nil, err
	}
	snapshot, err := hfcache.NewSnapshot(root, r.Target.Repo, listing.Commit)
	if err != nil {
		return nil, err
	}
	if err := checkFolder(snapshot.BlobDir(), files, hfcache.BlobName, data); err != nil {
		return nil, err
	}
	c := &cache{snapshot: snapshot, revision: r.Target.Revision, prune: r.Prune, observer: o}
	return c, c.begin(ctx, listing)
}

// deliverTo places a file that the node has sealed.
func deliverTo(ctx context.Context, d destination, s local.Sealed, src Source) (File, error) {
	method, err := d.place(ctx, s.Entry, src)
	if errors.Is(err, ErrChanged) {
		err = errcode.New(errcode.Changed, "the node's copy of %s was changed from outside", s.Entry.Path)
	}
	return File{s.Entry.Path, filepath.Join(d.dir(), s.Entry.Path), s.Entry.Key.Size, s.ID, method}, err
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

// checkFolder fails if dir cannot be written, or has no room for the copies
// that another filesystem than the node's needs. The node watches its own.
func checkFolder(dir string, files []source.Entry, name func(source.Entry) string, data string) error {
	if err := CheckPaths(dir); err != nil {
		return err
	}
	if sameFilesystem(dir, data) {
		return nil
	}
	var need int64
	for _, e := range files {
		if _, err := os.Lstat(filepath.Join(dir, name(e))); err != nil {
			need += e.Key.Size
		}
	}
	if free, err := (vfs.OS{}).Free(nearestExisting(dir)); err == nil && free < need {
		return errcode.New(errcode.NoSpace, "the files need %s in %s, which has %s free; free some space, or choose another folder with --to",
			humanize.IBytes(uint64(need)), dir, humanize.IBytes(uint64(free)))
	}
	return nil
}

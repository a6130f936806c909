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
	// finish follows the last place.
	finish() error
}

// openDestination fails now if the files could not be delivered later.
func openDestination(r Request, listing source.Listing, files []source.Entry, data string) (destination, error) {
	if r.To != "" || r.Target.Repo == "" || r.namesFile() {
		dir, err := filepath.Abs(cmp.Or(r.To, "."))
		if err != nil {
			return nil, vfs.Problem(err)
		}
		return folder(dir), checkFolder(dir, files, func(e source.Entry) string { return e.Path }, data)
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
	return cache{snapshot, r.Target.Revision}, snapshot.WriteTree(listing.Files)
}

type folder string

func (f folder) place(ctx context.Context, e source.Entry, src Source) (Method, error) {
	return Place(ctx, src, f.dir(), e.Path)
}

func (f folder) dir() string { return string(f) }

func (folder) finish() error { return nil }

type cache struct {
	snapshot hfcache.Snapshot
	revision string
}

func (c cache) place(ctx context.Context, e source.Entry, src Source) (Method, error) {
	method, err := Place(ctx, src, c.snapshot.BlobDir(), hfcache.BlobName(e))
	if err != nil {
		return "", err
	}
	return method, c.snapshot.Link(e)
}

func (c cache) dir() string { return c.snapshot.Dir() }

func (c cache) finish() error { return c.snapshot.WriteRef(c.revision) }

// deliverTo places a file that the node has sealed.
func deliverTo(ctx context.Context, d destination, s local.Sealed, file *os.File) (File, error) {
	method, err := d.place(ctx, s.Entry, Source{File: file, Size: s.Entry.Key.Size, Modified: s.Modified, Handoff: s.Handoff})
	if errors.Is(err, ErrChanged) {
		err = errcode.New(errcode.Changed, "the node's copy of %s was changed from outside", s.Entry.Path)
	}
	return File{s.Entry.Path, filepath.Join(d.dir(), s.Entry.Path), s.Entry.Key.Size, s.ID, method}, err
}

// checkFolder fails if dir cannot be written, or has no room for the copies
// that another filesystem than the node's needs. The node watches its own.
func checkFolder(dir string, files []source.Entry, name func(source.Entry) string, data string) error {
	if err := CheckPaths(dir); err != nil {
		return err
	}
	var ours, nodes unix.Stat_t
	existing := dir
	for unix.Stat(existing, &ours) != nil && existing != filepath.Dir(existing) {
		existing = filepath.Dir(existing)
	}
	if unix.Stat(data, &nodes) == nil && nodes.Dev == ours.Dev {
		return nil
	}
	var need int64
	for _, e := range files {
		if _, err := os.Lstat(filepath.Join(dir, name(e))); err != nil {
			need += e.Key.Size
		}
	}
	if free, err := (vfs.OS{}).Free(existing); err == nil && free < need {
		return errcode.New(errcode.NoSpace, "the files need %s in %s, which has %s free; free some space, or choose another folder with --to",
			humanize.IBytes(uint64(need)), dir, humanize.IBytes(uint64(free)))
	}
	return nil
}

package hfcache

import (
	"errors"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// The hub's client keeps a large file once for all repositories, in the cache's own blobs folder. A repository's blob is then
// a link to that shared blob, and a list beside the shared blob names every such link. Kettle makes no shared blobs. It removes
// one as the client does: under its lock, once its list can be read and no link on it is left.

// sharedMarker says that a folder has shared blobs, in the layout that this file knows.
const sharedMarker = "blobs/.huggingface-shared-blobs"

var sharedName = regexp.MustCompile(`^blobs/[0-9a-f]{2}/[0-9a-f]{64}$`)

// sharedTarget returns the shared blob that a path links to, or nothing. Both are relative to the cache.
func sharedTarget(cache *os.Root, link string) (string, error) {
	target, err := cache.Readlink(link)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.EINVAL) {
		return "", nil
	} else if err != nil {
		return "", err
	}
	if filepath.IsAbs(target) {
		target, _ = filepath.Rel(cache.Name(), target)
	} else {
		target = path.Join(path.Dir(link), target)
	}
	if !sharedName.MatchString(target) {
		return "", nil
	}
	return target, nil
}

// Replacing calls put, which may give a file's blob a new inode. If the blob was the last link to a shared one, that is removed.
func (s Snapshot) Replacing(e source.Entry, put func() error) error {
	cache, err := vfs.OpenFolder(s.root)
	if err != nil {
		return put() // It has nothing yet.
	}
	defer func() { _ = cache.Close() }()
	shared, _ := sharedTarget(cache, path.Join(s.repo, "blobs", BlobName(e)))
	if err := put(); err != nil {
		return err
	}
	if shared != "" {
		collect(cache, shared)
	}
	return nil
}

// unlinkShared removes those of some blobs that are links to an unmodified shared blob, or to one that has gone.
func (s Snapshot) unlinkShared(blobs map[string][]source.Key, judge Judge) {
	cache, err := vfs.OpenFolder(s.root)
	if err != nil {
		return // They are then reported as kept.
	}
	defer func() { _ = cache.Close() }()
	for name := range blobs {
		link := path.Join(s.repo, "blobs", name)
		shared, _ := sharedTarget(cache, link)
		if shared == "" {
			continue
		}
		info, err := cache.Lstat(shared)
		unmodified := err == nil && judge.Has(s.root, shared, keysOf(name, info.Size()))
		if (unmodified || errors.Is(err, fs.ErrNotExist)) && cache.Remove(link) == nil {
			collect(cache, shared)
		}
	}
}

// collect removes a shared blob that has no links. In any doubt it leaves it to `hf cache prune`.
func collect(cache *os.Root, shared string) {
	plain := vfs.PlainFS{Root: cache}
	if layout, _ := fs.ReadFile(plain, sharedMarker); string(layout) != "1\n" {
		return
	}
	lock, err := cache.OpenFile(shared+".lock", os.O_WRONLY|os.O_CREATE|syscall.O_NONBLOCK, 0o666)
	if err != nil {
		return
	}
	defer func() { _ = lock.Close() }()
	if syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) != nil {
		return
	}
	links, err := fs.ReadFile(plain, shared+".refs")
	if err != nil {
		return
	}
	for link := range strings.Lines(string(links)) {
		if target, err := sharedTarget(cache, strings.TrimSuffix(link, "\n")); err != nil || target == shared {
			return
		}
	}
	if cache.Remove(shared) == nil {
		_ = cache.Remove(shared + ".refs") // The client adds to one that is left.
	}
}

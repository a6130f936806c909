package pull

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// lockPause is how often a pull looks whether another has finished pruning.
const lockPause = 50 * time.Millisecond

// cache is a destination that is one snapshot in the Hugging Face cache. Revisions never mix there, but
// earlier ones stay and take space.
type cache struct {
	snapshot hfcache.Snapshot
	commit   string
	revision string
	// heldAs is the branch or tag that was asked for, if the commit is only what that means in the caller's job.
	heldAs   string
	prune    bool
	observer Observer
	// noLinks puts the files themselves in the snapshot, as the hub's client does where it can make no symbolic links.
	noLinks bool
	// lock is the open folder of blobs. Every pull holds a shared lock on it, and pruning takes an exclusive
	// one, because a snapshot that is still being filled has no ref and would pass for an earlier revision.
	lock parent

	listed []source.Entry // every file of the commit
	before cacheBefore
	answer *answer
}

// open takes the lock and writes the snapshot's tree.
func (c *cache) open(ctx context.Context, listing source.Listing, files []source.Entry, data string) (err error) {
	// A snapshot that has links keeps them, as under the hub's client. Replacing them would leave blobs that nothing can prune.
	c.noLinks = (hf.NoSymlinks() || lacksSymlinks(c.snapshot.RepoDir())) && !slices.ContainsFunc(listing.Files, func(e source.Entry) bool {
		_, err := os.Readlink(filepath.Join(c.snapshot.Dir(), e.Path))
		return err == nil
	})
	if err := checkFolder(c, files, data); err != nil {
		return err
	}
	if c.lock, err = descend(c.snapshot.BlobDir(), "."); err != nil {
		return vfs.Problem(err)
	}
	if err := c.await(ctx, c.lock, unix.LOCK_SH, "another pull is pruning this repository's cache"); err != nil {
		return err
	}
	c.sweep()
	c.listed = listing.Files
	if err := c.snapshot.WriteTree(listing); err != nil && !isReadOnly(c.snapshot.RepoDir()) { // That cache can gain no file either.
		return err
	}
	return nil
}

// lacksSymlinks reports whether a folder, which need not exist yet, is on a filesystem such as SMB or exFAT.
func lacksSymlinks(dir string) bool {
	folder, err := vfs.OpenFolder(nearestExisting(dir))
	if err != nil {
		return false // The pull fails for that.
	}
	defer func() { _ = folder.Close() }()
	name := tempName()
	if err = folder.Symlink("blobs", name); err == nil {
		_ = folder.Remove(name) // The hub's clients ignore it.
	}
	return errors.Is(err, errors.ErrUnsupported) || errors.Is(err, unix.EPERM)
}

// await takes a lock on a folder.
func (c *cache) await(ctx context.Context, folder parent, how int, reason string) error {
	for !tryLock(folder, how) {
		c.observer.Waiting(reason)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(lockPause):
			c.observer.Waiting("")
		}
	}
	return nil
}

// tryLock reports false if another pull is in the way. A filesystem without locks never is.
func tryLock(folder parent, how int) bool {
	return !errors.Is(unix.Flock(int(folder.file.Fd()), how|unix.LOCK_NB), unix.EWOULDBLOCK)
}

func (c *cache) place(e source.Entry, put func() (Method, error)) (method Method, err error) {
	if c.noLinks {
		return put()
	}
	err = c.snapshot.Replacing(e, func() (err error) {
		method, err = put()
		return err
	})
	if err != nil {
		return "", err
	}
	return method, c.snapshot.Link(e)
}

func (c *cache) placeNew(_ source.Entry, link func() error) error { return link() }

func (c *cache) finishNew(files []source.Entry) error {
	var linking errgroup.Group
	linking.SetLimit(singlyAtOnce())
	for i := 0; i < len(files) && !c.noLinks; i++ {
		linking.Go(func() error { return c.snapshot.Link(files[i]) })
	}
	return linking.Wait()
}

func (c *cache) contentPath(e source.Entry) string {
	if c.noLinks {
		return e.Path
	}
	return hfcache.BlobName(e)
}

func (c *cache) dir() string { return c.snapshot.Dir() }

func (c *cache) contentDir() string {
	if c.noLinks {
		return c.snapshot.Dir()
	}
	return c.snapshot.BlobDir()
}

// finish writes the ref, and then names or prunes the snapshots that no ref points to.
func (c *cache) finish(ctx context.Context) error {
	moved, err := c.moveRefs(ctx)
	if errors.Is(err, local.ErrUnreachable) { // The pull goes on once a node is back.
		return err
	}
	defer c.lock.close()
	if err != nil {
		return err
	} else if !moved {
		c.observer.Note("In the cache, " + c.revision + " already means a later commit than this one. Nothing was pruned.")
		return nil
	}
	if c.heldAs != "" {
		if ref, err := c.snapshot.Ref(c.heldAs); err != nil || ref.Commit != c.commit {
			c.observer.Note("In this cache, " + c.heldAs + " does not mean the job's commit. Load it by the commit, or by the snapshot's path.")
		}
	}
	if !c.prune {
		detached, _ := c.snapshot.Detached() // the pull is complete without this note
		noteAbout(c.observer, detached,
			"The cache still has revisions that no branch or tag names, which --prune would remove")
		return nil
	}
	if !c.answer.current && c.revision != c.commit || c.heldAs != "" {
		c.observer.Note("Pruned nothing, because the cache's other revisions may be later than this one.")
		return nil
	}
	if !tryLock(c.lock, unix.LOCK_EX) {
		c.observer.Note("Pruned nothing, because another pull of this repository is using the cache.")
		return nil
	}
	detached, err := c.snapshot.Detached()
	detached = slices.DeleteFunc(detached, func(commit string) bool { return !slices.Contains(c.before.snapshots, commit) })
	if err != nil || len(detached) == 0 {
		return err
	}
	if err := c.inherit(ctx, detached); err != nil {
		return err
	}
	removed, modified, err := c.snapshot.Remove(detached, judge{ctx})
	noteAbout(c.observer, removed, "Removed earlier revisions from the cache")
	noteAbout(c.observer, modified, "Kept files of earlier revisions, because they have been modified")
	return err
}

// inherit gives the snapshot those of its files that this pull has not chosen, and that would go with some other snapshots.
func (c *cache) inherit(ctx context.Context, commits []string) error {
	for _, e := range c.listed {
		if _, err := os.Lstat(filepath.Join(c.dir(), e.Path)); err == nil {
			continue
		}
		hasPlain := func(commit string) bool {
			return hasFile(ctx, c.snapshot.RepoDir(), path.Join("snapshots", commit, e.Path), e.Key)
		}
		var err error
		if !c.noLinks && c.snapshot.HasBlob(e, judge{ctx}) {
			err = c.snapshot.Link(e)
		} else if i := slices.IndexFunc(commits, hasPlain); i >= 0 {
			err = c.snapshot.Take(e, commits[i])
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

// judge implements hfcache.Judge for the length of one call.
type judge struct{ ctx context.Context }

func (j judge) Has(dir, path string, keys []source.Key) bool {
	return hasFile(j.ctx, dir, path, keys...)
}

func (j judge) Prune(dir string, files map[string][]source.Key) (kept []string, err error) {
	var leftovers []leftover
	for path, keys := range files {
		leftovers = append(leftovers, leftover{path: path, keys: keys})
	}
	_, kept, err = prune(j.ctx, dir, unmarked, leftovers)
	return kept, err
}

package pull

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: a pull never points a ref back at an earlier commit, and prunes only what is older than its own answer.
//
// Commits do not say which is the later. So a pull replaces a ref only with an answer that the origin gave after the ref
// was written.

// answerAge is the longest that a site shares one answer of the hub.
const answerAge = 5 * time.Second

// cacheBefore is what a repository's cache had before a pull asked what its target means.
type cacheBefore struct {
	asked     time.Time
	ref       hfcache.Ref
	snapshots []string
}

// lookAtCache must be called before the lookup. What cannot be read counts as having come later.
func (r Request) lookAtCache() (before cacheBefore) {
	if root, err := r.cacheRoot(); err == nil && r.mayGoToCache() && r.Hold == nil {
		repo := hfcache.Repository(root, r.Target.Repo)
		before.ref, _ = repo.Ref(r.Target.Revision)
		before.snapshots, _ = repo.Snapshots()
	}
	before.asked = time.Now()
	return before
}

// isCurrent reports whether an answer is known to be what the name means now.
func isCurrent(r local.Resolved) bool {
	published := r.Listing.Published
	return !r.Remembered && (published == nil || len(published.Unanswered) == 0)
}

// mayHaveMoved reports whether the target may mean a later revision than an answer's. For the commit that a job holds, it asks
// the origin, if anything depends on that.
func (r Request) mayHaveMoved(ctx context.Context, node local.Client, answer local.Resolved) bool {
	switch {
	case !r.Target.ID.IsZero() || r.Target.NamesCommit() || answer.Listing.Published != nil && !source.MeansLatest(r.Target.Revision):
		return false
	case r.Commit == "":
		return !isCurrent(answer)
	case r.Prune:
		current, _ := r.stillMeans(ctx, node, r.Commit)
		return !current
	}
	return false
}

// moveRef points the revision at the snapshot, unless the cache may know a later commit. It reports whether the revision
// now means the snapshot.
func (c *cache) moveRef(ctx context.Context) (bool, error) {
	// The answer at hand may have been shared, and so be a little older than the question.
	known, asked := c.before.ref, c.before.asked.Add(-answerAge)
	for {
		replace := func(now hfcache.Ref) bool { return c.current && now == known && now.Written().Before(asked) }
		ref, moved, err := c.swapRef(ctx, replace)
		if moved || err != nil || !c.current {
			return moved, err
		}
		select {
		case <-ctx.Done():
			return false, ctx.Err()
		case <-time.After(min(answerAge, time.Until(ref.Written().Add(answerAge)))):
		}
		known, asked = ref, ref.Written().Add(1)
		current, err := c.stillCurrent(ctx)
		if ctx.Err() != nil || errors.Is(err, local.ErrUnreachable) {
			return false, cmp.Or(ctx.Err(), err)
		}
		c.current = current
	}
}

// swapRef writes the ref if there is none, or if replace allows it, while no other pull does. It returns what it found.
func (c *cache) swapRef(ctx context.Context, replace func(hfcache.Ref) bool) (found hfcache.Ref, moved bool, err error) {
	lock, err := descend(c.snapshot.RepoDir(), ".")
	if err != nil {
		return found, false, vfs.Problem(err)
	}
	defer lock.close()
	if err := c.await(ctx, lock, unix.LOCK_EX, "another pull is writing a ref in this repository's cache"); err != nil {
		return found, false, err
	}
	found, err = c.snapshot.Ref(c.revision)
	if err != nil || found.Commit != "" && found.Commit != c.commit && !replace(found) {
		return found, false, err
	}
	if found.Commit == c.commit && c.current {
		// The branch may have been moved and put back, and a slower pull must see that. This one needs no such write.
		_ = c.snapshot.RenewRef(c.revision)
	}
	return found, true, c.snapshot.WriteRef(c.revision)
}

// stillMeans reports whether the origin says now that the target means a commit.
func (r Request) stillMeans(ctx context.Context, node local.Client, commit string) (bool, error) {
	const patience = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	remote, err := node.Resolve(ctx, r.Target, r.Token, func(string) {})
	if err != nil {
		return false, err
	}
	defer remote.Close()
	return isCurrent(remote.Resolved) && remote.Listing.Commit == commit, nil
}

// goesToCache reports whether the files are for the Hugging Face cache, and not for a plain folder.
func (r Request) goesToCache() bool { return r.mayGoToCache() && !r.namesFile() }

// mayGoToCache is goesToCache before the listing has shown whether a path is that of a file or of a folder.
func (r Request) mayGoToCache() bool { return r.To == "" && r.Target.Origin() == source.HubOrigin }

func (r Request) cacheRoot() (string, error) {
	if r.Cache != "" {
		return filepath.Abs(r.Cache)
	}
	return hfcache.Root()
}

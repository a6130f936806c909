package pull

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: a pull succeeds only if its ref then names its commit or a later one. It never points a ref back at an earlier
// commit, and prunes only what is older than its own answer. cache_order.go finds out which of two commits is the later.

// answerAge is the longest that a site shares one answer of the hub.
const answerAge = 5 * time.Second

// cacheBefore is what a repository's cache had before a pull asked what its target means.
type cacheBefore struct {
	asked     time.Time
	refs      map[string]hfcache.Ref
	snapshots []string
}

// lookAtCache must be called before the lookup. What cannot be read counts as having come later.
func (r Request) lookAtCache() (before cacheBefore) {
	if root, err := r.cacheRoot(); err == nil && r.mayGoToCache() && r.Hold == nil {
		repo := hfcache.Repository(root, r.Target.Repo)
		before.refs = map[string]hfcache.Ref{}
		for _, name := range []string{r.Target.Revision, source.DefaultRevision} {
			before.refs[name], _ = repo.Ref(name)
		}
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
	case !r.Target.ID.IsZero() || r.Target.NamesCommit() || r.namesTag(answer.Listing.Published):
		return false
	case r.Commit == "":
		return !isCurrent(answer)
	case r.Prune:
		now, err := r.lookUp(ctx, node, r.Target.Revision)
		return err != nil || !isCurrent(now) || now.Listing.Commit != r.Commit
	}
	return false
}

// namesTag reports whether the target is known to be a published tag, which never moves. An answer about a job's commit does not say
// whether the job asked by an alias.
func (r Request) namesTag(found *source.Publication) bool {
	if found == nil || found.IsAlias() || source.MeansLatest(r.Target.Revision) {
		return false
	}
	return r.Commit == "" || found.Tag == source.ShortRevision(r.Target.Revision)
}

// moveRefs points the revision at the snapshot, unless the cache has a later commit. It reports whether the revision now
// means the snapshot.
func (c *cache) moveRefs(ctx context.Context) (bool, error) {
	if c.revision == c.commit {
		return true, nil
	}
	// Clients that name no revision look for the latest tag under this name.
	if c.answer.published != nil && c.revision != source.DefaultRevision && source.MeansLatest(c.revision) {
		if _, err := c.moveRef(ctx, source.DefaultRevision); err != nil {
			return false, err
		}
	}
	return c.moveRef(ctx, c.revision)
}

func (c *cache) moveRef(ctx context.Context, name string) (bool, error) {
	var earlier hfcache.Ref
	if before := c.before.refs[name]; c.answer.follows(before) {
		earlier = before
	}
	for {
		found, moved, err := c.swapRef(ctx, name, earlier)
		if moved || err != nil {
			return moved, err
		}
		if later, err := c.answer.isLaterThan(ctx, found); !later {
			return false, err
		}
		earlier = found
	}
}

// swapRef writes a ref if there is none, or if it is one that is known to be earlier, while no other pull does. It returns
// what it found.
func (c *cache) swapRef(ctx context.Context, name string, earlier hfcache.Ref) (found hfcache.Ref, moved bool, err error) {
	lock, err := descend(c.snapshot.RepoDir(), ".")
	if err != nil {
		return found, false, vfs.Problem(err)
	}
	defer lock.close()
	if err := c.await(ctx, lock, unix.LOCK_EX, "another pull is writing a ref in this repository's cache"); err != nil {
		return found, false, err
	}
	switch found, err = c.snapshot.Ref(name); {
	case err != nil:
		return found, false, err
	case found.Commit == c.commit:
		if c.answer.latest.After(found.Written()) {
			// The branch may have been moved and put back, and a slower pull must see that. This one needs no such write.
			_ = c.snapshot.DateRef(name, c.answer.latest)
		}
		return found, true, c.snapshot.WriteRef(name)
	case found.Commit == "" || found == earlier:
		return found, true, c.snapshot.DateRef(name, c.answer.latest)
	}
	return found, false, nil
}

// lookUp asks what a revision of the target's repository means now.
func (r Request) lookUp(ctx context.Context, node local.Client, revision string) (local.Resolved, error) {
	const patience = 30 * time.Second
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	r.Target.Revision = revision
	remote, err := node.Resolve(ctx, r.Target, r.Token, func(string) {})
	if err != nil {
		return local.Resolved{}, err
	}
	defer remote.Close()
	return remote.Resolved, nil
}

// goesToCache reports whether the files are for the Hugging Face cache, and not for a plain folder.
func (r Request) goesToCache() bool { return r.mayGoToCache() && !r.namesFile() }

// mayGoToCache is goesToCache before the listing has shown whether a path is that of a file or of a folder.
func (r Request) mayGoToCache() bool { return r.To == "" && r.Target.Origin() == source.HubOrigin }

func (r Request) cacheRoot() (string, error) {
	if r.Cache != "" {
		return vfs.Abs(r.Cache)
	}
	return hfcache.Root()
}

// Package job runs a user's command with held releases: it tells the command where they are, and keeps the holds'
// locks for as long as any process of the job lives.
package job

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/api/hfproxy"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// legacyCaches are variables that some libraries prefer to HF_HUB_CACHE. They are replaced only if they are set,
// because the libraries warn about them.
var legacyCaches = []string{
	"HUGGINGFACE_HUB_CACHE", "TRANSFORMERS_CACHE", "PYTORCH_TRANSFORMERS_CACHE", "PYTORCH_PRETRAINED_BERT_CACHE", "DIFFUSERS_CACHE",
}

// Prepare returns the variables by which a command finds the holds. It adds theirs to names. The caller must call cleanUp
// after the command.
//
// Hub clients get an endpoint and a cache of the job's own, which agree on what each name means. Links in the user's
// cache would break when the hold ends, and at once on the other machines that share the user's home.
func Prepare(holds []pull.Held, names Names, hubs Hubs) (variables []string, cleanUp func(), err error) {
	variables = []string{"KETTLE_PATH=" + holds[0].Folder}
	for i, held := range holds {
		variables = append(variables, fmt.Sprintf("KETTLE_PATH_%d=%s", i+1, held.Folder))
	}
	repos := slices.DeleteFunc(slices.Clone(holds), func(h pull.Held) bool { return h.Target.Origin() != source.HubOrigin })
	if !slices.ContainsFunc(holds, func(h pull.Held) bool { return h.Target.Origin().HasRevisions() }) {
		return variables, func() {}, nil
	} else if len(repos) == 0 {
		namesPath, err := names.save()
		return append(variables, namesVariables(namesPath)...), func() {}, err
	}
	cache, err := os.MkdirTemp(tempDir(), "kettle-run-")
	if err != nil {
		return nil, nil, fmt.Errorf("cannot make the job's cache in TMPDIR: %w", vfs.Problem(err))
	}
	var releases []hfproxy.Release
	for _, held := range repos {
		release := hfproxy.Release{
			Listing: held.Listing, Revisions: revisions(held, repos), Folder: held.Folder, Files: held.Files, Token: held.Token,
			Layers: held.Layers,
		}
		for _, revision := range release.Revisions {
			names.Add(held.Target.Repo, revision, held.Listing.Commit)
		}
		err = cmp.Or(err, addSnapshot(cache, release))
		release.Folder = held.Source // The endpoint does not see the job's mounts.
		releases = append(releases, release)
	}
	var address, namesPath string
	var stop func()
	if err == nil {
		namesPath, err = names.save()
	}
	if err == nil {
		address, stop, err = serve(releases, names, hubs)
	}
	if err != nil {
		_, _ = os.RemoveAll(cache), os.Remove(namesPath)
		return nil, nil, err
	}
	cleanUp = func() {
		stop()
		_ = os.RemoveAll(cache)
	}
	if isNested() {
		addOuterCommits(cache)
	}
	addUsersRepos(cache)
	variables = append(variables, "HF_HUB_CACHE="+cache, cacheVariable+"="+cache)
	variables = append(variables, namesVariables(namesPath)...)
	variables = append(variables, endpointVariables(address, hubs)...)
	variables = append(variables, pythonVariables(repos, names)...)
	for _, name := range legacyCaches {
		if os.Getenv(name) != "" {
			variables = append(variables, name+"="+cache)
		}
	}
	return variables, cleanUp, nil
}

// tempDir returns TMPDIR as a path that holds wherever the job goes.
func tempDir() string {
	dir, _ := vfs.Abs(os.TempDir()) // If it cannot be found, nothing can be made there.
	return dir
}

// revisions returns the names, besides its commit, by which the job finds a release. Code that loads a repository by
// name alone asks for the default branch. That is the target that was given without a revision, or else the first.
func revisions(held pull.Held, all []pull.Held) []string {
	all = slices.DeleteFunc(slices.Clone(all), func(h pull.Held) bool {
		return !source.SameRepo(h.Target.Repo, held.Target.Repo)
	})
	names, defaults := []string{held.Target.Revision}, []string{source.DefaultRevision, "HEAD"}
	if published := held.Listing.Published; published != nil {
		names, defaults = append(names, published.Tag), append(defaults, source.LatestTag)
	}
	chosen := max(0, slices.IndexFunc(all, func(h pull.Held) bool {
		return slices.Contains(defaults, source.ShortRevision(h.Target.Revision))
	}))
	if all[chosen].Target == held.Target {
		names = append(names, defaults...)
	}
	// Offline, a client finds a branch or tag only as its ref is spelled. A target that was given by the short name keeps that.
	short := source.ShortRevision(held.Target.Revision)
	if !slices.ContainsFunc(all, func(h pull.Held) bool { return h.Target.Revision == short }) {
		names = append(names, short)
	}
	return names
}

func addSnapshot(cache string, held hfproxy.Release) error {
	snapshot, err := hfcache.NewSnapshot(cache, held.Listing.Repo, held.Listing.Commit)
	if err != nil {
		return err
	}
	snapshot.Temporary = true
	if err := snapshot.WriteTree(held.Listing); err != nil {
		return err
	}
	for _, e := range held.Files {
		if err := snapshot.LinkBlob(e, filepath.Join(held.Folder, e.Path)); err != nil {
			return err
		}
		if err := snapshot.Link(e); err != nil {
			return err
		}
	}
	for _, revision := range held.Revisions {
		err = cmp.Or(err, snapshot.WriteRef(revision))
	}
	return err
}

// addOuterCommits links to what the job around this one has of the repositories that this one holds, where it lacks that.
func addOuterCommits(cache string) {
	outer, _ := hfcache.Root()
	held, _ := os.ReadDir(cache)
	for _, repo := range held {
		linkFiles(cache, outer, repo.Name())
	}
}

// linkFiles gives a cache folders and refs of its own for what it lacks of a repository in another cache, and links to the files.
// If the other cache goes, clients take those for files that are not cached.
func linkFiles(cache, other, repo string) {
	_ = fs.WalkDir(os.DirFS(other), repo, func(name string, e fs.DirEntry, err error) error {
		from, to := filepath.Join(other, name), filepath.Join(cache, name)
		switch part := strings.Split(name, "/"); {
		case err != nil:
		case e.IsDir():
			_ = os.Mkdir(to, 0o777)
		case len(part) > 2 && part[1] == "refs": // Clients write these in place.
			commit, err := os.ReadFile(from)
			if _, own := os.Lstat(to); err == nil && own != nil {
				_ = os.WriteFile(to, commit, 0o666)
			}
		case len(part) > 2 && part[1] != "blobs":
			_ = os.Symlink(from, to)
		}
		return nil
	})
}

// addUsersRepos links to the repositories that the command would have found in the user's own caches.
func addUsersRepos(cache string) {
	root, _ := hfcache.Root() // A user with no home has no cache.
	roots := []string{root}
	held, _ := os.ReadDir(cache)
	outer, _ := vfs.Abs(cmp.Or(os.Getenv(cacheVariable), cache))
	for _, name := range legacyCaches {
		roots = append(roots, hf.ExpandPath(os.Getenv(name)))
	}
	for _, root := range roots {
		entries, _ := os.ReadDir(root)
		root, err := vfs.Abs(root)
		for _, e := range entries {
			if err != nil || !strings.Contains(e.Name(), "--") {
				continue
			}
			// The hub ignores the case of a name, so another spelling of a held one must mean the same.
			if i := slices.IndexFunc(held, func(h os.DirEntry) bool { return strings.EqualFold(h.Name(), e.Name()) }); i >= 0 {
				_ = os.Symlink(held[i].Name(), filepath.Join(cache, e.Name())) // A held repository keeps its name.
			} else if root == outer {
				addOuterRepo(cache, root, e.Name())
			} else {
				linkRepo(cache, root, e.Name())
			}
		}
	}
}

// addOuterRepo adds a repository of the job around this one, so that it can still be loaded once that job's cache has gone.
func addOuterRepo(cache, outer, repo string) {
	if _, err := os.Lstat(filepath.Join(cache, repo)); err == nil { // It may be a link into the user's cache.
		return
	}
	switch target, err := os.Readlink(filepath.Join(outer, repo)); {
	case err != nil:
		linkFiles(cache, outer, repo)
	case filepath.IsAbs(target) && filepath.Base(target) == repo:
		linkRepo(cache, filepath.Dir(target), repo)
	case target == filepath.Base(target): // another spelling
		_ = os.Symlink(target, filepath.Join(cache, repo))
	default:
		linkRepo(cache, outer, repo)
	}
}

func linkRepo(cache, root, repo string) {
	if os.Symlink(filepath.Join(root, repo), filepath.Join(cache, repo)) == nil {
		shareLocks(cache, root, repo)
	}
}

// shareLocks has the job's clients take the user's own locks for a repository, since some append to one partial file in its
// folder. If those cannot be made, the link leads nowhere, and the job can only read the repository.
func shareLocks(cache, root, repo string) {
	const locks = ".locks"
	_ = os.Mkdir(filepath.Join(cache, locks), 0o777) // An earlier repository may have made it.
	_ = os.Symlink(filepath.Join(root, locks, repo), filepath.Join(cache, locks, repo))
	users, err := vfs.OpenFolder(root)
	if err != nil {
		return
	}
	defer func() { _ = users.Close() }()
	makeFolderLike(users, locks, root)
	makeFolderLike(users, filepath.Join(locks, repo), filepath.Join(root, repo))
}

// makeFolderLike makes a missing folder that is open to the same users as another, or else makes none.
func makeFolderLike(in *os.Root, name, other string) {
	like, err := os.Stat(other)
	if err != nil || in.Mkdir(name, 0o777) != nil {
		return
	}
	dir, err := in.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return
	}
	defer func() { _ = dir.Close() }()
	if _, err := dir.Readdirnames(1); !errors.Is(err, io.EOF) { // It may have been swapped for one that is not ours to give away.
		return
	}
	owner := like.Sys().(*syscall.Stat_t)
	_ = dir.Chmod(like.Mode()) // Not every filesystem has modes.
	byGroup := dir.Chown(-1, int(owner.Gid)) == nil && like.Mode()&0o020 != 0
	if dir.Chown(int(owner.Uid), -1) != nil && !vfs.Ours(like) && !byGroup && like.Mode()&0o002 == 0 {
		_ = in.Remove(name)
	}
}

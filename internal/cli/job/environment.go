// Package job runs a user's command with held releases: it tells the command where they are, and ties the command's
// life to that of this process, which has the holds' locks.
package job

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/api/hfcache"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// legacyCaches are variables that some libraries prefer to HF_HUB_CACHE. They are replaced only if they are set,
// because the libraries warn about them.
var legacyCaches = []string{"HUGGINGFACE_HUB_CACHE", "TRANSFORMERS_CACHE", "DIFFUSERS_CACHE"}

// Prepare returns the variables by which a command finds the holds. The caller must call cleanUp after the command.
//
// Hub clients get a cache of the job's own. Links in the user's cache would break when the hold ends, and at once
// on the other machines that share the user's home.
func Prepare(holds []pull.Held) (variables []string, cleanUp func(), err error) {
	variables = []string{"KETTLE_PATH=" + holds[0].Folder}
	for i, held := range holds {
		variables = append(variables, fmt.Sprintf("KETTLE_PATH_%d=%s", i+1, held.Folder))
	}
	repos := slices.DeleteFunc(slices.Clone(holds), func(h pull.Held) bool { return h.Target.Origin() != source.HubOrigin })
	if len(repos) == 0 {
		return variables, func() {}, nil
	}
	cache, err := os.MkdirTemp("", "kettle-run-")
	if err != nil {
		return nil, nil, fmt.Errorf("cannot make the job's cache in TMPDIR: %w", vfs.Problem(err))
	}
	cleanUp = func() { _ = os.RemoveAll(cache) }
	for _, held := range repos {
		if err := addSnapshot(cache, held); err != nil {
			cleanUp()
			return nil, nil, err
		}
	}
	addUsersRepos(cache)
	variables = append(variables, "HF_HUB_CACHE="+cache)
	for _, name := range legacyCaches {
		if os.Getenv(name) != "" {
			variables = append(variables, name+"="+cache)
		}
	}
	return variables, cleanUp, nil
}

func addSnapshot(cache string, held pull.Held) error {
	snapshot, err := hfcache.NewSnapshot(cache, held.Target.Repo, held.Listing.Commit)
	if err != nil {
		return err
	}
	snapshot.Temporary = true
	if err := snapshot.WriteTree(held.Listing.Files); err != nil {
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
	return snapshot.WriteRef(held.Target.Revision)
}

// addUsersRepos links to the repositories that the command would have found in the user's own caches.
func addUsersRepos(cache string) {
	root, _ := hfcache.Root() // A user with no home has no cache.
	roots := []string{root}
	for _, name := range legacyCaches {
		roots = append(roots, os.Getenv(name))
	}
	for _, root := range roots {
		entries, _ := os.ReadDir(root)
		for _, e := range entries {
			target, err := filepath.Abs(filepath.Join(root, e.Name()))
			if err == nil && strings.Contains(e.Name(), "--") {
				_ = os.Symlink(target, filepath.Join(cache, e.Name())) // A held repository keeps its name.
			}
		}
	}
}

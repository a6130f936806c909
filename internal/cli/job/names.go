package job

import (
	"encoding/json"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Invariant: within a job, a name that it holds means one commit, also to a kettle command.

// namesVariable has the path of a file with the job's Names. That ends with the job, while the variable may be inherited.
const namesVariable = "KETTLE_JOB_NAMES"

// ownNamesVariable has the same path, for the guard alone. That removes the file, since a worker may outlive `kettle run`.
const ownNamesVariable = "KETTLE_GUARD_NAMES"

func namesVariables(path string) []string {
	return []string{namesVariable + "=" + path, ownNamesVariable + "=" + path}
}

// removeNames removes the file of a job that has no process left, given the variables of its guard.
func removeNames(variables []string) {
	for _, variable := range variables {
		if path, ok := strings.CutPrefix(variable, ownNamesVariable+"="); ok {
			_ = os.Remove(path) // Both the guard and Run try.
		}
	}
}

// Names has the commit that each held branch or tag means.
type Names map[string]string

// InheritedNames returns the names of the job that this process is part of, if any.
func InheritedNames() (Names, error) {
	names := Names{}
	file, err := os.Open(os.Getenv(namesVariable))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // Another user cannot use its cache either.
		return names, nil
	} else if err != nil {
		return nil, vfs.Problem(err)
	}
	defer func() { _ = file.Close() }()
	return names, vfs.Problem(json.NewDecoder(file).Decode(&names))
}

// Commit returns what a target means, or nothing if that is for its origin to say.
func (n Names) Commit(t source.Target) string {
	if !t.Origin().HasRevisions() || t.NamesCommit() {
		return ""
	}
	if commit, ok := n[nameOf(t.Repo, t.Revision)]; ok {
		return commit
	}
	for _, name := range slices.Sorted(maps.Keys(n)) {
		repo, revision, _ := strings.Cut(name, "@")
		if source.SameRepo(repo, t.Repo) && source.MeansCommit(t.Revision, n[name], []string{revision}) {
			return n[name]
		}
	}
	return ""
}

// Add records that a revision of a repository means a commit.
func (n Names) Add(repo, revision, commit string) { n[nameOf(repo, revision)] = commit }

func nameOf(repo, revision string) string { return strings.ToLower(repo) + "@" + revision }

// save writes the names to a new file, and returns its path.
func (n Names) save() (string, error) {
	file, err := os.CreateTemp(tempDir(), "kettle-names-")
	if err != nil {
		return "", vfs.Problem(err)
	}
	return file.Name(), vfs.Problem(errors.Join(json.NewEncoder(file).Encode(n), file.Close()))
}

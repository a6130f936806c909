package hub

import (
	"bytes"
	"cmp"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/lab/history"
)

// DefaultBranch is the branch that a repository starts with.
const DefaultBranch = "main"

// A library is all that the hub serves. It only grows: old commits stay readable.
type library struct {
	seed uint64

	mu     sync.RWMutex // guards what follows, and each repo's revisions
	repos  map[string]*repo
	bare   map[string][]*bareVersion // oldest first
	hashed map[recipe]*blob
	blobs  map[string]*blob // by SHA-256
	files  []history.File
}

// A recipe is all that decides a blob, beside the seed.
type recipe struct {
	label  string
	size   int64
	period int64
	plain  bool
	data   *bytes.Reader
}

func (r recipe) blob(seed uint64) *blob {
	if r.data != nil {
		return givenBlob(r.data, r.plain)
	}
	return newBlob(seed, r.label, r.size, r.period, r.plain)
}

type repo struct {
	name   string
	info   map[string]any
	policy atomic.Pointer[policy]
	// original is the name from which its bytes and commits are made.
	original string
	// revisions holds, for each branch and each commit, what it has meant, oldest first.
	revisions map[string][]*commit
}

type commit struct {
	sha     string
	entries []entry // sorted by path
}

type entry struct {
	File
	blob *blob
}

type bareVersion struct {
	BareFile
	blob *blob
}

func newLibrary(cfg Config) (*library, error) {
	l := &library{
		seed:   cfg.Seed,
		repos:  map[string]*repo{},
		bare:   map[string][]*bareVersion{},
		hashed: map[recipe]*blob{},
		blobs:  map[string]*blob{},
	}
	var recipes []recipe
	for _, r := range cfg.Repos {
		if l.repos[r.Name] != nil {
			return nil, fmt.Errorf("repository %s is defined twice", r.Name)
		}
		l.repos[r.Name] = &repo{name: r.Name, original: cmp.Or(r.ForkOf, r.Name), info: r.Info, revisions: map[string][]*commit{}}
		l.SetAccess(r.Name, r.Access, r.Tokens...)
		for _, f := range r.Files {
			recipes = append(recipes, f.recipe(l.repos[r.Name].original))
		}
	}
	for _, f := range cfg.Bare {
		recipes = append(recipes, f.recipe())
	}
	l.hash(recipes) // all together, so that every core has work
	for _, r := range cfg.Repos {
		if _, err := l.Commit(r.Name, DefaultBranch, r.Files); err != nil {
			return nil, err
		}
	}
	for _, f := range cfg.Bare {
		l.PutBare(f)
	}
	return l, nil
}

func (f File) recipe(repo string) recipe {
	return recipe{cmp.Or(f.Content, repo+"/"+f.Path), f.Size, f.Period, f.Plain, f.Data}
}

func (f BareFile) recipe() recipe {
	return recipe{label: cmp.Or(f.Content, f.Path), size: f.Size, data: f.Data}
}

// hash returns the blob of each recipe, generating the new ones in parallel.
func (l *library) hash(recipes []recipe) []*blob {
	blobs := make([]*blob, len(recipes))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, r := range recipes {
		l.mu.RLock()
		blobs[i] = l.hashed[r]
		l.mu.RUnlock()
		if blobs[i] == nil {
			group.Go(func() error {
				blobs[i] = r.blob(l.seed)
				l.mu.Lock()
				defer l.mu.Unlock()
				l.hashed[r] = blobs[i]
				return nil
			})
		}
	}
	_ = group.Wait() // nothing in the group fails
	return blobs
}

// publish makes a blob readable, and returns its record. The caller holds the lock.
func (l *library) publish(b *blob, name string) *history.File {
	if l.blobs[b.sha256] == nil {
		l.blobs[b.sha256] = b
		l.files = append(l.files, history.File{SHA256: b.sha256, Size: b.size, Name: name})
	}
	f := &l.files[slices.IndexFunc(l.files, func(f history.File) bool { return f.SHA256 == b.sha256 })]
	f.GitOID = cmp.Or(f.GitOID, b.gitOID)
	return f
}

// Commit points a branch at a new commit that holds exactly the given files.
// It takes as long as hashing the new ones does.
func (l *library) Commit(repoName, branch string, files []File) (history.Release, error) {
	r := l.repos[repoName]
	if r == nil {
		return history.Release{}, fmt.Errorf("the hub has no repository %s", repoName)
	}
	files = slices.SortedFunc(slices.Values(files), func(a, b File) int { return cmp.Compare(a.Path, b.Path) })
	recipes := make([]recipe, len(files))
	for i, f := range files {
		if f.Path == "" || f.Size < 0 || (i > 0 && f.Path == files[i-1].Path) {
			return history.Release{}, fmt.Errorf("%s: file %q needs a path of its own and a size", repoName, f.Path)
		}
		recipes[i] = f.recipe(r.original)
	}
	blobs := l.hash(recipes)

	l.mu.Lock()
	defer l.mu.Unlock()
	c := &commit{}
	var text strings.Builder
	fmt.Fprintln(&text, r.original, branch, len(r.revisions[branch]))
	for i, f := range files {
		c.entries = append(c.entries, entry{f, blobs[i]})
		l.publish(blobs[i], repoName+"/"+f.Path)
		fmt.Fprintln(&text, f.Path, blobs[i].sha256)
	}
	c.sha = gitOID(text.String())
	r.revisions[branch] = append(r.revisions[branch], c)
	r.revisions[c.sha] = []*commit{c}
	return c.release(), nil
}

// PutBare serves a bare file, in place of any that has its path.
func (l *library) PutBare(f BareFile) {
	b := l.hash([]recipe{f.recipe()})[0]
	l.mu.Lock()
	defer l.mu.Unlock()
	record := l.publish(b, f.Path)
	record.Bare = true
	record.Unvalidated = f.ETag != StrongETag
	record.Unranged = f.Unranged || record.Unvalidated
	l.bare[f.Path] = append(l.bare[f.Path], &bareVersion{f, b})
}

// Versions returns what a branch or commit has meant so far, oldest first.
func (l *library) Versions(repoName, revision string) []history.Release {
	l.mu.RLock()
	defer l.mu.RUnlock()
	var releases []history.Release
	if r := l.repos[repoName]; r != nil {
		for _, c := range r.revisions[cmp.Or(revision, DefaultBranch)] {
			releases = append(releases, c.release())
		}
	}
	return releases
}

// BareVersions returns what a bare path has held so far, oldest first, each
// under the last element of the path.
func (l *library) BareVersions(path string) []history.Release {
	l.mu.RLock()
	defer l.mu.RUnlock()
	var releases []history.Release
	for _, v := range l.bare[path] {
		name := path[strings.LastIndex(path, "/")+1:]
		releases = append(releases, history.Release{Files: []history.Entry{{Path: name, Size: v.Size, SHA256: v.blob.sha256}}})
	}
	return releases
}

// Files returns every content that the hub has offered.
func (l *library) Files() []history.File {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Clone(l.files)
}

// Open returns the true content with the given SHA-256, past every cap, counter
// and fault, or nil if there is none.
func (l *library) Open(sha256 string) *io.SectionReader {
	b := l.blob(sha256)
	if b == nil {
		return nil
	}
	return io.NewSectionReader(b, 0, b.size)
}

func (l *library) blob(sha256 string) *blob {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.blobs[sha256]
}

// head returns what a revision means now, or nil.
func (l *library) head(r *repo, revision string) *commit {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return last(r.revisions[revision])
}

// bareHead returns what a bare path holds now, or nil.
func (l *library) bareHead(path string) *bareVersion {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return last(l.bare[path])
}

func last[T any](versions []*T) *T {
	if len(versions) == 0 {
		return nil
	}
	return versions[len(versions)-1]
}

func (c *commit) release() history.Release {
	r := history.Release{Commit: c.sha}
	for _, e := range c.entries {
		r.Files = append(r.Files, history.Entry{Path: e.Path, Size: e.Size, SHA256: e.blob.sha256})
	}
	return r
}

func (c *commit) find(path string) (entry, bool) {
	i, ok := slices.BinarySearchFunc(c.entries, path, func(e entry, path string) int { return cmp.Compare(e.Path, path) })
	if !ok {
		return entry{}, false
	}
	return c.entries[i], true
}

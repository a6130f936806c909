package hfcache

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Detached returns the commits of the repository's other snapshots that no ref points to.
func (s Snapshot) Detached() (commits []string, err error) {
	root, err := vfs.OpenFolder(s.RepoDir())
	if err != nil {
		return nil, vfs.Problem(err)
	}
	defer func() { _ = root.Close() }()
	repo := vfs.PlainFS{Root: root}
	named := map[string]bool{s.commit: true}
	err = fs.WalkDir(repo, "refs", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		commit, err := fs.ReadFile(repo, name)
		named[strings.TrimSpace(string(commit))] = true
		return err
	})
	if _, statErr := fs.Stat(repo, "refs"); err != nil && !errors.Is(statErr, fs.ErrNotExist) {
		return nil, vfs.Problem(err)
	}
	commits, err = s.Snapshots()
	return slices.DeleteFunc(commits, func(commit string) bool { return named[commit] }), err
}

// Snapshots returns the commits of all the repository's snapshots.
func (s Snapshot) Snapshots() (commits []string, err error) {
	root, err := vfs.OpenFolder(s.RepoDir())
	if err != nil {
		return nil, vfs.Problem(err)
	}
	defer func() { _ = root.Close() }()
	snapshots, err := fs.ReadDir(vfs.PlainFS{Root: root}, "snapshots")
	for _, entry := range snapshots {
		if entry.IsDir() && source.IsCommit(entry.Name()) {
			commits = append(commits, entry.Name())
		}
	}
	return commits, vfs.Problem(err)
}

// Judge decides whether files are as they were delivered. Paths are relative to dir.
type Judge interface {
	// Has reports whether a file has the content of one of some keys.
	Has(dir, path string, keys []source.Key) bool
	// Prune removes those of some files that have the content of one of their keys, and returns the others.
	Prune(dir string, files map[string][]source.Key) (kept []string, err error)
}

// HasBlob reports whether the repository has a file's blob, unmodified.
func (s Snapshot) HasBlob(e source.Entry, judge Judge) bool {
	if cache, err := vfs.OpenFolder(s.root); err == nil {
		defer func() { _ = cache.Close() }()
		if shared, _ := sharedTarget(cache, path.Join(s.repo, "blobs", BlobName(e))); shared != "" {
			return judge.Has(s.root, shared, []source.Key{e.Key})
		}
	}
	return judge.Has(s.BlobDir(), BlobName(e), []source.Key{e.Key})
}

// Take moves a file that is no link from another commit's snapshot to this one.
func (s Snapshot) Take(e source.Entry, commit string) error {
	return s.put(path.Join("snapshots", s.commit, e.Path), func(*os.Root) bool { return false }, func(repo *os.Root, temp string) error {
		return repo.Rename(path.Join("snapshots", commit, e.Path), temp)
	})
}

// Remove deletes the snapshots of some other commits, and the blobs that no other snapshot uses. A file that has been
// modified stays, with its links, and so does anything in a snapshot that its commit lacks. It returns the commits that
// are wholly gone, and the paths that stayed.
//
// The blobs go first, so that an interrupted removal can be run again. Clients take a link without its blob
// for a file that is not cached.
func (s Snapshot) Remove(commits []string, judge Judge) (removed, stayed []string, err error) {
	repo, err := vfs.OpenFolder(s.RepoDir())
	if err != nil {
		return nil, nil, vfs.Problem(err)
	}
	defer func() { _ = repo.Close() }()
	found, err := surveySnapshots(repo, commits)
	if err != nil {
		return nil, nil, vfs.Problem(err)
	}
	blobs := found.unusedBlobs(repo)
	s.unlinkShared(blobs, judge)
	kept, err := judge.Prune(s.BlobDir(), blobs)
	if err == nil {
		stayed, err = judge.Prune(s.RepoDir(), found.plain)
	}
	if err != nil {
		return nil, nil, err
	}
	for name, blob := range found.links {
		if slices.Contains(kept, blob) {
			stayed = append(stayed, name)
		} else if err := repo.Remove(name); err != nil {
			return nil, nil, vfs.Problem(err)
		}
	}
	for _, dir := range slices.Backward(found.folders) {
		if err := repo.Remove(dir); path.Dir(dir) == "snapshots" && (err == nil || errors.Is(err, fs.ErrNotExist)) {
			removed = append(removed, path.Base(dir))
			_ = repo.Remove(treeName(path.Base(dir))) // older clients write none
		}
	}
	return removed, stayed, nil
}

// survey describes the snapshots that are to be removed.
type survey struct {
	// links maps each of their links to a blob to its name.
	links map[string]string
	// plain has all their other files, with the content that the commit's tree gives, if any. A cache without symbolic links has
	// only these.
	plain map[string][]source.Key
	// folders has each parent before its children.
	folders []string
	// needed are the blobs of all the other snapshots.
	needed map[string]bool
}

func surveySnapshots(repo *os.Root, commits []string) (survey, error) {
	found := survey{links: map[string]string{}, plain: map[string][]source.Key{}, needed: map[string]bool{}}
	folder := vfs.PlainFS{Root: repo}
	listed := map[string][]source.Key{}
	for _, commit := range commits {
		var t tree
		text, _ := fs.ReadFile(folder, treeName(commit))
		_ = json.Unmarshal(text, &t) // Without it, plain files stay.
		for name, f := range t.Files {
			listed[path.Join("snapshots", commit, name)] = keysOf(cmp.Or(f.LFSSHA256, f.BlobID), f.Size)
		}
	}
	err := fs.WalkDir(folder, "snapshots", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || name == "snapshots" {
			return err
		}
		doomed := slices.Contains(commits, strings.Split(name, "/")[1])
		target, _ := repo.Readlink(name) // empty for anything but a link
		switch {
		case !doomed:
			found.needed[path.Base(target)] = true
		case entry.IsDir():
			found.folders = append(found.folders, name)
		case path.Dir(path.Join(path.Dir(name), target)) == "blobs":
			found.links[name] = path.Base(target)
		default:
			found.plain[name] = listed[name]
		}
		return nil
	})
	return found, err
}

func (v survey) unusedBlobs(repo *os.Root) map[string][]source.Key {
	blobs := map[string][]source.Key{}
	for _, name := range v.links {
		if info, err := repo.Lstat(path.Join("blobs", name)); err == nil && !v.needed[name] {
			blobs[name] = keysOf(name, info.Size())
		}
	}
	return blobs
}

// keysOf is the reverse of BlobName. A name that is no digest gets keys that match nothing.
func keysOf(name string, size int64) (keys []source.Key) {
	kinds := []source.Kind{source.SHA256, source.GitBlob256, source.Xet}
	digest, _ := hex.DecodeString(name)
	if len(digest) == gitHashSize {
		kinds = []source.Kind{source.GitBlob}
	}
	for _, kind := range kinds {
		key := source.Key{Kind: kind, Size: size}
		copy(key.Digest[:], digest)
		keys = append(keys, key)
	}
	return keys
}

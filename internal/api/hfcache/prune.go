package hfcache

import (
	"encoding/hex"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/manifest"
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
		if entry.IsDir() && isCommit(entry.Name()) {
			commits = append(commits, entry.Name())
		}
	}
	return commits, vfs.Problem(err)
}

// Remove deletes the snapshots of some other commits. It gives removeBlobs the blobs that no other snapshot
// uses, each with the content that its name promises, and gets back those that were kept. Their links stay,
// and so does anything in a snapshot that is not a link to a blob. It returns the commits that are wholly
// gone, and the paths that stayed.
//
// The blobs go first, so that an interrupted removal can be run again. Clients take a link without its blob
// for a file that is not cached.
func (s Snapshot) Remove(commits []string, removeBlobs func(map[string]source.Key) (kept []string, err error),
) (removed, stayed []string, err error) {
	repo, err := vfs.OpenFolder(s.RepoDir())
	if err != nil {
		return nil, nil, vfs.Problem(err)
	}
	defer func() { _ = repo.Close() }()
	found, err := surveySnapshots(repo, commits)
	if err != nil {
		return nil, nil, vfs.Problem(err)
	}
	kept, err := removeBlobs(found.unusedBlobs(repo))
	if err != nil {
		return nil, nil, err
	}
	for name, blob := range found.files {
		if blob == "" || slices.Contains(kept, blob) {
			stayed = append(stayed, name)
		} else if err := repo.Remove(name); err != nil {
			return nil, nil, vfs.Problem(err)
		}
	}
	for _, dir := range slices.Backward(found.folders) {
		if repo.Remove(dir) == nil && path.Dir(dir) == "snapshots" {
			removed = append(removed, path.Base(dir))
			_ = repo.Remove(path.Join("trees", path.Base(dir)+".json")) // older clients write none
		}
	}
	return removed, stayed, nil
}

// survey describes the snapshots that are to be removed.
type survey struct {
	// files maps each of their paths to the blob that it links to, or to "".
	files map[string]string
	// folders has each parent before its children.
	folders []string
	// needed are the blobs of all the other snapshots.
	needed map[string]bool
}

func surveySnapshots(repo *os.Root, commits []string) (survey, error) {
	found := survey{files: map[string]string{}, needed: map[string]bool{}}
	plain := vfs.PlainFS{Root: repo}
	err := fs.WalkDir(plain, "snapshots", func(name string, entry fs.DirEntry, err error) error {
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
			found.files[name] = path.Base(target)
		default:
			found.files[name] = ""
		}
		return nil
	})
	return found, err
}

// unusedBlobs is the reverse of BlobName. A name that is no digest gets a key that matches nothing.
func (v survey) unusedBlobs(repo *os.Root) map[string]source.Key {
	blobs := map[string]source.Key{}
	for _, name := range v.files {
		info, err := repo.Lstat(path.Join("blobs", name))
		if name == "" || v.needed[name] || err != nil {
			continue
		}
		key := source.Key{Kind: source.GitBlob, Size: info.Size()}
		digest, _ := hex.DecodeString(name)
		if len(digest) == len(manifest.Hash{}) {
			key.Kind = source.SHA256
		}
		copy(key.Digest[:], digest)
		blobs[name] = key
	}
	return blobs
}

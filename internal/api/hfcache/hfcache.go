// Package hfcache writes the cache layout that Hugging Face's clients read.
//
// Those clients trust whatever they find, so the order of writes matters. The
// tree comes first: without it they take a partial snapshot for a whole one. A
// blob comes before its link, and the ref comes last.
//
// The clients' locks are not taken. A client may hold one while it downloads
// from this very node, and every write here is an atomic rename.
package hfcache

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/hf"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// gitHashSize is the length in bytes of a git object name.
const gitHashSize = 20

// Root is [hf.CacheDir].
func Root() (string, error) { return hf.CacheDir() }

// Snapshot is one commit of one repository in a cache.
type Snapshot struct {
	// Temporary is set for a cache that need not outlive a crash, so that nothing waits for the disk.
	Temporary bool

	root, repo, commit string
}

// NewSnapshot names a snapshot. It writes nothing.
func NewSnapshot(root, repo, commit string) (Snapshot, error) {
	if !source.IsCommit(commit) {
		return Snapshot{}, errcode.New(errcode.Invalid, "the hub gave %q as the commit of %s", commit, repo)
	}
	s := Repository(root, repo)
	s.commit = commit
	return s, nil
}

// Repository returns a snapshot with no commit, which can only be asked what the repository's cache has.
func Repository(root, repo string) Snapshot {
	kind, name := source.SplitRepo(repo)
	return Snapshot{root: root, repo: kind + "--" + strings.ReplaceAll(name, "/", "--")}
}

// Dir returns the folder that holds the snapshot's files under their own paths.
func (s Snapshot) Dir() string { return filepath.Join(s.root, s.repo, "snapshots", s.commit) }

// BlobDir returns the folder for content.
func (s Snapshot) BlobDir() string { return filepath.Join(s.root, s.repo, "blobs") }

// BlobName returns a file's name in BlobDir, which is the hub's ETag for it.
func BlobName(e source.Entry) string {
	if e.Key.Kind == source.GitBlob {
		return hex.EncodeToString(e.Key.Digest[:gitHashSize])
	}
	return e.Key.Digest.String()
}

type treeFile struct {
	Size      int64  `json:"size"`
	BlobID    string `json:"blob_id"`
	LFSSHA256 string `json:"lfs_sha256,omitempty"`
	LFSSize   *int64 `json:"lfs_size,omitempty"`
}

type tree struct {
	Files  map[string]treeFile `json:"files"`
	Format int                 `json:"format_version"`
}

// WriteTree records every file of the commit, whether or not it will be pulled. Clients believe that for good, so it
// writes nothing if the listing does not describe them all.
func (s Snapshot) WriteTree(listing source.Listing) error {
	files := slices.Clip(listing.Files)
	for _, odd := range listing.Unfit {
		if !odd.Key.Valid() {
			return nil
		}
		files = append(files, source.Entry{Path: odd.Path, Key: odd.Key, GitOID: odd.GitOID})
	}
	t := tree{Files: make(map[string]treeFile, len(files)), Format: 1}
	for _, e := range files {
		f := treeFile{Size: e.Key.Size, BlobID: BlobName(e)}
		if e.Key.Kind == source.SHA256 {
			f.BlobID, f.LFSSHA256, f.LFSSize = e.GitOID, BlobName(e), &e.Key.Size
		}
		t.Files[e.Path] = f
	}
	text, err := json.Marshal(t)
	if err != nil {
		return err
	}
	return s.writeFile(treeName(s.commit), text)
}

func treeName(commit string) string { return "trees/" + commit + ".json" }

// Link puts a file into the snapshot. Its blob must be durable already.
func (s Snapshot) Link(e source.Entry) error {
	name := path.Join("snapshots", s.commit, e.Path)
	blob := strings.Repeat("../", strings.Count(name, "/")) + "blobs/" + BlobName(e)
	return s.symlink(name, blob)
}

// LinkBlob makes a file's blob a symbolic link to a path outside the cache.
func (s Snapshot) LinkBlob(e source.Entry, target string) error {
	return s.symlink(path.Join("blobs", BlobName(e)), target)
}

func (s Snapshot) symlink(name, target string) error {
	return s.put(name, func(repo *os.Root) bool {
		old, err := repo.Readlink(name)
		return err == nil && old == target
	}, func(repo *os.Root, temp string) error { return repo.Symlink(target, temp) })
}

// Ref is what a branch or tag means in a cache. It is zero if there is none.
type Ref struct {
	Commit  string
	written int64
}

// Written returns when the name was found to mean the commit.
func (r Ref) Written() time.Time { return time.Unix(0, r.written) }

// Ref reads the ref of a branch or tag. Anything but a plain file that names a commit counts as none.
func (s Snapshot) Ref(revision string) (Ref, error) {
	repo, err := vfs.OpenFolder(s.RepoDir())
	var info fs.FileInfo
	if err == nil {
		defer func() { _ = repo.Close() }()
		info, err = repo.Lstat("refs/" + revision)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && (!info.Mode().IsRegular() || revision == s.commit) {
		return Ref{}, nil
	}
	var text []byte
	if err == nil {
		text, err = fs.ReadFile(vfs.PlainFS{Root: repo}, "refs/"+revision)
	}
	if commit := strings.TrimSpace(string(text)); err == nil && source.IsCommit(commit) {
		return Ref{commit, info.ModTime().UnixNano()}, nil
	}
	return Ref{}, vfs.Problem(err)
}

// WriteRef points a branch or tag at the snapshot. A commit needs no ref.
func (s Snapshot) WriteRef(revision string) error {
	if revision == s.commit {
		return nil
	}
	return s.writeFile("refs/"+revision, []byte(s.commit)) // clients fail on a newline
}

// DateRef is WriteRef for an answer that the origin gave at some earlier time. It also writes a ref that is right already.
func (s Snapshot) DateRef(revision string, answered time.Time) error {
	return s.put("refs/"+revision, func(*os.Root) bool { return false }, func(repo *os.Root, temp string) error {
		err := s.creating([]byte(s.commit))(repo, temp)
		_ = repo.Chtimes(temp, answered, answered) // A later time only makes the next pull ask again.
		return err
	})
}

func (s Snapshot) writeFile(name string, content []byte) error {
	return s.put(name, func(repo *os.Root) bool {
		old, err := fs.ReadFile(vfs.PlainFS{Root: repo}, name)
		return err == nil && bytes.Equal(old, content)
	}, s.creating(content))
}

func (s Snapshot) creating(content []byte) func(repo *os.Root, temp string) error {
	return func(repo *os.Root, temp string) error {
		f, err := repo.OpenFile(temp, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
		if err != nil {
			return err
		}
		_, err = f.Write(content)
		if err == nil && !s.Temporary {
			err = f.Sync()
		}
		return cmp.Or(err, f.Close())
	}
}

// put durably gives a name in the repository's folder to what create makes, unless what has that name is right. It
// follows no link out of that folder.
func (s Snapshot) put(name string, right func(repo *os.Root) bool, create func(repo *os.Root, temp string) error) error {
	if path.Clean(name) != name || !filepath.IsLocal(name) {
		return errcode.New(errcode.Invalid, "%q is not a path inside the cache", name)
	}
	repo, err := vfs.OpenFolder(s.RepoDir())
	if errors.Is(err, fs.ErrNotExist) {
		repo, err = vfs.MakeFolder(s.RepoDir())
	}
	if err != nil {
		return vfs.Problem(err)
	}
	defer func() { _ = repo.Close() }()
	if !right(repo) {
		// Clients list snapshots and refs, so nothing temporary may appear in those.
		temp := ".kettle-" + rand.Text()
		if err = cmp.Or(repo.MkdirAll(path.Dir(name), 0o777), create(repo, temp)); err == nil {
			err = repo.Rename(temp, name)
		}
		_ = repo.Remove(temp) // It is left only after a failure.
	}
	for dir := name; err == nil && dir != "." && !s.Temporary; { // Any folder on the way may be new.
		dir = path.Dir(dir)
		err = vfs.SyncIn(repo, dir)
	}
	if err != nil {
		return vfs.Problem(fmt.Errorf("writing %s in %s: %w", name, s.RepoDir(), err))
	}
	return nil
}

// RepoDir returns the folder of all that the cache has of the repository.
func (s Snapshot) RepoDir() string { return filepath.Join(s.root, s.repo) }

package pull

import (
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file removes the drafts and claims that killed pulls have left, since they take space and change a folder's
// identifier. A running pull locks each of its own before it writes to it.

// litterAge is how long a draft or claim must have stood still to count as litter, where its lock says nothing.
const litterAge = time.Hour

const scratchPrefix = ".kettle-"

// scratchName matches the results of tempName and claimName, and the names of drafts.
var scratchName = regexp.MustCompile(`^\.kettle-([A-Z2-7]{26}|[0-9a-f]{24}(-[A-Z2-7]{26}|\.[0-9]+))$`)

// sweep removes the litter from the folders of this pull's files, and of those that earlier pulls have recorded. It
// spares any file that a pull has delivered under such a name. What cannot be removed stays for the next pull.
func (p *Pull) sweep() {
	d := p.destination
	top, err := openExisting(d.contentDir(), ".")
	if err != nil {
		return
	}
	defer top.close()
	delivered, dirs := map[string]bool{}, map[string]bool{".": true}
	note := func(rel string) {
		if dirs[dirOf(rel)] = true; strings.Contains(rel, scratchPrefix) {
			delivered[rel] = true
		}
	}
	for _, e := range p.plan.Files {
		note(d.contentPath(e))
	}
	var own string
	if f, ok := d.(*folder); ok {
		own = f.own.name
	}
	for _, r := range top.recordsBut(own) {
		for _, file := range r.Files {
			note(file.Path)
		}
	}
	var sweeping errgroup.Group
	sweeping.SetLimit(maxPlacing)
	for rel := range dirs {
		sweeping.Go(func() error {
			if dir, err := openExisting(d.contentDir(), rel); err == nil {
				dir.removeLitter(func(name string) bool { return delivered[path.Join(rel, name)] })
				dir.close()
			}
			return nil
		})
	}
	_ = sweeping.Wait()
}

func (f parent) removeLitter(spare func(name string) bool) {
	names, _ := f.file.Readdirnames(-1)
	for _, name := range names {
		if !strings.HasPrefix(name, scratchPrefix) || !scratchName.MatchString(name) || spare(name) {
			continue
		}
		info, unlocked := f.inspectClaim(name)
		if info != nil && info.Mode().IsRegular() && (unlocked && f.locksAreShared() || time.Since(vfs.ChangeTime(info)) > litterAge) {
			_ = f.root.Remove(name)
		}
	}
}

// sweep removes the links and refs that killed pulls had yet to rename. Those have no lock, so only their age tells.
func (c *cache) sweep() {
	repo, err := openExisting(c.snapshot.RepoDir(), ".")
	if err != nil {
		return
	}
	defer repo.close()
	entries, _ := fs.ReadDir(repo.root.FS(), ".")
	for _, e := range entries {
		info, err := repo.root.Lstat(e.Name())
		if err == nil && !info.IsDir() && scratchName.MatchString(e.Name()) && time.Since(info.ModTime()) > litterAge {
			_ = repo.root.Remove(e.Name())
		}
	}
}

// checkNoClaims refuses a release that has the claim of one of its own files, as one may that was made from a folder in
// which a pull had been killed. Delivering the one would remove the other.
func checkNoClaims(files []source.Entry) error {
	if !slices.ContainsFunc(files, func(e source.Entry) bool { return strings.Contains(e.Path, ".kettle-") }) {
		return nil
	}
	claims := map[string]bool{}
	for _, e := range files {
		claims[path.Join(path.Dir(e.Path), claimName(path.Base(e.Path), 0))] = true
	}
	for _, e := range files {
		if claims[e.Path] {
			return errcode.New(errcode.Invalid, "%q is a leftover of a killed pull, and cannot be delivered beside the file "+
				"that it stood for; add --exclude '*.kettle-*', or use `kettle path`", e.Path)
		}
	}
	return nil
}

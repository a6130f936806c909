// Package pull is the caller's side of a download: it chooses files from a
// listing, has the node fetch them, and delivers them with the caller's own
// permissions. A pull keeps its state here, so that it outlives its node.
package pull

import (
	"cmp"
	"context"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// maxRestarts bounds how often a pull starts over because content changed
	// under it. Content that keeps changing can never be pulled.
	maxRestarts = 3
	// maxPlacing is how many files are delivered at once, so that their waits
	// for the disk overlap.
	maxPlacing = 8
)

// Request is what a user asked for.
type Request struct {
	Target source.Target
	// Path and SHA256 are as in [source.Address].
	Path   string
	SHA256 manifest.Hash
	Token  string
	Filter source.Filter
	// To is the folder for the files. If it is empty, a repository goes to the
	// Hugging Face cache, and anything else to the current folder.
	To string
	// Copy gives every file an inode of its own, weights included.
	Copy bool
	// Prune removes the unmodified files that earlier revisions left behind.
	Prune bool

	// oneObject is set once an object store has shown that the target is an object, and not a folder.
	oneObject bool
}

// Pull is one request being carried out.
type Pull struct {
	request  Request
	observer Observer
	restarts int
	copyNote sync.Once

	// These are set by the first listing, and again if the pull starts over.
	plan        Plan
	listed      int // files in the listing, chosen or not
	destination destination

	mu     sync.Mutex              // guards placed while files are being delivered
	placed map[string]local.Sealed // by path
}

// New returns a pull that has not started.
func New(request Request, observer Observer) *Pull {
	return &Pull{request: request, observer: observer}
}

// SetToken replaces the request's token for later calls of Run.
func (p *Pull) SetToken(token string) { p.request.Token = token }

// Run carries the pull on through a node. If it fails with
// control.ErrUnreachable, it may be called again, and goes on with the same commit.
func (p *Pull) Run(ctx context.Context, node local.Client) (Result, error) {
	for {
		err := p.attempt(ctx, node)
		if err == nil {
			return p.finish(ctx)
		}
		if !errcode.Is(err, errcode.Changed) || p.restarts == maxRestarts {
			return Result{}, p.request.explainMismatch(err)
		}
		p.restarts++
		p.observer.Note("Starting over: " + err.Error())
	}
}

func (p *Pull) attempt(ctx context.Context, node local.Client) error {
	// The node trusts no listing of ours, so a pinned commit is resolved again.
	target := p.request.Target.Stating(p.request.SHA256)
	if p.plan.Commit != "" {
		target.Revision = p.plan.Commit
	}
	reason := "the node has not listed the files yet"
	if target.Origin() == source.HTTPOrigin {
		reason += "; if the server gives no strong ETag, that takes one node's download of the whole file"
	}
	p.observer.Waiting(reason)
	var trouble string
	remote, err := node.Resolve(ctx, target, p.request.Token, func(reason string) {
		trouble = reason
		p.observer.Waiting(reason)
	})
	if err != nil {
		return err
	}
	defer remote.Close()
	p.observer.Waiting("")
	if err := p.narrow(remote); err != nil {
		return err
	}
	if err := p.adopt(ctx, remote.Resolved, node.Data); err != nil {
		return err
	}
	if remote.Remembered && trouble != "" {
		p.observer.Note("The lookup failed: " + trouble)
	}
	var want []int
	for i, e := range remote.Listing.Files {
		if _, placed := p.placed[e.Path]; !placed && p.request.Filter.Match(e.Path) {
			want = append(want, i)
		}
	}
	if len(want) == 0 {
		return nil
	}
	remote.NoLinks = p.request.Copy || !sameFilesystem(p.destination.contentDir(), node.Data)
	return p.fetch(ctx, remote, want)
}

// adopt plans the pull from a listing, unless it matches the plan under way.
func (p *Pull) adopt(ctx context.Context, resolved local.Resolved, data string) error {
	files, err := p.choose(resolved.Listing)
	if err != nil {
		return err
	}
	if p.destination != nil {
		if slices.EqualFunc(files, p.plan.Files, func(a, b source.Entry) bool { return a.Path == b.Path && a.Key == b.Key }) {
			return nil
		}
		// Files of two listings must never be mixed in one folder.
		if p.request.Target.URL == "" {
			return errcode.New(errcode.Corrupt, "%s was listed twice with different files; check that --hub is the hub you mean", p.request.Target)
		}
		p.observer.Note("The origin has a new version; pulling that.")
	}
	p.plan = Plan{Target: p.request.Target, Remembered: resolved.Remembered, Files: files}
	if resolved.Listing.Origin() == source.HubOrigin {
		p.plan.Commit = resolved.Listing.Commit
	}
	p.listed, p.placed = len(resolved.Listing.Files), map[string]local.Sealed{}
	if p.destination, err = openDestination(ctx, p.request, resolved.Listing, files, data, p.observer); err != nil {
		return err
	}
	p.observer.Planned(p.plan)
	if resolved.Remembered {
		p.observer.Note(RememberedNote(p.plan.Commit))
	}
	if note := NoDigestNote(p.request.Target, files); note != "" {
		p.observer.Note(note)
	}
	return nil
}

// choose returns the files that the filter selects.
func (p *Pull) choose(listing source.Listing) ([]source.Entry, error) {
	chosen := p.request.Filter.Choose(listing.Files)
	if len(listing.Files) == 0 {
		return nil, errcode.New(errcode.FileNotFound, "%s has no files", p.request.Target)
	}
	if len(chosen) == 0 {
		return nil, errcode.New(errcode.FileNotFound,
			"no file of %s matches --include and --exclude; patterns match whole paths, such as %q",
			p.request.Target, listing.Files[len(listing.Files)/2].Path)
	}
	// The paths are about to be used with the caller's permissions.
	if err := source.CheckPaths(chosen); err != nil {
		return nil, errcode.New(errcode.Invalid, "refusing the listing of %s: %v", p.request.Target, err)
	}
	return chosen, nil
}

// fetch delivers each wanted file as soon as the node has sealed it.
func (p *Pull) fetch(ctx context.Context, remote *local.Pull, want []int) error {
	placing, ctx := errgroup.WithContext(ctx)
	placing.SetLimit(maxPlacing)
	defer context.AfterFunc(ctx, remote.Close)()
	fetchErr := remote.Fetch(want, p.observer.Progress, func(s local.Sealed, file *os.File) {
		placing.Go(func() error {
			defer func() { _ = file.Close() }()
			return p.place(ctx, s, file, remote.Listing.Private)
		})
	})
	// A failed delivery hangs up, and so is the cause of any other error.
	if err := placing.Wait(); err != nil {
		return err
	}
	return fetchErr
}

func (p *Pull) place(ctx context.Context, s local.Sealed, file *os.File, private bool) error {
	if !slices.ContainsFunc(p.plan.Files, func(e source.Entry) bool { return e.Path == s.Entry.Path && e.Key == s.Entry.Key }) {
		return errcode.New(errcode.Corrupt, "the node sent %q, which was not asked for", s.Entry.Path)
	}
	if err := p.request.checkDigest(s); err != nil {
		return err
	}
	weights := local.IsWeights(s.Entry)
	src := Source{
		File: file, Size: s.Entry.Key.Size, Modified: s.Modified, Handoff: s.Handoff,
		Linkable: weights && !p.request.Copy, Private: weights && private,
	}
	placed, err := deliverTo(ctx, p.destination, s, src)
	if err != nil {
		return err
	}
	p.mu.Lock()
	p.placed[s.Entry.Path] = s
	p.mu.Unlock()
	if placed.Method == Copy && src.Linkable {
		reason := cmp.Or(s.NoHandoff, "sharing needs this folder and the node's on one filesystem, under one mount")
		p.copyNote.Do(func() { p.observer.Note("Copying the files, which takes their space twice: " + reason + ".") })
	}
	p.observer.Placed(placed)
	return nil
}

func (p *Pull) finish(ctx context.Context) (Result, error) {
	id, oneFile, err := p.identify()
	if err != nil {
		return Result{}, err
	}
	path := p.destination.dir()
	if oneFile {
		path = filepath.Join(path, p.plan.Files[0].Path)
	}
	result := Result{Path: path, Commit: p.plan.Commit, ID: id, Remembered: p.plan.Remembered}
	result.Verified = p.request.hasDigest(p.plan.Files)
	return result, p.destination.finish(ctx)
}

// identify returns the identifier of what was delivered, and whether the target
// was a file rather than a release.
func (p *Pull) identify() (id manifest.Hash, oneFile bool, err error) {
	target := p.request.Target
	var release []manifest.ReleaseEntry
	for _, e := range p.plan.Files {
		s, ok := p.placed[e.Path]
		if !ok {
			return id, false, errcode.New(errcode.Corrupt, "the node finished without %q", e.Path)
		}
		if p.listed == 1 && (p.request.namesFile() || target.ID == s.ID) {
			return s.ID, true, nil
		}
		release = append(release, manifest.ReleaseEntry{Path: e.Path, Size: e.Key.Size, Root: s.Root})
	}
	id, err = manifest.ReleaseID(release)
	if err == nil && !target.ID.IsZero() && len(release) == p.listed && id != target.ID {
		err = errcode.New(errcode.Corrupt, "asked for %s, but the files have the identifier %s; do not use them", target.ID, id)
	}
	return id, false, err
}

// Package pull is the caller's side of a download: it chooses files from a listing, has the node fetch them, and
// delivers them with the caller's own permissions. The state of a pull is kept here and not in the node, so a pull
// survives a restart of its node.
package pull

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
	"github.com/kettle-swarm/kettle/internal/transport/descriptors"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

const (
	// maxRestarts bounds how often a pull starts over because content changed
	// under it. Content that keeps changing can never be pulled.
	maxRestarts = 3
	// maxPlacing is how many large files are delivered at once, so that their waits for the disk overlap. Small ones do
	// little but wait, and hundreds can share one sync.
	maxPlacing      = 16
	maxPlacingSmall = 256
	// maxRecordedSingly is the most files for which a folder's record is written again after each.
	maxRecordedSingly = 1024
)

// Request is what a user asked for.
type Request struct {
	Target source.Target
	// Path and SHA256 are as in [source.Address].
	Path   string
	SHA256 manifest.Hash
	// Commit, if set, is what the target's revision is to mean, since the caller's job holds that.
	Commit string
	Token  string
	Filter source.Filter
	// To is the folder for the files. If it is empty, a repository goes to the
	// Hugging Face cache, and anything else to the current folder.
	To string
	// Cache, if set, is the Hugging Face cache to use in place of the user's.
	Cache string
	// Hold, if set, has the node keep the files in a read-only folder of its own. Nothing is delivered.
	Hold *hold.Terms
	// Force asks the node for every file, even for those that are already there and match their stamps.
	Force bool
	// Copy gives every file an inode of its own, weights included.
	Copy bool
	// Prune removes the unmodified files that earlier revisions left behind.
	Prune bool

	// oneObject is set once an object store has shown that the target is an object, and not a folder.
	oneObject bool
}

// Pull is one request being carried out.
type Pull struct {
	request      Request
	observer     Observer
	node         local.Client
	restarts     int  // of this commit
	drops        int  // of commits by the hub
	outdated     bool // It is starting over, and needs a new listing.
	copyNote     sync.Once
	waitNote     sync.Once
	held         Held
	cacheBefore  cacheBefore
	folderBefore []string // as in folder
	// copyFailed is set once weights could not be placed, and reckonedAgain once the room for them has been made afresh.
	copyFailed    atomic.Bool
	reckonedAgain bool
	// unplaced has the paths of those weights. They need room even where they replace a file, which goes only afterwards.
	unplaced sync.Map
	written  sync.Map // as in folder
	folders  *openFolders
	custody  custody
	hashers  *storage.Readers
	drafter  *storage.Drafter
	empty    emptyFiles // of the attempt under way

	// These are set by the first listing, and again if the pull starts over.
	plan        Plan
	planned     func() map[string]source.Key // the plan's files, by path
	listed      int                          // files in the listing, chosen or not
	private     bool
	published   *source.Publication
	retired     bool // is set if its tag was found unlisted, and only to make way for later ones
	destination destination

	mu     sync.Mutex               // guards placed while files are being delivered
	placed map[string]*local.Sealed // by path
}

// New returns a pull that has not started.
func New(request Request, observer Observer) *Pull {
	return &Pull{
		request: request, observer: observer, folders: newOpenFolders(making), hashers: storage.NewReaders(),
		drafter: storage.NewDrafter(descriptors.PassedFiles()),
	}
}

// SetToken replaces the request's token for later calls of Run.
func (p *Pull) SetToken(token string) { p.request.Token = token }

// settlePause is the wait before a prefix that is being written to is listed again.
const settlePause = 2 * time.Second

// Run carries the pull on through a node. If it fails with
// local.ErrUnreachable, it may be called again, and goes on with the same commit.
func (p *Pull) Run(ctx context.Context, node local.Client) (Result, error) {
	p.node = node
	defer p.empty.close()
	for {
		var result Result
		err := p.attempt(ctx, node)
		if err == nil {
			result, err = p.finish(ctx)
			if note := LatestNote(p.request.Target, p.published); note != "" && err == nil && p.request.Commit == "" {
				p.observer.Note(note)
			}
			if !errors.Is(err, errOvertaken) {
				return result, err
			} else if p.drops >= maxRestarts {
				return Result{}, errcode.New(errcode.Unavailable, "%v; try again", err)
			}
		}
		dropped := p.isDropped(err) || errors.Is(err, errOvertaken)
		switch {
		case dropped && p.request.Commit != "":
			return Result{}, errcode.New(errcode.Changed, "this job holds commit %s as %s, and its origin has since dropped that; "+
				"use the held folder, or start the job again", p.request.Commit, p.request.Target)
		case dropped && p.drops == maxRestarts && p.published == nil:
			return Result{}, errcode.New(errcode.Changed, "%s meant commit %s, which its origin has since dropped; try again",
				p.request.Target, p.plan.Commit)
		case dropped:
			if c, ok := p.destination.(*cache); ok {
				c.lock.close() // It would keep the next attempt from pruning.
			}
			p.plan, p.placed, p.destination = Plan{}, nil, nil
			p.restarts, p.drops = 0, p.drops+1
		case errors.Is(err, source.ErrUnsettled):
			p.observer.Waiting(err.Error())
			select {
			case <-ctx.Done():
				return Result{}, ctx.Err()
			case <-time.After(settlePause):
				continue
			}
		case !errcode.Is(err, errcode.Changed) || p.restarts == maxRestarts:
			return Result{}, p.request.explainMismatch(err)
		default:
			p.restarts++
		}
		if !p.outdated {
			p.observer.Note("Starting over: " + err.Error())
		}
		p.outdated = true
	}
}

// Confirm fails unless the caller could still have what a pull has brought, as its origin may have taken access away since. The
// latest tag of a name will do even if later ones have retired it, but not if it was withdrawn or the name has been rolled back.
func (p *Pull) Confirm(ctx context.Context, node local.Client) error {
	if l := p.held.Listing; l.Origin() == source.HTTPOrigin && l.Private && len(l.Files) == 1 && !l.Locate(l.Files[0]).HasOrigin() {
		return nil // To look up a signed URL with no ETag is to download it again, and its server has just sent all of it for this signature.
	}
	remote, err := p.resolve(ctx, node)
	unlisted := errors.Is(err, errUnlisted)
	if unlisted {
		remote, err = node.Resolve(ctx, p.request.Target, p.request.Token, p.observer.Waiting)
	}
	if err != nil {
		return err
	}
	remote.Close()
	if now := remote.Listing.Published; unlisted && (!p.retired || now == nil || now.Sequence < p.published.Sequence) {
		return errcode.New(errcode.Unavailable, "%s@%s %v; try again", p.request.Target.Repo, p.published.Tag, errUnlisted)
	}
	return nil
}

// isDropped reports whether an error says that the planned commit is gone, while the target may still mean another. The hub
// drops a commit when a branch is squashed, and the fleet when its tag is unpublished.
func (p *Pull) isDropped(err error) bool {
	gone := errcode.Is(err, errcode.RevisionNotFound) || errcode.From(err).Dropped ||
		p.published != nil && (errcode.Is(err, errcode.RepoNotFound) || errors.Is(err, errUnlisted))
	target := p.request.Target
	return gone && cmp.Or(p.plan.Commit, p.request.Commit) != "" && !target.NamesCommit() &&
		(p.published == nil || source.MeansLatest(target.Revision) || p.published.IsAlias())
}

// errUnlisted ends an attempt at the latest tag of a published name, and never the pull.
var errUnlisted = errors.New("was unpublished meanwhile")

// IsUnpublished reports whether an error says that no tag has a published commit any more, when that was looked up. While
// another site is silent, such a "no" is a temporary failure. It is still reason enough to ask for the latest tag again.
func IsUnpublished(err error) bool {
	why, ok := errors.AsType[*errcode.Error](err)
	return ok && (why.Kind == errcode.RevisionNotFound || why.Kind == errcode.RepoNotFound || why.Inconclusive)
}

// resolve asks the node for the listing. The caller must close the result.
func (p *Pull) resolve(ctx context.Context, node local.Client) (*local.Pull, error) {
	// The node accepts no listing from a caller, so even a known commit has to be resolved again.
	target := p.request.Target.Stating(p.request.SHA256)
	if p.plan.Commit != "" {
		target.Revision = p.plan.Commit
	} else {
		target.Revision = cmp.Or(p.request.Commit, target.Revision)
		p.cacheBefore, p.folderBefore = p.request.lookAtCache(), p.request.lookAtFolder()
	}
	reason := "the node has not listed the files yet"
	if target.Origin() == source.HTTPOrigin {
		reason += "; if the server gives no strong ETag, that takes one node's download of the whole file"
	}
	p.observer.Waiting(reason)
	var trouble string
	var begun source.Key
	if target.Origin() == source.HTTPOrigin && len(p.plan.Files) == 1 && !p.outdated {
		begun = p.plan.Files[0].Key
	}
	remote, err := node.Resume(ctx, target, p.request.Token, begun, func(reason string) {
		trouble = reason
		p.observer.Waiting(reason)
	})
	if p.plan.Commit != "" && p.published != nil && p.published.Latest && p.request.Commit == "" && IsUnpublished(err) {
		p.retired = errcode.From(err).Retired
		return nil, fmt.Errorf("%s@%s %w", target.Repo, p.published.Tag, errUnlisted)
	}
	if err != nil {
		return nil, err
	}
	p.outdated = false
	p.observer.Waiting("")
	if remote.Remembered && trouble != "" {
		p.observer.Note("The lookup failed: " + trouble)
	}
	if err := p.narrow(remote); err != nil {
		remote.Close()
		return nil, err
	}
	return remote, nil
}

func (p *Pull) attempt(ctx context.Context, node local.Client) error {
	remote, err := p.resolve(ctx, node)
	if err != nil {
		return err
	}
	defer remote.Close()
	if err := p.adopt(ctx, remote.Resolved, node.Data); err != nil {
		return err
	}
	if p.request.Hold != nil {
		return p.hold(remote)
	}
	if f, ok := p.destination.(*folder); ok {
		defer f.found.close()
		defer f.remember(p.placed)
	}
	defer p.folders.close()
	want, err := p.skipPlaced(ctx, remote)
	if err != nil {
		return err
	}
	near := sameFilesystem(p.destination.contentDir(), node.Data)
	remote.NoLinks = p.request.Copy || !near
	if !near {
		remote.Receipts = true
		return p.fetch(ctx, remote, want)
	}
	remote.Folder, remote.Copies = p.destination.dir(), p.newFiles(remote.Listing, want)
	err = p.fetch(ctx, remote, want)
	// The room was reckoned before other pulls had put some of the files here, or had taken their links elsewhere.
	if errcode.Is(err, errcode.NoSpace) && !p.reckonedAgain &&
		(p.copyFailed.Load() || !slices.Equal(remote.Copies, p.newFiles(remote.Listing, want))) {
		p.reckonedAgain = true
		remote.Close()
		return p.attempt(ctx, node)
	}
	return err
}

// newFiles returns those of the wanted files that will replace nothing or have lacked room, and that no other pull is copying.
func (p *Pull) newFiles(listing source.Listing, want []int) []int {
	seen := map[string]bool{} // In the cache, equal files have one blob.
	empty := (&folder{path: p.destination.contentDir()}).isEmpty()
	if _, toFolder := p.destination.(*folder); toFolder && empty {
		return want
	}
	return slices.DeleteFunc(slices.Clone(want), func(i int) bool {
		path := filepath.Join(p.destination.contentDir(), p.destination.contentPath(listing.Files[i]))
		again := seen[path]
		if seen[path] = true; again || empty {
			return again
		}
		_, err := os.Lstat(path)
		_, unclaimed := os.Lstat(filepath.Join(filepath.Dir(path), claimName(filepath.Base(path), 0)))
		_, failed := p.unplaced.Load(listing.Files[i].Path)
		return err == nil && !failed || unclaimed == nil
	})
}

// skipPlaced tells the node which of the chosen files are in place, and returns the others. Finding out may take a hash
// of each.
func (p *Pull) skipPlaced(ctx context.Context, remote *local.Pull) (want []int, err error) {
	files := remote.Listing.Files
	placed, before := make([]bool, len(files)), maps.Collect(maps.All(p.placed))
	var group errgroup.Group
	group.SetLimit(maxPlacing)
	for i, e := range files {
		if _, earlier := before[e.Path]; earlier {
			placed[i] = true
		} else if e.Key.Size >= minStamped && p.request.Filter.Match(e.Path) {
			group.Go(func() (err error) {
				placed[i], err = p.isPlaced(ctx, e, remote.Listing.Private)
				return err
			})
		}
	}
	err = group.Wait()
	for i, e := range files {
		if placed[i] {
			remote.Have = append(remote.Have, i)
		} else if p.request.Filter.Match(e.Path) {
			want = append(want, i)
		}
	}
	return want, err
}

// source describes how a file is to be delivered, without what only the node can say.
func (p *Pull) source(e source.Entry, private bool) Source {
	weights := local.IsWeights(e) && (private || !e.OwnerOnly) // Everyone may read the node's inode of a public file.
	return Source{
		Key: e.Key, Size: e.Key.Size, Linkable: weights && !p.request.Copy, Private: weights && private || e.OwnerOnly,
		Own: p.request.Copy, Distrust: p.request.Force, path: e.Path, oneOfMany: len(p.plan.Files) > maxPlacingSmall,
		folders: p.folders, custody: &p.custody, hashers: p.hashers, node: p.node,
	}
}

// isPlaced reports whether an earlier pull has placed a file, and it is unchanged. The node is
// not asked for such a file, since it would hash its own copy, or fetch one.
func (p *Pull) isPlaced(ctx context.Context, e source.Entry, private bool) (bool, error) {
	d := p.destination
	root, id, stamped := findStamped(ctx, p.source(e, private), d.contentDir(), d.contentPath(e))
	s := local.Sealed{Entry: e, ID: id, Root: root}
	// Each file must have the root that its listing gives, if any. If that is in doubt, the node is asked for the file.
	if !stamped || !e.Root.IsZero() && e.Root != root || p.request.checkDigest(s) != nil {
		return false, nil
	}
	p.observer.Progress(status.File{Path: e.Path, Key: e.Key, Held: e.Key.Size})
	return true, p.deliver(s, func() (Method, error) { return Present, nil })
}

// adopt plans the pull from a listing, unless it matches the plan under way.
func (p *Pull) adopt(ctx context.Context, resolved local.Resolved, data string) error {
	files, err := p.choose(resolved.Listing)
	if err != nil {
		return err
	}
	p.private = resolved.Listing.Private
	if p.placed != nil {
		if slices.EqualFunc(files, p.plan.Files, func(a, b source.Entry) bool { return a.Path == b.Path && a.Key == b.Key }) {
			return nil
		}
		switch {
		case !p.request.Target.ID.IsZero(): // Listings of one identifier differ only in their keys, or in a lone file's name.
		case p.request.Target.URL != "":
			p.observer.Note("The origin has a new version; pulling that.")
		default: // Files of two listings must never be mixed in one folder.
			return errcode.New(errcode.Corrupt, "%s was listed twice with different files; check that --hub is the hub you mean", p.request.Target)
		}
	}
	p.plan = Plan{Target: p.request.Target, Remembered: resolved.Remembered, Files: files}
	if resolved.Listing.Origin().HasRevisions() {
		p.plan.Commit = resolved.Listing.Commit
	}
	p.planned = sync.OnceValue(func() map[string]source.Key {
		planned := make(map[string]source.Key, len(files))
		for _, e := range files {
			planned[e.Path] = e.Key
		}
		return planned
	})
	p.custody.end() // What it has is of another listing.
	p.published = resolved.Listing.Published
	p.listed, p.placed = len(resolved.Listing.Files), make(map[string]*local.Sealed, len(files))
	if p.request.Hold == nil {
		p.destination, err = newDestination(p.request, resolved.Listing, files, p.observer)
		if c, ok := p.destination.(*cache); ok {
			c.before, c.answer = p.cacheBefore, p.newAnswer(resolved)
		} else if f, ok := p.destination.(*folder); ok {
			f.written, f.before, f.doubtful = &p.written, p.folderBefore, p.request.mayHaveMoved(ctx, p.node, resolved)
		}
		if err == nil {
			err = p.destination.open(ctx, resolved.Listing, files, data)
		}
		if err != nil {
			return err
		}
	}
	p.plan.Doubt = doubtIn(resolved, p.plan)
	if p.request.Commit != "" {
		p.plan.Doubt = "Using commit " + p.request.Commit + ", which this job holds as " + p.request.Target.String() + "."
	}
	p.observer.Planned(p.plan)
	if p.request.Commit != "" {
		p.observer.Note(p.plan.Doubt)
	}
	if resolved.Remembered {
		p.observer.Note(RememberedNote(p.plan.Target, p.plan.Commit))
	}
	if note := PublishedNote(p.request.Target, resolved.Listing.Published); note != "" && p.request.Commit == "" {
		p.observer.Note(note)
	}
	if resolved.Listing.Private && resolved.Listing.HasQuery() {
		p.observer.Note(secretQueryNote)
	}
	if note := NoDigestNote(p.request.Target, files); note != "" {
		p.observer.Note(note)
	}
	return nil
}

// choose returns the files that the filter selects.
func (p *Pull) choose(listing source.Listing) ([]source.Entry, error) {
	if err := listing.Refuse(p.request.Filter); err != nil && p.request.Target.ID.IsZero() { // An identifier covers only the files.
		return nil, err
	}
	chosen := p.request.Filter.Choose(listing.Files)
	if len(listing.Files) == 0 {
		return nil, errcode.New(errcode.FileNotFound, "%s has no files", p.request.Target)
	}
	for _, name := range p.request.Filter.Paths {
		if len(source.Filter{Paths: []string{name}}.Choose(listing.Files)) == 0 {
			return nil, p.request.noSuchPath(name)
		}
	}
	if len(chosen) == 0 {
		return nil, errcode.New(errcode.FileNotFound,
			"no file of %s matches --include and --exclude; patterns match whole paths, such as %q",
			p.request.Target, listing.Files[len(listing.Files)/2].Path)
	}
	// The paths are about to be used with the caller's permissions.
	if err := source.CheckPaths(chosen); err != nil {
		return nil, errcode.New(errcode.Invalid, "refusing the listing of %s: %w", p.request.Target, err)
	}
	return chosen, nil
}

// placingLimit is how many files are delivered at once.
func placingLimit() int { return max(min(descriptors.PassedFiles()/4, maxPlacingSmall), maxPlacing) }

// fetch delivers each wanted file as soon as the node has sealed it, and the empty ones last.
func (p *Pull) fetch(ctx context.Context, remote *local.Pull, want []int) error {
	p.empty.close()
	if err := p.fetchAllBut(ctx, remote, want); err != nil {
		return err
	}
	return p.placeEmpty(ctx)
}

// fetchAllBut delivers the wanted files that have content, and collects the empty ones.
func (p *Pull) fetchAllBut(ctx context.Context, remote *local.Pull, want []int) error {
	placing, ctx := errgroup.WithContext(ctx)
	placing.SetLimit(placingLimit())
	large := semaphore.NewWeighted(maxPlacing)
	defer context.AfterFunc(ctx, remote.Close)()
	bundles := make(chan struct{}, maxBundles)
	remote.Bundled = func(b local.Bundle) {
		bundles <- struct{}{}
		placing.Go(func() error {
			defer func() { <-bundles }()
			defer b.Release()
			return p.placeBundle(ctx, b, remote.Listing.Private)
		})
	}
	fetchErr := remote.Fetch(want, p.observer.Progress, func(s local.Sealed, file *os.File) {
		placing.Go(func() error {
			defer remote.Done(s)
			if s.Entry.Key.Size == 0 {
				p.empty.add(s, file)
				return nil
			}
			defer func() { _ = file.Close() }()
			if s.Entry.Key.Size >= minStamped {
				if err := large.Acquire(ctx, 1); err != nil {
					return err
				}
				defer large.Release(1)
			}
			return p.place(ctx, s, file, remote.Listing.Private)
		})
	})
	// A failed delivery closes the connection, so it is the cause of any other error.
	if err := placing.Wait(); err != nil {
		return err
	}
	return fetchErr
}

// checkSealed refuses a file that is not the one asked for.
func (p *Pull) checkSealed(s local.Sealed) error {
	if key, planned := p.planned()[s.Entry.Path]; !planned || key != s.Entry.Key {
		return errcode.New(errcode.Corrupt, "the node sent %q, which was not asked for", s.Entry.Path)
	}
	return p.request.checkDigest(s)
}

func (p *Pull) place(ctx context.Context, s local.Sealed, file *os.File, private bool) error {
	if err := p.checkSealed(s); err != nil {
		return err
	}
	if err := p.checkUnboundName(ctx, s, file); err != nil {
		return err
	}
	src := p.source(s.Entry, private)
	src.File = file
	src.Version = s.Version
	src.Handoff = s.Handoff
	src.Taken = s.Taken
	src.Root = s.Root
	src.ID = s.ID
	if f, ok := p.destination.(*folder); ok && f.markers != nil && !s.Entry.IsMarker() {
		src.change = func(existing fs.FileInfo, isRight func() bool, do func() error) error {
			f.noteRivals(existing)
			return f.change(ctx, []string{s.Entry.Path}, func(int) bool { return isRight() }, do)
		}
	}
	src.Waiting = func() {
		p.waitNote.Do(func() { p.observer.Note("Another pull is copying some of the files to this folder; waiting for it.") })
	}
	return p.deliver(s, func() (Method, error) {
		method, err := Place(ctx, src, p.destination.contentDir(), p.destination.contentPath(s.Entry))
		if src.Handoff != "" {
			_ = os.Remove(src.Handoff) // If it is still there, other pulls into this folder are waiting for it.
		}
		if err != nil && local.IsWeights(s.Entry) {
			p.copyFailed.Store(true)
			p.unplaced.Store(s.Entry.Path, nil)
		}
		if errors.Is(err, ErrChanged) {
			err = errcode.New(errcode.Changed, "the node's copy of %s was changed from outside", s.Entry.Path)
		}
		if method == Copy && src.Linkable {
			p.noteCopying(cmp.Or(s.NoHandoff,
				"sharing needs this folder and the node's on one filesystem, under one mount; `kettle path` makes no copy"))
		}
		return method, err
	})
}

// deliver gives a file its place in the destination, calling put for its bytes.
func (p *Pull) deliver(s local.Sealed, put func() (Method, error)) error {
	method, err := p.destination.place(s.Entry, put)
	if err == nil {
		p.record(&s, File{s.Entry.Path, filepath.Join(p.destination.dir(), s.Entry.Path), s.Entry.Key.Size, s.ID, method})
		// A pull may be killed, so large files are recorded as they come, unless that would mean many long writes.
		if f, ok := p.destination.(*folder); ok && s.Entry.Key.Size >= minStamped && len(p.plan.Files) <= maxRecordedSingly {
			p.mu.Lock()
			defer p.mu.Unlock()
			f.remember(p.placed)
		}
	}
	return err
}

func (p *Pull) record(s *local.Sealed, placed File) {
	p.mu.Lock()
	p.placed[s.Entry.Path] = s
	p.mu.Unlock()
	p.custody.done(s.Entry.Path)
	p.observer.Placed(placed)
}

func (p *Pull) noteCopying(reason string) {
	p.copyNote.Do(func() { p.observer.Note("Copying the files, which takes their space twice: " + reason + ".") })
}

func (p *Pull) finish(ctx context.Context) (Result, error) {
	id, oneFile, err := p.identify()
	if err != nil {
		return Result{}, err
	}
	result := Result{Path: p.held.Folder, Commit: p.plan.Commit, ID: id, Remembered: p.plan.Remembered, Doubt: p.plan.Doubt}
	result.Verified = p.request.hasDigest(p.plan.Files)
	if p.request.Hold != nil {
		return result, nil
	}
	result.Path = p.destination.dir()
	if oneFile || slices.Equal(p.request.Filter.Paths, []string{p.plan.Files[0].Path}) {
		result.Path = filepath.Join(result.Path, p.plan.Files[0].Path)
	}
	checked, err := p.confirm(ctx)
	if err == nil {
		p.sweep()
		err = p.destination.finish(ctx)
	}
	if f, ok := p.destination.(*folder); ok && err == nil && p.needsMarking(f) {
		err = p.mark(ctx, f, checked)
	} else if err == nil && p.request.Prune { // On a disk that merges names, a leftover may have been one of ours.
		err = checked.look(ctx)
	}
	return result, err
}

// identify returns the identifier of what was delivered, and whether the target
// was a file rather than a release.
func (p *Pull) identify() (id manifest.Hash, oneFile bool, err error) {
	target := p.request.Target
	release := make([]manifest.ReleaseEntry, 0, len(p.plan.Files))
	markers := map[string]*local.Sealed{}
	for i, s := range p.empty.sealed {
		markers[s.Entry.Path] = &p.empty.sealed[i]
	}
	for _, e := range p.plan.Files {
		s := cmp.Or(p.placed[e.Path], markers[e.Path])
		if s == nil {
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

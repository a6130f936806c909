package hfproxy

import (
	"context"
	"crypto/sha256"
	"crypto/subtle"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
)

// Release is a commit that a job holds.
type Release struct {
	Listing source.Listing
	// Revisions are the names by which the job finds it, besides its commit.
	Revisions []string
	// Folder has Files, which may be only some of the listing's.
	Folder string
	Files  []source.Entry
	// Layers are the hashes of their pieces.
	Layers map[source.Key][]manifest.Hash
	// Token is the one that the hub accepted, if the listing is private.
	Token string
}

// Job is the endpoint of one job. Invariant: a name that the job holds means the held commit, whatever the hub or a
// later tag says. The listing and the folder answer for it, so neither the hub nor the daemon is waited for. Every
// other request is relayed, uploads included.
type Job struct {
	releases []Release
	// own relays to where the releases came from, and other to where the job's user has sent everything else. Neither
	// has a node.
	own, other *Mirror
	// daemon is own if that leads to a daemon, which checks for the fleet's namespaces itself. Requests to anywhere else
	// must pass check.
	daemon *Mirror
	check  func(ctx context.Context, query string) error
	// Outer is set if the user's endpoint is that of a job around this one.
	Outer *Outer
}

// Outer is a job that answers for every name that an inner one does not hold.
type Outer struct {
	// Serves reports whether it still has its endpoint.
	Serves func() bool
	// Commit returns what it holds under a name, if anything.
	Commit func(source.Target) string
}

// NewJob returns the endpoint of a job that holds some releases of a hub. If daemon is set, it connects to an endpoint
// that stands for that hub. The user's own endpoint may be empty. Check fails with Invalid for a path and query that
// are about one of the fleet's namespaces.
func NewJob(releases []Release, hub string, daemon func(context.Context) (net.Conn, error), users string,
	check func(ctx context.Context, query string) error,
) (*Job, error) {
	own, err := newRelay(hub)
	if err != nil {
		return nil, err
	}
	j := &Job{releases: releases, own: own, other: own, check: check}
	if users != "" && strings.TrimRight(users, "/") != own.hub.String() {
		j.other, err = newRelay(users)
	}
	if err != nil {
		return nil, err
	}
	if daemon == nil {
		own.ledger = openLedger(usersLedger())
		own.resumes = newResumes(own.ledger.admit)
		return j, nil
	}
	j.daemon, own.resumes = own, newResumes((&daemonsLedger{daemon: own}).admit)
	own.hub = &url.URL{Scheme: "http", Host: "localhost"}
	own.transport.Proxy = nil
	own.transport.DialContext = func(ctx context.Context, _, _ string) (net.Conn, error) { return daemon(ctx) }
	return j, nil
}

// Close saves what the job has sent, on a machine with no daemon.
func (j *Job) Close() {
	if j.own.ledger != nil {
		j.own.ledger.close()
	}
}

// usersLedger returns where a user's jobs record what they have sent, on a machine with no daemon. A job that is run again
// may resume a download, and hold another commit by then.
func usersLedger() string {
	cache, err := os.UserCacheDir()
	if err != nil {
		cache = os.DevNull // The ledger then lasts as long as the job.
	}
	return filepath.Join(cache, "kettle-resumes")
}

func newRelay(address string) (*Mirror, error) {
	hub, err := url.Parse(strings.TrimRight(address, "/"))
	if err != nil || hub.Host == "" {
		return nil, errcode.New(errcode.Invalid, "the hub %q (from --hub or HF_ENDPOINT) is not a URL", address)
	}
	unchecked := func(context.Context, string) error { return nil } // Job.route checks.
	return &Mirror{hub: hub, transport: newTransport(), check: unchecked, timing: usualTiming}, nil
}

// ServeHTTP implements http.Handler.
func (j *Job) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	r.Header.Del("Referer") // It names this address, which a daemon would take for that of a web page.
	x := &exchange{Mirror: j.other, w: w, r: r}
	if err := j.route(x, parsePlace(segments(r.URL))); err != nil {
		x.fail(err)
	}
}

func (j *Job) route(x *exchange, p place) error {
	pinnable := p.asksListing(x.r.Method) || p.asksFile(http.MethodHead) && reads(x.r.Method)
	history := p.api && p.verb == "commits" && len(p.rest) > 0 && reads(x.r.Method)
	refs := p.asksRefs() && x.r.Method == http.MethodGet
	var pinned *Release
	var ofRepo []Release
	for i, held := range j.releases {
		if !source.SameRepo(held.Listing.Repo, p.repo) {
			continue
		}
		ofRepo = append(ofRepo, held)
		if pinnable || history || refs || held.Listing.Published != nil {
			x.Mirror = j.own
		}
		if history && held.isCalled(p) {
			pinned = &j.releases[i]
		}
		if pinnable && held.isCalled(p) {
			pinned = &j.releases[i]
			if answered, err := x.serveHeld(p, held); answered {
				return err
			}
		}
	}
	outers := j.Outer != nil && pinned == nil && j.Outer.Serves()
	if outers {
		x.Mirror = j.other
	} else if j.Outer != nil {
		if x.Mirror = j.own; pinned == nil && (pinnable || history) {
			pinned = j.Outer.release(p)
		}
	}
	if refs && ofRepo != nil {
		return x.serveHeldRefs(p, ofRepo)
	}
	if j.daemon != nil && x.Mirror != j.daemon && !outers && mayChange(x.r) && j.usersEndpointIsDaemon(x.r.Context()) {
		x.Mirror = j.daemon
	}
	if x.Mirror != j.daemon && !outers {
		if err := j.check(x.r.Context(), x.r.URL.RequestURI()); errcode.Is(err, errcode.Invalid) && j.daemon != nil {
			x.Mirror = j.daemon
		} else if err != nil {
			return err
		}
	}
	var hooks []func(*http.Response) error
	if pinned != nil {
		if t := x.byName(p, *pinned); t != nil && x.r.Method == http.MethodGet {
			hooks = append(hooks, func(resp *http.Response) error {
				if resp.StatusCode >= http.StatusBadRequest && resp.StatusCode != http.StatusRequestedRangeNotSatisfiable {
					return nil
				}
				return t.admit()
			})
		}
		if p.api && (p.verb == "tree" || p.verb == "paths-info") {
			x.noteListed(p, pinned.Listing, tree(pinned.Listing, false))
		}
		hooks = append(hooks, pinned.hideCommit)
		x.r = x.r.Clone(x.r.Context())
		x.r.URL.RawPath = pinned.pathOf(p)
		x.r.URL.Path, _ = url.PathUnescape(x.r.URL.RawPath) // It has just been escaped.
	}
	if !reads(x.r.Method) {
		hooks = append(hooks, func(resp *http.Response) error { return x.renameHub(p, resp) })
	}
	return x.relay(p, hooks...)
}

// release returns the commit that a request means, with no files, or nil. It may be private.
func (o Outer) release(p place) *Release {
	revision, _ := p.revision()
	if commit := o.Commit(source.Target{Repo: p.repo, Revision: revision}); commit != "" {
		return &Release{Listing: source.Listing{Repo: p.repo, Commit: commit, Private: true}}
	}
	return nil
}

// hideCommit keeps a private release's commit out of a refusal. The hub may repeat what it was asked for, and any user
// of the machine may have asked.
func (held Release) hideCommit(resp *http.Response) error {
	if !held.Listing.Private || resp.StatusCode < http.StatusBadRequest {
		return nil
	}
	message := strings.ReplaceAll(resp.Header.Get("X-Error-Message"), held.Listing.Commit, "HELD")
	resp.Header.Set("X-Error-Message", message)
	resp.Header.Del("Content-Length")
	body := resp.Body
	resp.Body = http.NoBody
	return body.Close()
}

func (held Release) isCalled(p place) bool {
	revision, _ := p.revision()
	return source.MeansCommit(revision, held.Listing.Commit, held.Revisions)
}

// pathOf returns the path of a request, with the held commit for its revision.
func (held Release) pathOf(p place) string {
	repo, verb := strings.Split(p.repo, "/"), p.verb
	if p.api {
		repo = apiPath(p.repo)
	}
	if verb == "" {
		verb = "revision"
	}
	_, path := p.revision()
	return escape(repo, []string{verb, held.Listing.Commit}, path)
}

// opensTo reports whether a caller may have the release. Every user of the machine can reach the job's port, so a
// private one answers only to the token that got it.
func (held Release) opensTo(token string) bool {
	return !held.Listing.Private || subtle.ConstantTimeCompare([]byte(token), []byte(held.Token)) == 1
}

// byName returns the transfer for a request that asks for a release's file by some other name than its commit, or nil.
func (x *exchange) byName(p place, held Release) *transfer {
	revision, rest := p.revision()
	path := strings.Join(rest, "/")
	i := slices.IndexFunc(held.Listing.Files, func(e source.Entry) bool { return e.Path == path })
	if p.api || p.verb != "resolve" || revision == held.Listing.Commit || i < 0 {
		return nil
	}
	return x.newTransfer(source.Target{Repo: held.Listing.Repo, Revision: revision}, held.Listing, held.Listing.Files[i])
}

// serveHeld answers a request from a release, if it can.
func (x *exchange) serveHeld(p place, held Release) (answered bool, err error) {
	if !held.opensTo(x.token()) {
		return false, nil
	}
	if p.api && len(held.Listing.Unfit) > 0 && x.needsUnfit(p, held.Listing) {
		return false, nil
	} else if p.api {
		x.held = true
		return true, x.serveListing(p, held.Listing)
	}
	if t := x.byName(p, held); t != nil {
		if x.r.Method == http.MethodHead {
			return true, t.pin()
		} else if err := t.admitAhead(); err != nil {
			return true, err
		}
	}
	_, rest := p.revision()
	path := strings.Join(rest, "/")
	named := func(e source.Entry) bool { return e.Path == path }
	i := slices.IndexFunc(held.Listing.Files, named)
	switch {
	case i < 0 && held.Listing.Refuse(source.Filter{Paths: []string{path}}) != nil:
		return false, nil
	case i < 0:
		return true, x.absent(held.Listing.Commit, path)
	case x.r.Method == http.MethodHead:
		return true, x.newTransfer(source.Target{}, held.Listing, held.Listing.Files[i]).run()
	case p.verb == "raw" || !slices.ContainsFunc(held.Files, named):
		return false, nil
	}
	return x.newTransfer(source.Target{}, held.Listing, held.Listing.Files[i]).sendHeld(held)
}

// needsUnfit reports whether the answer to a call would have to describe a path that the listing only names. Without that,
// a part would pass for the whole.
func (x *exchange) needsUnfit(p place, listing source.Listing) bool {
	var asked source.Filter
	switch _, folder := p.revision(); p.verb {
	case "tree":
		asked.Folder = strings.Join(folder, "/")
	case "paths-info":
		paths, _ := x.readPaths() // servePaths gives the error.
		asked.Paths = paths.Paths
	default:
		if blobs, _ := strconv.ParseBool(x.r.URL.Query().Get("blobs")); !blobs {
			return false
		}
	}
	return listing.Refuse(asked) != nil
}

// sendHeld sends a file from a release's folder. The job may have saved over that, so each piece is checked first. If
// one is bad and nothing has been sent, the request is left to the daemon or the hub.
func (t *transfer) sendHeld(held Release) (answered bool, err error) {
	if t.span.start >= t.span.size || t.checkCondition() != nil {
		return true, t.run() // There is nothing to read.
	}
	excerpt := storage.Excerpt{Layout: t.entry.Key.Layout(), Layer: held.Layers[t.entry.Key]}
	file, err := os.Open(filepath.Join(held.Folder, t.entry.Path))
	if err != nil {
		return false, nil //nolint:nilerr // It counts as a bad piece.
	}
	defer func() { _ = file.Close() }()
	if excerpt.Data = file; len(excerpt.Layer) != excerpt.Layout.Pieces() {
		return false, nil
	}
	if known, ok := t.heldDigests.Load(t.entry.Key); ok {
		t.digest = known.(manifest.Hash)
	} else if t.owesDigest() {
		sum := sha256.New()
		if _, err := excerpt.Copy(sum, 0, t.span.size); err != nil {
			return false, err
		}
		sum.Sum(t.digest[:0])
		t.heldDigests.Store(t.entry.Key, t.digest)
	}
	_, err = copyAhead(t, t.span.start, t.span.end, excerpt.Copy)
	return t.begun, err
}

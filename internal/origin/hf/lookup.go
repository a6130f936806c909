package hf

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxAnswerSize bounds one answer of the hub's API.
const maxAnswerSize = 32 << 20

const (
	// A branch is looked at again if listing its commit took longer than repinAfter, because callers who have joined
	// the lookup meanwhile must not get a commit that was replaced before they asked.
	repinAfter = 5 * time.Second
	// maxListings keeps a branch that moves faster than it can be listed from holding a lookup up for good.
	maxListings = 3
)

// Lookup implements origin.Origin. It looks a repository up until the result is recent, and reuses the files of known
// if the revision still names that commit.
func (c *Client) Lookup(ctx context.Context, target source.Target, token string, known *source.Listing,
) (source.Listing, error) {
	name := cmp.Or(target.Revision, source.DefaultRevision)
	for listings := 1; ; listings++ {
		began := time.Now()
		listing, err := c.lookupRepo(ctx, target.Repo, name, token, known)
		if err != nil && listings > 1 && errcode.From(err).Passing() {
			// It is still newer than anything that memory has. Its date tells those who asked later that it is too old.
			known.CheckedEarly = true
			return *known, nil
		}
		if listings > 1 || time.Since(began) >= repinAfter {
			listing.Asked = began
		}
		if err != nil || target.NamesCommit() || time.Since(began) < repinAfter || listings == maxListings ||
			(listings > 1 && known.Commit == listing.Commit) {
			return listing, err
		}
		known = &listing
	}
}

// revision is the hub's description of a repository at one commit.
type revision struct {
	ID       any    `json:"_id"`
	Commit   string `json:"sha"`
	Private  *bool  `json:"private"`
	Gated    any    `json:"gated"` // false, or how access is approved
	Disabled bool   `json:"disabled"`
	Siblings []struct {
		Path string `json:"rfilename"`
	} `json:"siblings"`

	taken time.Time
	info  []byte
}

func (c *Client) lookupRepo(ctx context.Context, repo, name, token string, known *source.Listing) (source.Listing, error) {
	r := httpclient.Request{Token: token, Subject: repo + "@" + name, Missing: errcode.RepoNotFound}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	tree := sync.OnceValues(func() ([]source.Entry, error) { return c.tree(ctx, r, repo, name) })
	if isObjectName(name) && (known == nil || known.Commit != name) {
		// If the revision is a commit, its tree is requested at once. For a branch that must wait until the commit is
		// known, because the tree does not name its commit and the branch may move in between.
		var early sync.WaitGroup
		early.Go(func() { _, _ = tree() })
		defer func() { cancel(); early.Wait() }()
	}
	rev, err := c.pin(ctx, r, repo, name)
	if err != nil {
		return source.Listing{}, err
	}

	listing := source.Listing{Repo: repo, Commit: rev.Commit, Taken: rev.taken, Info: rev.info}
	if rev.ID != nil {
		listing.Realm = source.RealmOf(fmt.Sprint(rev.ID))
	}
	var listed []source.Entry
	switch {
	case len(rev.Siblings) > maxFiles:
		err = r.Fail(errcode.Invalid, "it has %d files, and Kettle lists no repository of over %d; "+
			"a hub client can still get its files one by one through the endpoint", len(rev.Siblings), maxFiles)
	case rev.listedBy(known, repo):
		listed, listing.Unfit = slices.Clone(known.Files), known.Unfit
	case name == rev.Commit:
		listed, err = tree()
	default:
		listed, err = c.tree(ctx, r, repo, rev.Commit)
	}
	if errors.Is(err, errDeniedFolder) && len(rev.Siblings) > 0 {
		err = nil // The siblings show below whether a file is missing.
	}
	files, unfit := source.Fit(listed)
	switch listing.Files, listing.Unfit = files, append(unfit, listing.Unfit...); {
	case err != nil:
		return source.Listing{}, err
	case len(listed) == 0:
		return source.Listing{}, r.Fail(errcode.FileNotFound, "the revision has no files; check that the upload has finished")
	case len(files) == 0:
		return source.Listing{}, hostile(r, "%.200q: %s", unfit[0].Path, unfit[0].Rule)
	case !rev.within(listing):
		return source.Listing{}, r.Garbled("a listing that lacks some of the commit's files")
	}
	if err := c.judgeAccess(ctx, &listing, rev, token); err != nil {
		return source.Listing{}, err
	}
	return listing, nil
}

// pin asks which commit a revision names.
func (c *Client) pin(ctx context.Context, r httpclient.Request, repo, name string) (rev revision, err error) {
	if r.URL, err = c.apiURL(repo, "revision", name); err != nil {
		return rev, err
	}
	var text json.RawMessage
	began := time.Now()
	header, err := c.getJSON(ctx, r, &text)
	if err != nil {
		return rev, err
	}
	if json.Unmarshal(text, &rev) != nil {
		return rev, r.Garbled("something other than a listing")
	}
	rev.info = infoIn(text)
	rev.taken = httpclient.OriginTime(header, began)
	if !isObjectName(rev.Commit) {
		return rev, r.Garbled("an answer that names no commit")
	}
	if isObjectName(name) && rev.Commit != name {
		return rev, r.Garbled("commit %s instead", rev.Commit)
	}
	return rev, nil
}

// infoIn returns the hub's description of a commit as source.Listing.Info has it.
func infoIn(text []byte) []byte {
	var fields map[string]json.RawMessage
	if json.Unmarshal(text, &fields) != nil {
		return nil
	}
	delete(fields, "siblings")
	info, err := json.Marshal(fields)
	if err != nil || len(info) > source.MaxInfo {
		return nil
	}
	return info
}

// listedBy reports whether known, which may be nil, lists this very commit.
func (rev revision) listedBy(known *source.Listing, repo string) bool {
	return known != nil && known.Repo == repo && known.Commit == rev.Commit &&
		len(known.Files) > 0 && rev.within(*known)
}

// within reports whether a listing has every path that the revision mentions. A
// listing that lost a page would otherwise pass for a whole, smaller release.
func (rev revision) within(l source.Listing) bool {
	listed := make(map[string]bool, len(l.Files))
	for _, file := range l.Files {
		listed[file.Path] = true
	}
	for _, unfit := range l.Unfit {
		listed[unfit.Path] = true
	}
	for _, sibling := range rev.Siblings {
		if !listed[sibling.Path] && !listed[source.NewUnfit(sibling.Path, "").Path] {
			return false
		}
	}
	return true
}

// getJSON decodes one answer of the hub's API into value.
func (c *Client) getJSON(ctx context.Context, r httpclient.Request, value any) (http.Header, error) {
	header, text, err := c.getAll(ctx, r)
	switch {
	case err != nil:
		return nil, err
	case len(text) > maxAnswerSize:
		return nil, hostile(r, "an answer is over %d MiB", maxAnswerSize>>20)
	case json.Unmarshal(text, value) != nil:
		return nil, r.Garbled("something other than a listing")
	}
	return header, nil
}

// getAll reads a 200's body, stopping just past maxAnswerSize.
func (c *Client) getAll(ctx context.Context, r httpclient.Request) (http.Header, []byte, error) {
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return nil, nil, err
	}
	if resp.StatusCode != http.StatusOK {
		httpclient.Discard(resp)
		return nil, nil, r.Refused(resp)
	}
	body := httpclient.Steady(r.Body(resp, httpclient.UnknownLength))
	defer body.Close()
	text, err := io.ReadAll(io.LimitReader(httpclient.ReportProgress(ctx, body), maxAnswerSize+1))
	return resp.Header, text, err
}

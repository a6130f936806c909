package hf

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// LookupFile asks the hub's resolver about one file, and returns a partial listing. It makes no call of the hub's API,
// which has a quota of its own. Success proves that token gives access to this file.
//
// If the commit has no such file, the listing names the commit and has no files.
func (c *Client) LookupFile(ctx context.Context, target source.Target, path, token string) (source.Listing, error) {
	listing, err := c.describeFile(ctx, target, path, token)
	if err != nil || token == "" || len(listing.Files) == 0 {
		return listing, err
	}
	// The resolver does not say whether a file is public. To guess that it is not would cost the site another copy.
	target.Revision = listing.Commit
	var open source.Listing
	if httpclient.Probe(ctx, func() error {
		if open, err = c.describeFile(ctx, target, path, ""); errors.Is(err, errUndescribed) {
			return nil
		}
		return err
	}) == httpclient.Unknown {
		return source.Listing{}, err
	}
	listing.Private = len(open.Files) == 0
	return listing, nil
}

// errUndescribed is the cause of a failure in which the resolver has answered, as it may a caller whom it sends to log in.
var errUndescribed = errors.New("the resolver does not describe the file")

func undescribed(r httpclient.Request, answer string) error {
	why := r.Garbled("%s", answer)
	why.Cause = errUndescribed
	return why
}

func (c *Client) describeFile(ctx context.Context, target source.Target, path, token string) (source.Listing, error) {
	address, err := c.resolveURL(target.Repo, target.Revision, path)
	if err != nil {
		return source.Listing{}, err
	}
	// The facts are spread over the hub's own hops. What a CDN says is no guide.
	var said fileHeaders
	r := httpclient.Request{
		Method: http.MethodHead, URL: address, Token: token, Subject: target.Repo + "/" + path,
		StopAt: func(redirect *http.Response, to *url.URL) bool {
			said.add(redirect)
			return !c.http.OnHub(to) || said.size != ""
		},
	}
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return source.Listing{}, err
	}
	httpclient.Discard(resp)
	said.add(resp)

	absent := resp.StatusCode == http.StatusNotFound && resp.Header.Get("X-Error-Code") == "EntryNotFound"
	switch {
	case resp.StatusCode == http.StatusNotFound && resp.Header.Get("X-Error-Code") == "":
		return source.Listing{}, undescribed(r, "a 404 that does not say what is missing")
	case !absent && resp.StatusCode != http.StatusOK && !httpclient.IsRedirect(resp):
		return source.Listing{}, r.Refused(resp)
	case !isObjectName(said.commit) || target.NamesCommit() && said.commit != target.Revision:
		return source.Listing{}, undescribed(r, "an answer that names no commit, or another")
	}
	listing := source.Listing{
		Repo: target.Repo, Commit: said.commit, Taken: httpclient.OriginTime(resp.Header, time.Now()), Partial: true,
	}
	if absent {
		return listing, nil
	}
	file, err := said.entry(path)
	listing.Files = []source.Entry{file}
	if err != nil || source.CheckPaths(listing.Files) != nil {
		return source.Listing{}, undescribed(r, "no usable digest and size for the file")
	}
	return listing, nil
}

// fileHeaders is what the resolver's responses have said of a file.
type fileHeaders struct {
	commit, digest, xetHash, size string
	// linked is set if the hub has stated the size of content that is kept outside git.
	linked bool
}

// add takes what a response says and earlier ones have not.
func (f *fileHeaders) add(resp *http.Response) {
	unquote := func(name string) string { return strings.Trim(strings.TrimPrefix(resp.Header.Get(name), "W/"), `"`) }
	f.commit = cmp.Or(f.commit, resp.Header.Get("X-Repo-Commit"))
	f.digest = cmp.Or(f.digest, unquote("X-Linked-Etag"))
	f.xetHash = cmp.Or(f.xetHash, resp.Header.Get("X-Xet-Hash"))
	f.size = cmp.Or(f.size, resp.Header.Get("X-Linked-Size"))
	f.linked = f.linked || resp.Header.Get("X-Linked-Size") != ""
	if resp.StatusCode != http.StatusOK {
		return
	}
	f.size = cmp.Or(f.size, resp.Header.Get("Content-Length"))
	// A plain ETag is git's name for the file if it is as long as the commit's. Otherwise it may be a Xet hash.
	if tag := unquote("ETag"); isObjectName(tag) && len(tag) == len(f.commit) {
		f.digest = cmp.Or(f.digest, tag)
	}
}

func (f *fileHeaders) entry(path string) (source.Entry, error) {
	size, err := strconv.ParseInt(f.size, 10, 64)
	if err != nil {
		return source.Entry{}, err
	}
	listed := treeEntry{Type: "file", Path: path, Size: &size, OID: f.digest}
	if f.xetHash != "" && (f.digest == f.xetHash || len(f.digest) != sha256Digits) {
		listed.XetHash = f.xetHash
	} else if len(f.digest) == sha256Digits && (f.linked || len(f.commit) != sha256Digits) {
		listed.LFS = &lfsEntry{OID: f.digest}
	}
	return listed.entry()
}

// Package httpfile is the origin of single files on any HTTP server.
package httpfile

import (
	"context"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// ErrUnversioned says that a server gives no size or no strong ETag for a URL.
// Ranges of it could come from different versions, so it takes one Download.
var ErrUnversioned error = errcode.New(errcode.Invalid,
	"the server gives no size or no strong ETag, so the file can only be downloaded whole")

// Client looks up and reads files by their URLs. It is safe for concurrent use.
type Client struct{ http *httpclient.Client }

// New returns a client.
func New(client *httpclient.Client) *Client { return &Client{http: client} }

// newRequest returns a GET of a URL that the user gave. If the token is a presigned URL of it, that is what is asked.
func newRequest(address, token string, confined bool) (httpclient.Request, error) {
	r := httpclient.Request{Token: token, Bare: true, Confined: confined, Missing: errcode.FileNotFound}
	if source.IsPresigned(address, token) {
		address = token
		r.Token = ""
		r.Presigned = true
	}
	u, err := httpclient.ParseURL(address)
	if err != nil {
		return r, err
	}
	r.URL = u
	r.Subject = httpclient.Redact(u)
	return r, nil
}

// Lookup implements origin.Origin. A presigned URL is always private. A URL on the hub is probed without the token
// first, and is private exactly if that fails.
//
// For a URL whose content cannot be named, it returns ErrUnversioned along with a listing whose one entry has only a
// path.
func (c *Client) Lookup(ctx context.Context, target source.Target, token string, _ *source.Listing,
) (source.Listing, error) {
	address := target.URL
	r, err := newRequest(address, token, target.Confined)
	if err != nil {
		return source.Listing{}, err
	}
	r.Token = ""
	r.Bare = r.Presigned || !c.http.OnHub(r.URL)
	file, err := c.probe(ctx, r, address)
	if withheld(err) && token != "" && !r.Bare {
		r.Token = token
		file, err = c.probe(ctx, r, address)
	}
	if err != nil {
		return source.Listing{}, err
	}
	listing := source.Listing{URL: address, Taken: time.Now(), Files: []source.Entry{file}}
	listing.Private = r.Presigned || r.Token != ""
	if !file.Key.Valid() {
		return listing, ErrUnversioned
	}
	return listing, nil
}

// probe asks for a file's first byte, which unlike HEAD shows whether ranges
// work and is allowed by links signed for GET. The entry of an unversioned file
// has only a path.
func (c *Client) probe(ctx context.Context, r httpclient.Request, address string) (source.Entry, error) {
	r.Range = httpclient.FirstByte
	resp := c.glance(ctx, r)
	if resp == nil {
		var err error
		if resp, err = c.http.Send(ctx, r); err != nil {
			return source.Entry{}, err
		}
		httpclient.Discard(resp)
	}

	file := source.Entry{Path: fileName(r.URL)}
	size, err := probedSize(r, resp)
	if err != nil {
		return source.Entry{}, err
	}
	if err := httpclient.CheckContent(r, resp, file.Path); err != nil {
		return source.Entry{}, err
	}
	if size > source.MaxSize {
		return source.Entry{}, r.Fail(errcode.Invalid, "the file is over %d TiB; split it", source.MaxSize>>40)
	}
	etag, digest := httpclient.StrongETag(resp.Header), source.StatedDigest(address)
	if size == httpclient.UnknownLength || (etag == "" && digest.IsZero()) {
		return file, nil
	}
	file.Unranged = resp.StatusCode == http.StatusOK && size > 0
	if !digest.IsZero() { // The file is then checked, and repaired, as a hub's is.
		file.Key = source.Key{Kind: source.SHA256, Digest: digest, Size: size}
		return file, nil
	}
	file.ETag = etag
	file.Key, err = source.URLKey(address, etag, size)
	if sum, parts := httpclient.Checksum(resp, false); parts == 0 {
		file.Key = file.Key.With(sum)
	}
	return file, err
}

// glance tries a probe as a HEAD, and returns the response if it will do. A server
// that ignores Range answers a GET with the whole file, and megabytes of that are
// on their way before it can be stopped: more than a small file's slack. So a small
// file is taken to be unranged unless its server says otherwise.
func (c *Client) glance(ctx context.Context, r httpclient.Request) *http.Response {
	const small = 64 << 20
	if r.Presigned {
		return nil // It is signed for GET alone, and every object store honours Range.
	}
	r.Method = http.MethodHead
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return nil
	}
	httpclient.Discard(resp)
	unranged := resp.StatusCode == http.StatusOK && resp.Header.Get("Accept-Ranges") != "bytes" &&
		resp.ContentLength > 0 && resp.ContentLength <= small
	if unranged || resp.StatusCode == http.StatusPartialContent || resp.StatusCode == http.StatusTooManyRequests {
		return resp
	}
	return nil
}

// probedSize returns the size of the file that answered a probe, or unknownLength.
func probedSize(r httpclient.Request, resp *http.Response) (int64, error) {
	switch resp.StatusCode {
	case http.StatusOK:
		return resp.ContentLength, nil
	case http.StatusRequestedRangeNotSatisfiable:
		// Only an empty file has no first byte, but a server may also be refusing
		// ranges altogether.
		if resp.Header.Get("Content-Range") == "bytes */0" {
			return 0, nil
		}
		return httpclient.UnknownLength, nil
	case http.StatusPartialContent:
		if got, ok := httpclient.ParseContentRange(resp.Header.Get("Content-Range")); ok {
			return got.Size, nil
		}
		return httpclient.UnknownLength, nil
	}
	return 0, r.Refused(resp)
}

// Owner implements origin.Origin.
func (c *Client) Owner(target source.Target, _ string) string { return target.URL }

// Open implements origin.Origin.
func (c *Client) Open(ctx context.Context, loc source.Location, token string, offset, length int64,
) (io.ReadCloser, error) {
	r, err := newRequest(loc.URL, token, loc.Confined)
	if err != nil {
		return nil, err
	}
	r = r.ForRange(offset, length)
	r.IfMatch = loc.ETag // Bytes of a newer version would be thrown away, and count against that version's bound.
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return nil, err
	}
	return r.ReadRange(resp, loc.Entry, offset, length)
}

// Download reads a whole file with one unranged GET. A cut body is an error,
// unless the server marks the end only by closing the connection.
func (c *Client) Download(ctx context.Context, target source.Target, token string) (io.ReadCloser, error) {
	r, err := newRequest(target.URL, token, target.Confined)
	if err != nil {
		return nil, err
	}
	resp, err := c.http.Send(ctx, r)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		httpclient.Discard(resp)
		return nil, r.Refused(resp)
	}
	if err := httpclient.CheckContent(r, resp, fileName(r.URL)); err != nil {
		httpclient.Discard(resp)
		return nil, err
	}
	return r.Body(resp, httpclient.UnknownLength), nil
}

// fallbackName is the name of a file whose URL offers no usable one.
const fallbackName = "download"

// fileName returns the last segment of a URL's path as a safe file name.
func fileName(u *url.URL) string {
	name := strings.Map(func(r rune) rune {
		if r < ' ' || r == 0x7f || r == '\\' {
			return '_'
		}
		return r
	}, u.Path[strings.LastIndexByte(u.Path, '/')+1:])
	if manifest.CheckPath(name) != nil {
		return fallbackName
	}
	return name
}

// withheld reports whether err says that the caller may not see something. Hubs
// deny that private things exist.
func withheld(err error) bool {
	return errcode.Is(err, errcode.Denied) || errcode.Is(err, errcode.RepoNotFound) ||
		errcode.Is(err, errcode.FileNotFound)
}

package origin

import (
	"context"
	"io"
	"net/http"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// ErrUnversioned says that a server gives no size or no strong ETag for a URL.
// Ranges of it could come from different versions, so it takes one Download.
var ErrUnversioned error = errcode.New(errcode.Invalid,
	"the server gives no size or no strong ETag, so the file can only be downloaded whole")

// bareRequest returns a GET of a URL that the user gave.
func bareRequest(address, token string, confined bool) (request, error) {
	u, err := parseURL(address)
	if err != nil {
		return request{}, err
	}
	return request{url: u, token: token, subject: redact(u), bare: true, confined: confined, missing: errcode.FileNotFound}, nil
}

// lookupURL probes without the token first: a URL on the hub is private exactly
// if that fails.
func (c *Client) lookupURL(ctx context.Context, target source.Target, token string) (source.Listing, error) {
	address := target.URL
	r, err := bareRequest(address, "", target.Confined)
	if err != nil {
		return source.Listing{}, err
	}
	r.bare = !c.onHub(r.url)
	file, err := c.probe(ctx, r, address)
	if withheld(err) && token != "" && !r.bare {
		r.token = token
		file, err = c.probe(ctx, r, address)
	}
	if err != nil {
		return source.Listing{}, err
	}
	listing := source.Listing{URL: address, Private: r.token != "", Taken: time.Now(), Files: []source.Entry{file}}
	if file.ETag == "" {
		return listing, ErrUnversioned
	}
	return listing, nil
}

// probe asks for a file's first byte, which unlike HEAD shows whether ranges
// work and is allowed by links signed for GET. The entry of an unversioned file
// has only a path.
func (c *Client) probe(ctx context.Context, r request, address string) (source.Entry, error) {
	r.bytes = firstByte
	resp := c.glance(ctx, r)
	if resp == nil {
		var err error
		if resp, err = c.send(ctx, r); err != nil {
			return source.Entry{}, err
		}
		discard(resp)
	}

	file := source.Entry{Path: fileName(r.url)}
	size, err := probedSize(r, resp)
	if err != nil {
		return source.Entry{}, err
	}
	if err := checkContent(r, resp, file.Path); err != nil {
		return source.Entry{}, err
	}
	if size > source.MaxSize {
		return source.Entry{}, r.fail(errcode.Invalid, "the file is over %d TiB; split it", source.MaxSize>>40)
	}
	if etag := strongETag(resp.Header); etag != "" && size != unknownLength {
		file.ETag, file.Unranged = etag, resp.StatusCode == http.StatusOK && size > 0
		file.Key, err = source.URLKey(address, etag, size)
	}
	return file, err
}

// glance tries a probe as a HEAD, and returns the response if it will do. A server
// that ignores Range answers a GET with the whole file, and megabytes of that are
// on their way before it can be stopped: more than a small file's slack. So a small
// file is taken to be unranged unless its server says otherwise.
func (c *Client) glance(ctx context.Context, r request) *http.Response {
	const small = 64 << 20
	r.method = http.MethodHead
	resp, err := c.send(ctx, r)
	if err != nil {
		return nil
	}
	discard(resp)
	unranged := resp.StatusCode == http.StatusOK && resp.Header.Get("Accept-Ranges") != "bytes" &&
		resp.ContentLength > 0 && resp.ContentLength <= small
	if unranged || resp.StatusCode == http.StatusPartialContent || resp.StatusCode == http.StatusTooManyRequests {
		return resp
	}
	return nil
}

// probedSize returns the size of the file that answered a probe, or unknownLength.
func probedSize(r request, resp *http.Response) (int64, error) {
	switch resp.StatusCode {
	case http.StatusOK:
		return resp.ContentLength, nil
	case http.StatusRequestedRangeNotSatisfiable:
		// Only an empty file has no first byte, but a server may also be refusing
		// ranges altogether.
		if resp.Header.Get("Content-Range") == "bytes */0" {
			return 0, nil
		}
		return unknownLength, nil
	case http.StatusPartialContent:
		if got, ok := parseContentRange(resp.Header.Get("Content-Range")); ok {
			return got.size, nil
		}
		return unknownLength, nil
	}
	return 0, r.refused(resp)
}

// Download reads a whole file with one unranged GET. A cut body is an error,
// unless the server marks the end only by closing the connection.
func (c *Client) Download(ctx context.Context, target source.Target) (io.ReadCloser, error) {
	r, err := bareRequest(target.URL, "", target.Confined)
	if err != nil {
		return nil, err
	}
	resp, err := c.send(ctx, r)
	if err != nil {
		return nil, err
	}
	if resp.StatusCode != http.StatusOK {
		discard(resp)
		return nil, r.refused(resp)
	}
	if err := checkContent(r, resp, fileName(r.url)); err != nil {
		discard(resp)
		return nil, err
	}
	return newBody(r, resp, unknownLength), nil
}

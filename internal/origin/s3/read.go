package s3

import (
	"context"
	"errors"
	"io"
	"net/http"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Open implements origin.Origin. Every range is asked for on condition that the object still has the listed ETag, and
// the response is checked against the listed version too, so pieces of two versions cannot meet in one file.
func (c *Client) Open(ctx context.Context, loc source.Location, token string, offset, length int64,
) (io.ReadCloser, error) {
	b, err := c.bucket(loc.URL, token, loc.Confined)
	if err != nil {
		return nil, err
	}
	body, err := b.open(ctx, loc, offset, length)
	if why, ok := errors.AsType[*errcode.Error](err); ok && why.Kind == errcode.Invalid {
		why.Local = true // The site would wait for this to pass, and it will not.
	}
	if err != nil || loc.Key.Kind != source.URL {
		return body, err
	}
	// A gateway reads a file that may be written in place, and here no checksum would show that.
	return httpclient.Confirmed(body, length, func(func()) error { return b.confirm(ctx, loc) }), nil
}

func (b bucket) open(ctx context.Context, loc source.Location, offset, length int64) (io.ReadCloser, error) {
	r := b.request(http.MethodGet, keyAt(loc)).ForRange(offset, length)
	r.Header.Set("If-Match", loc.ETag)
	resp, linked, err := b.read(ctx, r)
	if errcode.Is(err, errcode.Changed) { // Some stores refuse their own ETag.
		if err := b.confirm(ctx, loc); err != nil {
			return nil, err
		}
		r.Header.Del("If-Match")
		resp, linked, err = b.read(ctx, r)
	}
	if errcode.Is(err, errcode.FileNotFound) {
		return nil, r.Changed() // It was there when it was listed.
	} else if err != nil {
		return nil, err
	}
	if linked && resp.StatusCode < http.StatusMultipleChoices {
		if err := b.tieLink(ctx, r, loc, resp); err != nil {
			httpclient.Discard(resp)
			return nil, err
		}
	}
	// These are whatever the uploader set. The ETag shows that the bytes are the object's own.
	resp.Header.Del("Content-Encoding")
	resp.Header.Del("Content-Type")
	body, err := r.ReadRange(resp, loc.Entry, offset, length)
	if err != nil || offset > 0 {
		return body, err
	}
	return r.CheckTensors(resp, body, loc.Entry, func(offset, length int64) (io.ReadCloser, error) { return b.open(ctx, loc, offset, length) })
}

// confirm fails unless the store still describes the listed version.
func (b bucket) confirm(ctx context.Context, loc source.Location) error {
	now, err := b.head(ctx, keyAt(loc))
	if errcode.Is(err, errcode.FileNotFound) || err == nil && (!httpclient.IsVersion(now.Header, loc.Entry) || now.ContentLength > loc.Key.Size) {
		return b.request(http.MethodHead, keyAt(loc)).Changed()
	}
	return err
}

// isLink reports whether a response sends the read of an object to a link, as gateways in front of a CDN do. Amazon's own
// redirects lead to another region, where the request must be signed again.
func (b bucket) isLink(r httpclient.Request, resp *http.Response) bool {
	reads := r.Method == http.MethodGet && r.Range != ""
	return reads && b.Endpoint != "" && httpclient.IsRedirect(resp) && resp.Header.Get("Location") != "" && resp.Header.Get("X-Amz-Bucket-Region") == ""
}

// read is send for a range of an object. It follows a link with a new request, which has no signature and no session token.
func (b bucket) read(ctx context.Context, r httpclient.Request) (_ *http.Response, linked bool, _ error) {
	resp, err := b.send(ctx, r)
	if err != nil || !b.isLink(r, resp) {
		return resp, false, err
	}
	httpclient.Discard(resp)
	link := httpclient.Request{Range: r.Range, Subject: r.Subject, Bare: true, Handed: b.confined, Registry: resp.Request.URL}
	if link.URL, err = resp.Location(); err != nil || !httpclient.IsHTTP(link.URL) {
		return nil, true, r.Garbled("a redirect that leads nowhere")
	}
	if resp, err = b.client.http.Send(ctx, link); err != nil {
		return nil, true, err
	}
	if succeeded(resp) {
		quoteETag(resp.Header)
		return resp, true, nil
	}
	httpclient.Discard(resp)
	if httpclient.IsLinkRefused(resp.StatusCode) { // The store has just let the caller in, so this says nothing about access.
		return nil, true, r.Garbled("a fresh link that is refused with status %d", resp.StatusCode)
	}
	return nil, true, r.Refused(resp)
}

// tieLink gives a link's response the version that the store has listed, if its bytes can be held to that. A CDN has dates of its own,
// and may have ETags of its own. Another ETag will do only if a digest or a checksum will check the bytes.
func (b bucket) tieLink(ctx context.Context, r httpclient.Request, loc source.Location, resp *http.Response) error {
	if httpclient.StrongETag(resp.Header) != loc.ETag {
		if err := b.confirm(ctx, loc); err != nil {
			return err
		}
		if loc.Key.Kind == source.URL {
			return r.Fail(errcode.Invalid, "the store redirects reads to %s, which gives another ETag, and the object has no checksum "+
				"to hold those bytes to; upload it with a checksum, or use an endpoint that serves it directly", resp.Request.URL.Host)
		}
		resp.Header.Set("ETag", loc.ETag)
	}
	if !source.IsPlaceholder(loc.ETag) {
		resp.Header.Del("Last-Modified")
	}
	return nil
}

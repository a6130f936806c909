package httpfile

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A server reads a file as it sends it, so a response's headers do not show a write that came after them. Unless a digest
// will, the server is asked again once the body has arrived.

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
	body, err := r.ReadRange(resp, loc.Entry, offset, length)
	if !loc.Key.ByAddress() || err != nil && !errcode.Is(err, errcode.Changed) {
		return body, err
	}
	if via(r, resp) != loc.Via && resp.StatusCode < http.StatusMultipleChoices {
		httpclient.Discard(resp)
		c.wanderers.moved(loc)
		return nil, r.Changed()
	}
	if err == nil && offset == 0 {
		body, err = sniff(r, resp, body)
	}
	if err != nil || r.Presigned || loc.Key.Kind == source.Checked { // A store replaces an object in one step.
		return body, err
	}
	return &confirmed{ReadCloser: body, left: length, confirm: func() error { return c.confirmVersion(ctx, r, loc.ETag) }}, nil
}

// confirmVersion fails unless a file still has an ETag.
func (c *Client) confirmVersion(ctx context.Context, r httpclient.Request, etag string) (err error) {
	r.IfMatch, r.IfNoneMatch, r.Range = "", etag, httpclient.FirstByte
	// Not every server answers a HEAD, or answers it as it does a GET. A second GET saves the body from one hiccup.
	for _, r.Method = range []string{http.MethodHead, http.MethodGet, http.MethodGet} {
		var resp *http.Response
		if resp, err = c.http.Send(ctx, r); err != nil {
			continue
		}
		httpclient.Discard(resp)
		found := resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusPartialContent
		switch now := httpclient.StrongETag(resp.Header); {
		case resp.StatusCode == http.StatusNotModified, found && now == etag:
			return nil
		case found && now != "" && !httpclient.IsHTML(resp.Header), resp.StatusCode == http.StatusRequestedRangeNotSatisfiable:
			err = r.Changed()
		default:
			err = r.Refused(resp)
		}
	}
	return err
}

// confirmed is a body that withholds its last bytes unless confirm passes.
type confirmed struct {
	io.ReadCloser
	left    int64
	confirm func() error
	refusal error
}

func (b *confirmed) Read(p []byte) (int, error) {
	if b.refusal != nil {
		return 0, b.refusal
	}
	n, err := b.ReadCloser.Read(p)
	if b.left -= int64(n); b.left == 0 && n > 0 {
		if b.refusal = b.confirm(); b.refusal != nil {
			return 0, b.refusal
		}
	}
	return n, err
}

// Download reads a whole file with one unranged GET. Stated is as in [UnversionedError]. A cut body is an error, unless the
// server gives no size at all, and marks the end only by closing the connection.
func (c *Client) Download(ctx context.Context, target source.Target, token string, stated int64) (io.ReadCloser, error) {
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
	if err := checkPage(r, resp); err != nil {
		httpclient.Discard(resp)
		return nil, err
	}
	body := r.Body(resp, httpclient.UnknownLength)
	if source.StatedDigest(target.URL).IsZero() {
		if body, err = sniff(r, resp, body); err != nil {
			return nil, err
		}
	}
	d := &download{client: c, ctx: ctx, request: r, resp: resp, stated: stated, body: httpclient.ReportProgress(ctx, body)}
	if sum, parts := httpclient.Checksum(resp, false); sum.Algorithm != 0 && parts == 0 {
		d.checker = sum.Checker()
		d.body = io.TeeReader(d.body, d.checker)
	}
	return d, nil
}

// download is the body of an unversioned file. It ends cleanly only if nothing shows that it is cut, damaged or mixed.
type download struct {
	client      *Client
	ctx         context.Context // io.Reader has no room for it.
	request     httpclient.Request
	resp        *http.Response
	body        io.Reader
	checker     *source.Checker // or nil
	stated, got int64
	end         error
}

func (d *download) Read(p []byte) (n int, err error) {
	if d.end != nil {
		return 0, d.end
	}
	n, err = d.body.Read(p)
	if d.got += int64(n); errors.Is(err, io.EOF) {
		err = d.judge()
	}
	d.end = err
	return n, err
}

func (d *download) Close() error { return d.resp.Body.Close() }

// judge returns io.EOF for a body that is the whole file.
func (d *download) judge() error {
	switch {
	case d.got < d.stated:
		return d.request.Garbled("%d of the %d bytes that it had stated", d.got, d.stated)
	case d.checker != nil && !d.checker.Matches():
		return d.request.Fail(errcode.Corrupt, "the bytes do not match the checksum that came with them; try again, and if "+
			"this lasts, check the origin and any proxy before it")
	case d.checker == nil && d.overwritten():
		return d.request.Garbled("a file that changed on its way")
	}
	return io.EOF
}

// overwritten reports whether the server now describes another file than it sent: a longer one, or one of another time or
// ETag. A server that makes up a time or an ETag for each response says nothing by those.
func (d *download) overwritten() bool {
	if d.request.Presigned {
		return false
	}
	sent := d.resp.Header
	modified, err := http.ParseTime(sent.Get("Last-Modified"))
	dated := err == nil
	fresh := dated && httpclient.ServerTime(sent).Sub(modified) <= time.Second
	if fresh { // It may be being written, so give the writer time to show.
		select {
		case <-d.ctx.Done():
		case <-time.After(time.Second):
		}
	}
	now, size := d.describe()
	differs := func(a, b http.Header, name string) bool {
		return a.Get(name) != "" && b.Get(name) != "" && a.Get(name) != b.Get(name)
	}
	if size > d.got || dated && !fresh && differs(sent, now, "Last-Modified") {
		return true
	}
	if !differs(sent, now, "ETag") {
		return false
	}
	again, _ := d.describe()
	return dated && !fresh || !differs(now, again, "ETag")
}

// describe returns the headers and the size that a HEAD gives for the file, or nothing.
func (d *download) describe() (_ http.Header, size int64) {
	const patience = 10 * time.Second
	ctx, cancel := context.WithTimeout(d.ctx, patience)
	defer cancel()
	r := d.request
	r.Method = http.MethodHead
	resp, err := d.client.http.Send(ctx, r)
	if err != nil {
		return nil, 0
	}
	httpclient.Discard(resp)
	if resp.StatusCode != http.StatusOK || checkPage(r, resp) != nil {
		return nil, 0
	}
	return resp.Header, resp.ContentLength
}

package httpfile

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A server reads a file as it sends it, so a response's headers do not show a write that came after them. Unless a digest
// will, the server is asked again once the body has arrived.

const (
	// confirmPause is the longest that a confirmation goes without a request, which is less than a node takes for a stall.
	confirmPause = time.Second
	maxConfirms  = 16
)

var (
	errSignedForGet = errors.New("a presigned URL allows no HEAD")
	// errNewer is the cause of a change that no later answer can take back, since that answer may be from a mirror that lags.
	errNewer = errors.New("a server has a newer file")
)

// Open implements origin.Origin.
func (c *Client) Open(ctx context.Context, loc source.Location, token string, offset, length int64,
) (io.ReadCloser, error) {
	r, err := newRequest(loc.URL, token, loc.Confined)
	if err != nil {
		return nil, err
	}
	r = r.ForRange(offset, length)
	resp, err := c.sendIfUnchanged(ctx, r, loc)
	if err != nil {
		return nil, c.wanderers.noteChange(loc, err)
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
	checked := loc.Key.Kind == source.Checked
	if err == nil && offset == 0 {
		body, err = sniff(r, resp, body, checked)
	}
	if err == nil && offset == 0 {
		body, err = r.CheckTensors(resp, body, loc.Entry, func(offset, length int64) (io.ReadCloser, error) {
			return c.Open(ctx, loc, token, offset, length)
		})
	}
	if err != nil || checked {
		return body, c.wanderers.noteChange(loc, err)
	}
	confirm := func(makeWay func()) error {
		err := c.confirmVersion(ctx, r, loc.Entry, resp.StatusCode == http.StatusPartialContent, makeWay)
		if r.Presigned && errcode.Is(err, errcode.Denied) && !source.IsPlaceholder(loc.ETag) {
			return nil // A response may outlive its signature. Its own headers had the listed version.
		}
		return c.wanderers.noteChange(loc, err)
	}
	return httpclient.Confirmed(body, length, confirm), nil
}

// sendIfUnchanged sends a request with If-Match, since bytes of a newer version would be thrown away, and count against that
// version's bound. Some servers refuse their own ETag. So a refusal counts as a change only if the server describes another version.
func (c *Client) sendIfUnchanged(ctx context.Context, r httpclient.Request, loc source.Location) (*http.Response, error) {
	conditional := r
	conditional.IfMatch = loc.ETag
	resp, err := c.sendToListed(ctx, conditional, loc.Entry)
	if err != nil || resp.StatusCode != http.StatusPreconditionFailed || loc.ETag == "" {
		return resp, err
	}
	httpclient.Discard(resp)
	first := r.ForRange(0, 1)
	if _, err = c.askVersion(ctx, first, http.MethodHead, loc.Entry); err != nil && !errcode.Is(err, errcode.Changed) {
		_, err = c.askVersion(ctx, first, http.MethodGet, loc.Entry) // Not every server answers a HEAD.
	}
	if err != nil {
		return nil, err
	}
	httpclient.Progress(ctx)
	return c.sendToListed(ctx, r, loc.Entry)
}

// confirmVersion fails unless a file still has the listed version. Failing throws bytes away, so it waits for a server that is busy.
func (c *Client) confirmVersion(ctx context.Context, r httpclient.Request, file source.Entry, ranged bool, makeWay func()) error {
	r.Range = httpclient.FirstByte
	if makeWay == nil {
		return c.confirmAtOnce(ctx, r, file)
	}
	head := ctx
	if ranged { // Then a GET costs little more.
		var cancel context.CancelFunc
		head, cancel = context.WithTimeout(ctx, confirmPause)
		defer cancel()
	}
	// Not every server answers a HEAD, or answers it as it does a GET. A second GET saves the body from one hiccup.
	if _, err := c.askVersion(head, r, http.MethodHead, file); err == nil || errors.Is(err, errNewer) {
		return err
	}
	if head.Err() != nil {
		makeWay()
	}
	for tries := 1; ; tries++ {
		httpclient.Progress(ctx)
		busy, err := c.askVersion(ctx, r, http.MethodGet, file)
		if err == nil || tries == maxConfirms || tries > 1 && !busy || errors.Is(err, errNewer) {
			return err
		}
		if busy {
			makeWay()
			httpclient.Progress(ctx)
			pause(ctx, confirmPause/2+rand.N(confirmPause/2))
		}
	}
}

// confirmAtOnce is confirmVersion during a response that is to go on. The server may answer nothing else until that has been read.
func (c *Client) confirmAtOnce(ctx context.Context, r httpclient.Request, file source.Entry) error {
	ctx, cancel := context.WithTimeout(ctx, confirmPause)
	defer cancel()
	busy, err := c.askVersion(ctx, r, http.MethodHead, file)
	if err != nil && !busy && ctx.Err() == nil && !errors.Is(err, errNewer) {
		_, err = c.askVersion(ctx, r, http.MethodGet, file)
	}
	if err == nil || errcode.Is(err, errcode.Changed) {
		return err
	}
	return r.Fail(errcode.Unavailable, "the server has put off a check of the file's version")
}

// askVersion is one try of confirmVersion. Busy is set if the server is limiting its requests.
func (c *Client) askVersion(ctx context.Context, r httpclient.Request, method string, file source.Entry) (busy bool, _ error) {
	if r.Method = method; r.Presigned && method == http.MethodHead {
		return false, errSignedForGet
	}
	// A condition saves a server that ignores Range from sending the file. A 304 need not state the date, so If-None-Match would hide a new one.
	if file.Modified == "" {
		r.IfNoneMatch = file.ETag
	} else if method == http.MethodGet && file.Unranged {
		r.IfModifiedSince, _ = time.Parse(time.RFC3339, file.Modified)
	}
	resp, err := c.sendToListed(ctx, r, file)
	if err != nil {
		return false, err
	}
	httpclient.Discard(resp)
	found := resp.StatusCode == http.StatusOK || resp.StatusCode == http.StatusPartialContent
	unmodified := resp.StatusCode == http.StatusNotModified
	size, _ := probedSize(r, resp)
	switch now := httpclient.StrongETag(resp.Header); {
	case found && now == file.ETag && size > file.Key.Size: // It grows under one ETag.
		return false, r.Changed()
	case unmodified && (now == "" || now == file.ETag), found && httpclient.IsVersion(resp.Header, file):
		return false, nil
	case file.Modified != "" && statedDate(resp) > file.Modified:
		why := r.ChangedTo(resp.Header, file)
		why.Cause = errNewer
		return false, why
	case unmodified, found && now != "" && !httpclient.IsHTML(resp.Header), resp.StatusCode == http.StatusRequestedRangeNotSatisfiable:
		return false, r.ChangedTo(resp.Header, file)
	}
	return isBusy(resp), r.Refused(resp)
}

package httpfile

import (
	"context"
	"net/http"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// checksum is [httpclient.Client.Complete] for a file that has answered a probe. Set heads if its server answers a HEAD.
func (c *Client) checksum(ctx context.Context, r httpclient.Request, resp *http.Response, file source.Entry, heads bool,
) (source.Checksum, source.Parts, error) {
	sum, parts := httpclient.Checksum(resp, httpclient.FromS3(resp))
	if sum.Algorithm == 0 && heads && resp.StatusCode == http.StatusPartialContent { // Some come only with the whole file.
		r.Method, r.Range = http.MethodHead, ""
		whole, err := c.askAgain(ctx, r)
		if err != nil {
			return sum, "", err
		}
		if whole.StatusCode == http.StatusOK && httpclient.IsVersion(whole.Header, file) && via(r, whole) == file.Via {
			sum, parts = httpclient.Checksum(whole, httpclient.FromS3(whole))
		}
	}
	if parts > 0 && r.Presigned { // Its signature allows no question about a part.
		return sum.WithUsualParts(file.Key.Size, parts), "", nil
	}
	return c.http.Complete(ctx, c.partsAt(r, resp), sum, parts, file)
}

// partsAt asks about parts at the place that gave a response, since a redirect would lose the question.
func (c *Client) partsAt(r httpclient.Request, resp *http.Response) httpclient.AskPart {
	r.URL, r.Token = resp.Request.URL, ""
	return func(ctx context.Context, part int) (*http.Response, error) {
		ctx, _ = withSeries(ctx) // These requests overlap.
		return c.askAgain(ctx, r.ForPart(part))
	}
}

// askAgain returns the headers of one more answer from a server that has just given one. Its trouble is an error, and does not mean that it has no checksum.
func (c *Client) askAgain(ctx context.Context, r httpclient.Request) (*http.Response, error) {
	resp, err := c.sendPatiently(ctx, r)
	if err != nil {
		return nil, err
	}
	if httpclient.Discard(resp); httpclient.IsTrouble(resp.StatusCode) {
		return nil, r.Refused(resp)
	}
	return resp, nil
}

// PartSizes is [httpclient.AskPart.Sizes] for a file whose checksum is of parts. A presigned URL has none.
func (c *Client) PartSizes(ctx context.Context, loc source.Location, token string) ([]int64, error) {
	r, err := newRequest(loc.URL, token, loc.Confined)
	if err != nil || r.Presigned {
		return nil, err
	}
	r.Range = httpclient.FirstByte
	resp, err := c.askAgain(ctx, r)
	if err != nil {
		return nil, err
	}
	return c.partsAt(r, resp).Sizes(ctx, loc.Entry)
}

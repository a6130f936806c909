package s3

import (
	"context"
	"net/http"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// checksum returns the checksum in the answer to an object's HEAD, or zero.
func (b bucket) checksum(ctx context.Context, key string, file source.Entry, head *http.Response) (source.Checksum, error) {
	sum, parts := httpclient.Checksum(head, !b.OpaqueETags)
	if parts == 0 {
		return sum, nil
	}
	// The parts of one version never change, so two requests are saved if the rest of an earlier key still fits.
	earlier, alike := b.known[file.Path], sum
	if alike.PartSize = earlier.Checksum().PartSize; file.Key.With(alike) == earlier {
		return alike, nil
	}
	return b.partsOf(key).Complete(ctx, sum, parts, head.ContentLength)
}

func keysByPath(l *source.Listing) map[string]source.Key {
	if l == nil {
		return nil
	}
	keys := make(map[string]source.Key, len(l.Files))
	for _, e := range l.Files {
		keys[e.Path] = e.Key
	}
	return keys
}

func (b bucket) partsOf(key string) httpclient.AskPart {
	return func(ctx context.Context, part int) (*http.Response, error) {
		r := b.request(http.MethodHead, key).ForPart(part)
		return retry(ctx, func() (*http.Response, error) {
			resp, err := b.sendIn(ctx, b.client.region(b), r)
			if err != nil {
				return nil, err
			}
			if httpclient.Discard(resp); httpclient.IsTrouble(resp.StatusCode) {
				return nil, r.Refused(resp)
			}
			return resp, nil
		})
	}
}

// PartSizes is [httpclient.AskPart.Sizes] for an object whose checksum is of parts.
func (c *Client) PartSizes(ctx context.Context, loc source.Location, token string) ([]int64, error) {
	b, err := c.bucket(loc.URL, token, loc.Confined)
	if err != nil {
		return nil, err
	}
	return b.partsOf(keyAt(loc)).Sizes(ctx, loc.Entry)
}

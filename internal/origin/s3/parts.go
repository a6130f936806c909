package s3

import (
	"context"
	"net/http"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// maxPartsBytes bounds the lists of part sizes in one listing. A node asks the store for those that are left out.
const maxPartsBytes = 4 << 20

// checksum is [httpclient.Client.Complete] for the answer to an object's HEAD.
func (b bucket) checksum(ctx context.Context, key string, file source.Entry, head *http.Response,
) (source.Checksum, source.Parts, error) {
	sum, parts := httpclient.Checksum(head, !b.OpaqueETags)
	if parts == 0 {
		return sum, "", nil
	}
	// The parts of one version never change, so no request is needed if the rest of an earlier key still fits.
	earlier, alike := b.known[file.Path], sum
	alike.PartSize = earlier.Key.Checksum().PartSize
	if same, _ := httpclient.Versioned(file, head.Header, alike); same.Key == earlier.Key {
		return alike, earlier.Parts, nil
	}
	return b.client.http.Complete(ctx, b.partsOf(key), sum, parts, file)
}

func byPath(l *source.Listing) map[string]source.Entry {
	if l == nil {
		return nil
	}
	files := make(map[string]source.Entry, len(l.Files))
	for _, e := range l.Files {
		files[e.Path] = e
	}
	return files
}

// limitParts drops the lists of part sizes that pass maxPartsBytes.
func limitParts(files []source.Entry) {
	total := 0
	for i := range files {
		if total += len(files[i].Parts); total > maxPartsBytes {
			files[i].Parts = ""
		}
	}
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

package s3

import (
	"context"
	"net/http"
	"strconv"

	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// checksum returns the checksum in the answer to an object's HEAD, or zero. That of an object which was uploaded in
// parts is of use only if the store says how long they are, and all but the last are alike, as every common tool makes them.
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
	first, last := head.ContentLength, head.ContentLength
	if parts > 1 {
		var err error
		if first, err = b.partSize(ctx, key, 1, parts); err == nil && first > 0 {
			last, err = b.partSize(ctx, key, parts, parts)
		}
		if err != nil {
			return sum, err
		}
	}
	if last <= 0 || last > first || first > source.MaxPartSize || first*int64(parts-1)+last != head.ContentLength {
		return source.Checksum{}, nil
	}
	sum.PartSize = uint32(first)
	return sum, nil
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

// partSize returns the size of one of an object's parts, or zero if the store does not tell. It fails only for trouble
// that may pass, since a key that came and went with the store's health would split the swarm.
func (b bucket) partSize(ctx context.Context, key string, part, parts int) (int64, error) {
	r := b.request(http.MethodHead, key)
	r.URL.RawQuery = "partNumber=" + strconv.Itoa(part)
	return retry(ctx, func() (int64, error) {
		resp, err := b.sendIn(ctx, b.client.region(b), r)
		if err != nil {
			return 0, err
		}
		httpclient.Discard(resp)
		httpclient.Progress(ctx)
		switch status := resp.StatusCode; {
		case status == http.StatusTooManyRequests, status >= http.StatusInternalServerError && status != http.StatusNotImplemented:
			return 0, r.Refused(resp)
		case status >= http.StatusMultipleChoices || resp.Header.Get("X-Amz-Mp-Parts-Count") != strconv.Itoa(parts):
			return 0, nil
		}
		return resp.ContentLength, nil
	})
}

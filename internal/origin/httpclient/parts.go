package httpclient

import (
	"context"
	"net/http"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/source"
)

// The checksum of an object that was uploaded in parts is of use only with their sizes, which take a request each.

// AskPart returns the answer to a HEAD of one of an object's parts, counting from 1. It fails only for trouble that may
// pass, since a key that came and went with the store's health would split the swarm.
type AskPart func(ctx context.Context, part int) (*http.Response, error)

// ForPart returns the request for the size of a part.
func (r Request) ForPart(part int) Request {
	u := *r.URL
	u.RawQuery = strings.TrimPrefix(u.RawQuery+"&partNumber="+strconv.Itoa(part), "&")
	r.Method, r.URL, r.Range = http.MethodHead, &u, ""
	return r
}

// IsTrouble reports whether a status says only that the server cannot answer now.
func IsTrouble(status int) bool {
	return status == http.StatusTooManyRequests || status >= http.StatusInternalServerError && status != http.StatusNotImplemented
}

// size returns the size of a part, or zero if the store does not tell.
func (ask AskPart) size(ctx context.Context, part, parts int) (int64, error) {
	resp, err := ask(ctx, part)
	if err != nil {
		return 0, err
	}
	Progress(ctx)
	if resp.StatusCode >= http.StatusMultipleChoices || resp.Header.Get("X-Amz-Mp-Parts-Count") != strconv.Itoa(parts) {
		return 0, nil
	}
	return max(resp.ContentLength, 0), nil
}

// Complete gives a result of [Checksum] its size of a part, or returns zero. All parts but the last must be able to have one
// size, as every common tool makes them.
func (ask AskPart) Complete(ctx context.Context, sum source.Checksum, parts int, size int64) (_ source.Checksum, err error) {
	if parts == 0 {
		return sum, nil
	}
	first, last := size, size
	// Some stores mark an ETag that is no MD5 by calling it that of one part. They know of no such part.
	if parts > 1 || sum.Algorithm == source.SumMD5 {
		first, err = ask.size(ctx, 1, parts)
	}
	if parts > 1 && first > 0 {
		last, err = ask.size(ctx, parts, parts)
	}
	if last <= 0 || last > first || first > source.MaxPartSize || first*int64(parts-1)+last != size {
		return source.Checksum{}, err
	}
	sum.PartSize = uint32(first)
	return sum, nil
}

// Sizes returns the size of every part of the object that has a key, or zero for those of which the store does not tell.
func (ask AskPart) Sizes(ctx context.Context, key source.Key) ([]int64, error) {
	const atOnce, mostParts = 16, 10_000
	usual := int64(key.Checksum().PartSize)
	sizes := make([]int64, min((key.Size+usual-1)/usual, mostParts))
	heads, ctx := errgroup.WithContext(ctx)
	heads.SetLimit(atOnce)
	for i := range sizes {
		heads.Go(func() (err error) {
			sizes[i], err = ask.size(ctx, i+1, len(sizes))
			return err
		})
	}
	return sizes, heads.Wait()
}

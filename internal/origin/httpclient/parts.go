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

// mostParts is ten times what S3 allows an object.
const mostParts = 100_000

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

// part returns the size of a part, and how many the object has. Both are zero if the store does not tell.
func (ask AskPart) part(ctx context.Context, part int) (size int64, parts int, _ error) {
	resp, err := ask(ctx, part)
	if err != nil {
		return 0, 0, err
	}
	Progress(ctx)
	parts, _ = strconv.Atoi(resp.Header.Get("X-Amz-Mp-Parts-Count"))
	if resp.StatusCode >= http.StatusMultipleChoices || parts < 1 || parts > mostParts {
		return 0, 0, nil
	}
	return max(resp.ContentLength, 0), parts, nil
}

// size returns the size of one of so many parts, or zero if the store does not tell.
func (ask AskPart) size(ctx context.Context, part, parts int) (int64, error) {
	size, stated, err := ask.part(ctx, part)
	if stated != parts {
		return 0, err
	}
	return size, err
}

// Complete gives a result of [Checksum] its size of a part, or returns zero if the store does not tell of its parts. Common tools give
// all but the last one size. If they cannot have that, it is their mean size, and [AskPart.Sizes] has the true ones.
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
	if first <= 0 || last <= 0 {
		return source.Checksum{}, err
	}
	count := int64(parts)
	if last > first || first > source.MaxPartSize || first*(count-1)+last != size {
		if rest := size - first - last; rest < count-2 || count == 1 || count == 2 && rest != 0 { // These cannot be sizes of its parts.
			return source.Checksum{}, nil
		}
		first = min((size+count-1)/count, source.MaxPartSize)
	}
	sum.PartSize = uint32(first)
	return sum, nil
}

// Sizes returns the size of every part, or zero for those of which the store does not tell.
func (ask AskPart) Sizes(ctx context.Context) ([]int64, error) {
	const atOnce = 16
	_, parts, err := ask.part(ctx, 1)
	if err != nil {
		return nil, err
	}
	sizes := make([]int64, parts)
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

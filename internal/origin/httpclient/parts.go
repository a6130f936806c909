package httpclient

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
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

// Sizes returns the size of every part of a file. It fails with Changed if the store does not give those of that version.
func (ask AskPart) Sizes(ctx context.Context, file source.Entry) ([]int64, error) {
	const atOnce = 16
	untold := errcode.New(errcode.Changed, "the store no longer gives the sizes of the parts of %s, without which it cannot be checked; "+
		"the object may have been replaced or removed", file.Path)
	checked := AskPart(func(ctx context.Context, part int) (*http.Response, error) {
		resp, err := ask(ctx, part)
		if err != nil {
			return nil, err
		}
		// Some stores give the part's own ETag, which has no count of parts.
		if etag := StrongETag(resp.Header); strings.Contains(etag, "-") && etag != file.ETag {
			return nil, untold
		}
		return resp, nil
	})
	_, parts, err := checked.part(ctx, 1)
	if err != nil {
		return nil, err
	}
	sizes := make([]int64, parts)
	heads, ctx := errgroup.WithContext(ctx)
	heads.SetLimit(atOnce)
	for i := range sizes {
		heads.Go(func() (err error) {
			sizes[i], err = checked.size(ctx, i+1, len(sizes))
			return err
		})
	}
	if err := heads.Wait(); err != nil {
		return nil, err
	}
	var total int64
	for _, size := range sizes {
		total += size
	}
	if total != file.Key.Size || slices.Contains(sizes, 0) {
		return nil, untold
	}
	return sizes, nil
}

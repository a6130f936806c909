package httpclient

import (
	"context"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/jellydator/ttlcache/v3"
	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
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

// part returns the size of a part, and how many the object has. Both are zero if the store does not tell.
func (ask AskPart) part(ctx context.Context, part int) (size int64, parts int, _ error) {
	resp, err := ask(ctx, part)
	if err != nil {
		return 0, 0, err
	}
	Progress(ctx)
	parts, _ = strconv.Atoi(resp.Header.Get("X-Amz-Mp-Parts-Count"))
	if resp.StatusCode >= http.StatusMultipleChoices || parts < 1 || parts > source.MaxUploadParts {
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

// Complete gives a result of [Checksum] its size of a part. The file's key must be its URL key. If the store does not tell
// the sizes, they are guessed. Common tools make all parts but the last of one size, so the first and the last are asked about.
// If those two show that the parts are uneven, Complete asks about every part, and returns the list.
func (c *Client) Complete(ctx context.Context, ask AskPart, sum source.Checksum, parts int, file source.Entry,
) (_ source.Checksum, _ source.Parts, err error) {
	if parts == 0 {
		return sum, "", nil
	}
	size := file.Key.Size
	first, last := size, size
	// Some stores mark an ETag that is no MD5 by calling it that of one part. They know of no such part.
	if parts > 1 || sum.Algorithm == source.SumMD5 {
		first, err = ask.size(ctx, 1, parts)
	}
	if parts > 1 && first > 0 {
		last, err = ask.size(ctx, parts, parts)
	}
	if first <= 0 && parts > 1 && err == nil {
		return sum.WithUsualParts(size, parts), "", nil
	} else if first <= 0 || last <= 0 {
		return source.Checksum{}, "", err
	}
	if last <= first && first < source.ListedParts && first*int64(parts-1)+last == size {
		sum.PartSize = uint32(first)
		return sum, "", nil
	}
	sum.PartSize = source.ListedParts
	version := file.Key.With(sum)
	if known := c.unevenParts.Get(version); known != nil {
		return sum, known.Value(), nil
	}
	sizes, err := ask.Sizes(ctx, file)
	if errcode.Is(err, errcode.Changed) { // Its sizes do not add up. If the object has been replaced, the first read shows that.
		return source.Checksum{}, "", nil
	} else if err != nil {
		return source.Checksum{}, "", err
	}
	return sum, c.unevenParts.Set(version, source.PartsOf(sizes), ttlcache.NoTTL).Value(), nil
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

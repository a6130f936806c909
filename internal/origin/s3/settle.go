package s3

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// An object's date is taken only once its second is over: another write in that second could keep both the date and the ETag.
// So objects are asked about in rounds, a second apart, and all those that were just written share each pause.

// maxPauses is for how many seconds an object's date may keep moving before the object is refused.
const maxPauses = 3

// describeAll passes the result for each of some paths to take, which may be called concurrently. An error from take ends it.
func (b bucket) describeAll(ctx context.Context, prefix string, paths []string, take func(i int, o object, err error) error) error {
	fresh := make([]*http.Response, len(paths)) // the last answer about each object that needs another round
	for pauses := 0; ; pauses++ {
		heads, round := errgroup.WithContext(ctx)
		heads.SetLimit(parallelHeads)
		for i := 0; i < len(paths) && round.Err() == nil; i++ {
			if pauses > 0 && fresh[i] == nil {
				continue
			}
			heads.Go(func() error {
				key, before := prefix+paths[i], fresh[i]
				resp, settled, err := b.headIfSettled(round, key, before, pauses)
				if fresh[i] = nil; err != nil {
					return take(i, object{}, err)
				} else if !settled {
					fresh[i] = resp
					return nil
				}
				o, err := b.describe(round, key, paths[i], resp)
				return take(i, o, err)
			})
		}
		if err := heads.Wait(); err != nil || !slices.ContainsFunc(fresh, func(r *http.Response) bool { return r != nil }) {
			return cmp.Or(err, ctx.Err())
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(time.Second):
		}
	}
}

// headIfSettled is one round for one object. Before is the answer of the last round, or nil.
func (b bucket) headIfSettled(ctx context.Context, key string, before *http.Response, pauses int) (_ *http.Response, settled bool, _ error) {
	now, err := b.head(ctx, key)
	if err != nil {
		return nil, false, err
	}
	if before == nil {
		_, named := b.contentName(now.Header)
		return now, named || !httpclient.JustWritten(now.Header), nil
	}
	etag, r := now.Header.Get("ETag"), b.request(http.MethodHead, key)
	sum, _ := httpclient.Checksum(before, !b.OpaqueETags)
	switch {
	case etag != before.Header.Get("ETag"): // The store has shown that its ETags follow the content.
		return now, true, nil
	case httpclient.Modified(now.Header) == httpclient.Modified(before.Header):
		return now, true, nil
	case now.ContentLength != before.ContentLength, sum.Algorithm == 0 && source.IsPlaceholder(etag): // A gateway's file is being written.
		return nil, false, httpclient.Unsettled(r.Fail(errcode.Unavailable,
			"%w, or the store dates every answer now; waiting for this object to keep its date for a second", source.ErrUnsettled))
	case sum.Algorithm != 0: // The checksum will show whether the bytes are whole, and no later pull will find the earlier date.
		return before, true, nil
	case pauses < maxPauses:
		return now, false, nil
	}
	return nil, false, r.Fail(errcode.Invalid, "%w", unfitError(source.DatedNow))
}

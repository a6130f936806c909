package s3

import (
	"context"
	"encoding/xml"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/origin/httpclient"
	"github.com/kettle-swarm/kettle/internal/source"
)

// A list shows nothing of the objects that are on their way. But large ones are uploaded in parts, and a store tells of those
// uploads. One that was abandoned stays there for good.

// abandonedAfter is the age at which an unfinished upload stops holding up pulls.
const abandonedAfter = time.Hour

// refusedWithin is how soon a gateway has dropped every try, if that is how it refuses the question.
const refusedWithin = 5 * time.Second

// uploads has when the latest unfinished upload of each path began.
type uploads map[string]time.Time

// withUploads calls describe, and returns the uploads that were under way just before, among the paths under a prefix that have some start.
// Asked afterwards, the store would leave out those that have ended in between.
func (b bucket) withUploads(ctx context.Context, prefix, start string, describe func() error) (uploads, error) {
	coming, sure, err := b.uploadsUnder(ctx, prefix, start, false)
	if err == nil {
		err = describe()
	}
	if err == nil && !sure { // A store that answers now was only away.
		if coming, sure, err = b.uploadsUnder(ctx, prefix, start, true); err == nil && sure {
			err = describe()
		}
	}
	return coming, err
}

func (b bucket) awaitUpload(key string) error {
	return httpclient.Unsettled(b.request(http.MethodGet, key).Fail(errcode.Unavailable,
		"%w; waiting for an upload in parts to end (one that was abandoned counts for an hour, unless it is aborted)", source.ErrUnsettled))
}

// uploadsUnder returns the recent ones on the first page of those uploads. There are none if the store will not tell
// this caller. Sure is unset after a failure that may be an outage, or else a gateway's way to refuse the question. Listed is set if
// the store has just answered another request, so that it is no outage.
func (b bucket) uploadsUnder(ctx context.Context, prefix, start string, listed bool) (_ uploads, sure bool, _ error) {
	began := time.Now()
	found, err := retry(ctx, func() (uploads, error) { return b.askUploads(ctx, prefix, start) })
	switch why := errcode.From(err); {
	case why == nil:
		b.client.telling.Set(b.address, struct{}{}, abandonedAfter)
		return found, true, nil
	case !why.Passing():
		return nil, true, ctx.Err()
	case listed && (why.Kind == errcode.Throttled || b.client.telling.Has(b.address)):
		wait := errcode.New(errcode.Unavailable, "the store does not say now whether uploads are under way: %s", why.Message)
		wait.RetryAfter = why.RetryAfter
		return nil, false, httpclient.Unsettled(wait)
	case why.Kind == errcode.Unavailable && !why.Answered && time.Since(began) > refusedWithin:
		return nil, false, err
	}
	return nil, false, ctx.Err()
}

func (b bucket) askUploads(ctx context.Context, prefix, start string) (uploads, error) {
	r, found := b.request(http.MethodGet, prefix), uploads{}
	r.URL = bucketQuery(url.Values{"uploads": {""}, "prefix": {prefix + start}})
	resp, err := b.send(ctx, r)
	if err != nil {
		return nil, err
	}
	body := httpclient.Steady(r.Body(resp, httpclient.UnknownLength))
	defer body.Close()
	var page struct {
		Upload []struct {
			Key       string
			Initiated time.Time
		}
	}
	// One that was cut short may come whole. One that is malformed will not, and what has been read of it is still true.
	err = xml.NewDecoder(io.LimitReader(body, maxPageSize)).Decode(&page)
	if bad, malformed := errors.AsType[*xml.SyntaxError](err); err != nil && (!malformed || strings.Contains(bad.Msg, "EOF")) {
		return nil, r.Garbled("something other than a list of uploads")
	}
	now := httpclient.ServerTime(resp.Header)
	for _, u := range page.Upload {
		if path, within := strings.CutPrefix(u.Key, prefix); within && path != "" && !leftOut(u.Key, path) &&
			now.Sub(u.Initiated) < abandonedAfter && u.Initiated.After(found[path]) {
			found[path] = u.Initiated
		}
	}
	return found, nil
}

// replace reports whether an upload will replace the object at a path, which may be zero, because no other upload has overtaken it.
// An object may be dated by the second in which its upload began, and a request that was repeated leaves another of that second.
func (u uploads) replace(path string, o object) bool {
	return o.written.Before(u[path].Truncate(time.Second))
}

// unfit returns the paths whose objects the uploads will make or replace.
func (u uploads) unfit(objects map[string]object) (unfit []source.Unfit) {
	for _, path := range slices.Sorted(maps.Keys(u)) {
		if u.replace(path, objects[path]) {
			unfit = append(unfit, source.NewUnfit(path, ""))
		}
	}
	return unfit
}

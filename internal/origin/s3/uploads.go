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

// uploadsUnder returns the recent ones on the first page of a prefix's uploads. There are none if the store will not tell
// this caller. Sure is unset after a failure that may be an outage, or else a gateway's way to refuse the question. Listed is set if
// the store has just answered a list, so that it is no outage.
func (b bucket) uploadsUnder(ctx context.Context, prefix string, listed bool) (_ uploads, sure bool, _ error) {
	began := time.Now()
	found, err := retry(ctx, func() (uploads, error) { return b.askUploads(ctx, prefix) })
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

func (b bucket) askUploads(ctx context.Context, prefix string) (uploads, error) {
	r, found := b.request(http.MethodGet, prefix), uploads{}
	r.URL = bucketQuery(url.Values{"uploads": {""}, "prefix": {prefix}})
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

// unfit returns those that no other upload has overtaken. An object may be dated by the second in which its upload began, and a
// request that was repeated leaves another of that second.
func (u uploads) unfit(objects map[string]object) (unfit []source.Unfit) {
	for _, path := range slices.Sorted(maps.Keys(u)) {
		if objects[path].written.Before(u[path].Truncate(time.Second)) {
			unfit = append(unfit, source.NewUnfit(path, ""))
		}
	}
	return unfit
}

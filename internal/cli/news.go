package cli

import (
	"context"
	"time"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/node/orders"
	"github.com/kettle-swarm/kettle/internal/source"
)

// This file is how `kettle watch` and `kettle prefetch --follow` learn of a new version.

// awaitNews returns when the daemon has news for a watch, or when the next look at the origin is due. An interval of zero
// means never. Looks fall on its multiples, so that the machines of a site share one request.
func awaitNews(ctx context.Context, data string, w orders.Watch, interval time.Duration) (_ orders.News, ok bool) {
	if interval > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, time.Until(time.Now().Truncate(interval).Add(interval)))
		defer cancel()
	}
	for {
		news, err := local.Client{Data: data}.AwaitNews(ctx, w, func(string) {})
		if err == nil || sleep(ctx, redial) != nil {
			return news, err == nil
		}
	}
}

// supersedes reports whether what a target means now is another version than the last.
func supersedes(now local.Resolved, last source.Listing) bool {
	// A remembered listing may be the newer one, if a slow lookup has ended since. An older one must never take the last one's place.
	if taken := now.Listing.Taken; now.Remembered && (!taken.After(last.Taken) || taken.After(time.Now())) {
		return false
	}
	if p := now.Listing.Published; p.IsAlias() && last.Published.IsAlias() && p.Moves <= last.Published.Moves { // The table may be an old one.
		return false
	}
	return now.Listing.Commit != last.Commit || now.Listing.Sum() != last.Sum()
}

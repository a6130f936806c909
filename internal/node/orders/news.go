package orders

import (
	"context"
	"fmt"
	"hash/fnv"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// maxNewsTags is how many tags a watcher can fall behind before it misses some.
const maxNewsTags = 1000

// Watch is a wait for news of a target.
type Watch struct {
	Target source.Target `json:"target"`
	// Seen is the Digest of the last News, or zero for an answer at once.
	Seen uint64 `json:"seen,omitempty"`
}

// News is what the table says of a target's versions.
type News struct {
	// Digest changes with them, and is never zero.
	Digest uint64 `json:"digest"`
	// Published is set for a name in one of the fleet's own namespaces. Tags then has its live bindings, the latest last.
	Published bool           `json:"published,omitempty"`
	Tags      []wire.Binding `json:"tags,omitempty"`
}

// AwaitNews returns once a target's versions differ from those that the caller has seen. The table has every change to a
// published name. Of a public branch, it has those that the site has seen for some order.
func (s *Service) AwaitNews(ctx context.Context, w Watch, waiting func(reason string)) (news News, err error) {
	if news.Published, err = s.host.OwnsName(ctx, w.Target.Repo, waiting); news.Published && w.Seen == 0 {
		_, err = s.fleet.CatchUp(ctx, waiting)
	}
	for ; err == nil; err = ctx.Err() {
		digest := fnv.New64a()
		changed := s.fleet.Read(func(t *registry.Table) {
			news.Tags, _ = t.Newest(w.Target.Repo, maxNewsTags)
			_, _ = fmt.Fprintln(digest, t.PublicCommits(s.cfg.Site, w.Target))
		})
		slices.Reverse(news.Tags)
		for _, b := range news.Tags {
			_, _ = fmt.Fprintln(digest, b.Tag, b.ID)
		}
		if news.Digest = digest.Sum64() | 1; news.Digest != w.Seen {
			return news, nil
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
	return News{}, err
}

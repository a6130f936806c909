package orders

import (
	"context"
	"fmt"
	"hash/fnv"
	"math"
	"slices"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// recentTags is how many of the latest live tags every watcher is told of. Among them it notices those that come late.
	recentTags = 1000
	// behindPause spaces the attempts to catch up, while the site's voters do not answer.
	behindPause = 2 * time.Second
)

// Watch is a wait for news of a target.
type Watch struct {
	Target source.Target `json:"target"`
	// Wants, if set, selects the files that the watcher will have this machine get.
	Wants *source.Filter `json:"wants,omitempty"`
	// Seen is the Digest of the last News, or zero for an answer at once.
	Seen uint64 `json:"seen,omitempty"`
	// From is how far the watcher has come through the tags of a published name, once it has a place among them.
	From *registry.Step `json:"from,omitempty"`
}

// News is what the table says of a target's versions.
type News struct {
	// Digest changes with them, and is never zero.
	Digest uint64 `json:"digest"`
	// Published is set for a name in one of the fleet's own namespaces. The other fields are only for those.
	Published bool `json:"published,omitempty"`
	// Tags has the live tags from the watcher's place on, with no gap, and some recent ones before that. The latest is last.
	Tags []registry.Step `json:"tags,omitempty"`
	// Unpublished has the other tags from that place on. A tag may be in neither list, if the table is an old one.
	Unpublished []registry.Step `json:"unpublished,omitempty"`
	Conflicts   []string        `json:"conflicts,omitempty"`
	// Aliases are the aliases that the name has.
	Aliases []string `json:"aliases,omitempty"`
	// Retired has the latest few tags that have ended only to make way for later ones, wherever the watcher is.
	Retired []string `json:"retired,omitempty"`
	// Unanswered and Caveat are as in [source.Publication]. Behind is set if the site's own voters did not answer.
	Unanswered []string `json:"unanswered,omitempty"`
	Caveat     string   `json:"caveat,omitempty"`
	Behind     bool     `json:"behind,omitempty"`
}

// Live reports whether a tag is published.
func (n News) Live(tag string) bool { return hasTag(n.Tags, tag) }

// Supersedes reports whether a follower may move from one tag to another. It goes back only on the voters' word that its tag has
// been unpublished. The news must be from its place, or an earlier one.
func (n News) Supersedes(next, last registry.Step) bool {
	return next.Tag != last.Tag && (next.After(last) || !n.Behind && hasTag(n.Unpublished, last.Tag) && !n.Live(last.Tag))
}

func hasTag(steps []registry.Step, tag string) bool {
	return slices.ContainsFunc(steps, func(s registry.Step) bool { return s.Tag == tag })
}

// AwaitNews returns once a target's versions differ from those that the caller has seen. The table has every change to a
// published name. Of a public branch, it has those that the site has seen for some order.
func (s *Service) AwaitNews(ctx context.Context, w Watch, waiting func(reason string)) (News, error) {
	published, err := s.host.OwnsName(ctx, w.Target.Repo, waiting)
	if published && w.Seen == 0 {
		_, _, err = s.fleet.CatchUp(ctx, waiting)
	}
	for ; err == nil; err = ctx.Err() {
		var news News
		changed := s.fleet.Read(func(t *registry.Table) {
			news.Digest = digestOf(t.PublicCommits(s.cfg.Site, w.Target))
			if published {
				news = w.tagsIn(t, registry.Step{Sequence: math.MaxUint64}, false)
			}
		})
		if published && news.Digest != w.Seen {
			news = s.caughtUp(ctx, w)
		}
		if news.Digest != w.Seen {
			return news, ctx.Err()
		}
		var again <-chan time.Time
		if news.Behind {
			again = time.After(behindPause)
		}
		select {
		case <-changed:
		case <-again:
		case <-ctx.Done():
		}
	}
	return News{}, err
}

// caughtUp returns the news of a published name, after asking the voters. Their answer vouches only for the tags that were here before
// the question: whatever is still missing among those is lost, or beyond a split.
func (s *Service) caughtUp(ctx context.Context, w Watch) (news News) {
	var vouched registry.Step
	s.fleet.Read(func(t *registry.Table) {
		if entered := t.Entered(w.Target.Repo); len(entered) > 0 {
			vouched = registry.StepOf(entered[0])
		}
	})
	unanswered, caveat := s.fleet.Refresh(ctx, w.Target.Repo)
	behind := slices.Contains(unanswered, s.cfg.Site)
	switch {
	case w.From == nil: // It starts with the latest, and cannot miss any.
		vouched.Sequence = math.MaxUint64
	case behind || w.From.After(vouched):
		vouched = *w.From
	}
	s.fleet.Read(func(t *registry.Table) { news = w.tagsIn(t, vouched, behind) })
	news.Unanswered, news.Caveat = unanswered, caveat
	return news
}

// tagsIn returns what a table says of the name, up to the first gap after a step. The digest does not depend on the watcher's place.
func (w Watch) tagsIn(t *registry.Table, vouched registry.Step, behind bool) News {
	news := News{Published: true, Conflicts: t.Conflicts(w.Target.Repo), Behind: behind}
	news.Digest = digestOf(behind, t.CountMoves(w.Target))
	for _, a := range t.Aliases(w.Target.Repo) {
		news.Aliases = append(news.Aliases, a.Alias)
	}
	for _, b := range slices.Backward(t.Unbroken(w.Target.Repo, vouched)) {
		step := registry.StepOf(b)
		retired := !b.Live() && len(news.Retired) < recentTags && t.Retired(b)
		if news.Digest = digestOf(news.Digest, step.Tag, step.Sequence, b.Live(), retired); retired {
			news.Retired = append(news.Retired, step.Tag)
		}
		switch ahead := w.From != nil && (step.After(*w.From) || step.Tag == w.From.Tag); {
		case b.Live() && (ahead || len(news.Tags) < recentTags):
			news.Tags = append(news.Tags, step)
		case ahead:
			news.Unpublished = append(news.Unpublished, step)
		}
	}
	slices.Reverse(news.Tags)
	slices.Reverse(news.Unpublished)
	return news
}

func digestOf(values ...any) uint64 {
	digest := fnv.New64a()
	_, _ = fmt.Fprintln(digest, values...)
	return digest.Sum64() | 1
}

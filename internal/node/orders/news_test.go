package orders

import (
	"fmt"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const policy = "team/policy"

// step returns a name's nth tag.
func step(n int) wire.Binding {
	id := manifest.Hash{byte(n), byte(n >> 8), 1}
	return wire.Binding{Name: policy, Tag: fmt.Sprint("t", n), ID: id, Sum: id, Sequence: uint64(n), Place: n, Generation: 2}
}

// news returns what a watcher that has printed the first tag hears next.
func (s *testSite) news(seen News) News {
	s.t.Helper()
	from := registry.StepOf(step(1))
	w := Watch{Target: source.Target{Repo: policy}, Seen: seen.Digest, From: &from}
	news, err := s.machines[0].service.AwaitNews(s.t.Context(), w, func(string) {})
	if err != nil {
		s.t.Fatal(err)
	}
	return news
}

func TestNewsHasNoGap(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		s.Learn(registry.Records(step(1))...)
		news := s.news(News{})
		s.committed, s.cutOff = registry.Records(step(2), step(3), step(4)), true
		s.Learn(registry.Records(step(2), step(4))...)
		if news = s.news(news); len(news.Tags) != 2 || !news.Behind {
			t.Fatalf("without the voters, the news is %+v", news)
		}
		s.cutOff = false
		if news = s.news(news); len(news.Tags) != 4 || news.Behind {
			t.Fatalf("with the voters, the news is %+v", news)
		}
		s.Learn(registry.Records(step(6))...)
		if news = s.news(news); !news.Live("t6") {
			t.Fatalf("after a tag that the voters lack too, the news is %+v", news)
		}
	})
}

func TestNewsHasEveryTagThatAWatcherIsBehind(t *testing.T) {
	onSite(t, 1, func(s *testSite) {
		for n := range recentTags + 5 {
			s.committed = append(s.committed, registry.Records(step(n+1))...)
		}
		if got := len(s.news(News{}).Tags); got != recentTags+5 {
			t.Errorf("the news has %d tags", got)
		}
	})
}

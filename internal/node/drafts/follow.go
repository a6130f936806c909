package drafts

import (
	"context"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/node/call"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
)

const (
	// followLinger is how long a name is still followed after its follower has stopped. A watcher stops between any two of its questions.
	followLinger = 2 * time.Second
	// askSpacing, for each member of the site, spaces a follower's questions. So a coordinator gets at most 5,000 a second.
	askSpacing = 200 * time.Microsecond
)

// follows are the names that this machine follows.
type follows struct {
	// hurry ends the pause before the next question.
	hurry chan struct{}

	mu sync.Mutex // guards what follows
	// byName has the filters of each name's followers. Names are in lower case, and none has no filter.
	byName map[string][]*source.Filter
	// interrupt ends the question that is under way, which lacks a name.
	interrupt context.CancelFunc
}

func newFollows() *follows {
	return &follows{hurry: make(chan struct{}, 1), byName: map[string][]*source.Filter{}, interrupt: func() {}}
}

// Follow has this machine take what a filter selects of a name's drafts, until stop is called. It does so only while it has the
// name's latest tag, since a draft would otherwise hold up the download of that.
func (s *Service) Follow(name string, filter source.Filter) (stop func()) {
	f, name := s.follows, strings.ToLower(name)
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byName[name] = append(f.byName[name], &filter); len(f.byName[name]) == 1 {
		f.interrupt()
	}
	return func() { time.AfterFunc(followLinger, func() { f.remove(name, &filter) }) }
}

func (f *follows) remove(name string, filter *source.Filter) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.byName[name] = slices.DeleteFunc(f.byName[name], func(other *source.Filter) bool { return other == filter }); len(f.byName[name]) == 0 {
		delete(f.byName, name)
	}
}

// names returns the names, and has interrupt called when there is another.
func (f *follows) names(interrupt context.CancelFunc) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.interrupt = interrupt
	return slices.Sorted(maps.Keys(f.byName))
}

func (f *follows) filters(name string) []*source.Filter {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.Clone(f.byName[strings.ToLower(name)])
}

// listen asks the coordinator for the drafts of the followed names, until the service stops. While there is none it sends nothing.
func (s *Service) listen() {
	for seen := uint64(0); s.ctx.Err() == nil; {
		ctx, interrupt := context.WithCancel(s.ctx)
		if names := s.follows.names(interrupt); len(names) == 0 {
			<-ctx.Done()
		} else if news, err := call.Coordinator(ctx, s.calls, &wire.AwaitDrafts{Names: names, Seen: seen}); err != nil {
			pause(ctx, retryPause, nil)
		} else {
			seen = news.Seen
			s.hearNews(news.Drafts)
			pause(ctx, askSpacing*time.Duration(s.host.SiteSize()+1), s.follows.hurry)
		}
		if ctx.Err() != nil { // The new name's drafts may be older than the last reply.
			seen = 0
		}
		interrupt()
	}
}

// hearNews has the files taken that some follower selects, if that is not behind.
func (s *Service) hearNews(drafts []wire.Draft) {
	ready := map[*source.Filter]bool{}
	isReady := func(name string, filter *source.Filter) bool {
		if _, known := ready[filter]; !known {
			ready[filter] = s.host.HasLatest(name, *filter)
		}
		return ready[filter]
	}
	for _, d := range drafts {
		filters := s.follows.filters(d.Name)
		s.taker.hear(d, func(path string) bool {
			return slices.ContainsFunc(filters, func(filter *source.Filter) bool { return filter.Match(path) && isReady(d.Name, filter) })
		})
	}
}

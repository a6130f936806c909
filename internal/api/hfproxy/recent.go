package hfproxy

import (
	"maps"
	"strings"
	"sync"
	"time"
)

// recentRepos is a set of repositories, each of which stays in it for a fixed time. Like the hub, it ignores case.
type recentRepos struct {
	life time.Duration

	mu    sync.Mutex
	added map[string]time.Time
}

func newRecentRepos(life time.Duration) *recentRepos {
	return &recentRepos{life: life, added: map[string]time.Time{}}
}

func (s *recentRepos) add(repo string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.DeleteFunc(s.added, func(_ string, at time.Time) bool { return time.Since(at) > s.life })
	s.added[strings.ToLower(repo)] = time.Now()
}

func (s *recentRepos) has(repo string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return time.Since(s.added[strings.ToLower(repo)]) < s.life
}

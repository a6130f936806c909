package hfproxy

import (
	"strings"
	"time"

	"github.com/jellydator/ttlcache/v3"
)

// maxRecent bounds a recentRepos, to which any caller can add.
const maxRecent = 1 << 14

// recentRepos is a set of repositories, each of which stays in it for a fixed time. Like the hub, it ignores case.
type recentRepos struct {
	set *ttlcache.Cache[string, struct{}]
}

func newRecentRepos(life time.Duration) *recentRepos {
	return &recentRepos{ttlcache.New(ttlcache.WithTTL[string, struct{}](life), ttlcache.WithCapacity[string, struct{}](maxRecent))}
}

func (s *recentRepos) add(repo string) {
	s.set.DeleteExpired()
	s.set.Set(strings.ToLower(repo), struct{}{}, ttlcache.DefaultTTL)
}

func (s *recentRepos) has(repo string) bool { return s.set.Has(strings.ToLower(repo)) }

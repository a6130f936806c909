package hub

import (
	"cmp"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/lab/history"
)

// policy says who may read a repository.
type policy struct {
	access Access
	tokens []string
}

// SetAccess changes who may read a repository, which must exist. One that is private to nobody looks deleted.
func (l *library) SetAccess(repo string, access Access, tokens ...string) {
	l.repos[repo].policy.Store(&policy{access, tokens})
}

// lookUp finds a revision that the caller may see, or answers why not.
func (x *exchange) lookUp(name, revision string) (*repo, *commit, bool) {
	r := x.hub.repos[name]
	if r == nil || (r.policy.Load().access == Private && !x.mayRead(r)) {
		status := http.StatusNotFound
		if x.token() == "" {
			status = http.StatusUnauthorized
		}
		x.fail(status, "RepoNotFound", "Repository not found")
		return nil, nil, false
	}
	c := x.hub.head(r, revision)
	if c == nil {
		x.fail(http.StatusNotFound, "RevisionNotFound", "Invalid rev id: "+revision)
		return nil, nil, false
	}
	return r, c, true
}

// lookUpFile finds a file that the caller may read, or answers why not.
func (x *exchange) lookUpFile(name, revision string) (*commit, entry, bool) {
	r, c, ok := x.lookUp(name, revision)
	if !ok || !x.passesGate(r) {
		return nil, entry{}, false
	}
	x.set("X-Repo-Commit", c.sha)
	e, ok := c.find(x.path)
	if !ok || x.spoil(RemoveFile) != nil {
		x.fail(http.StatusNotFound, "EntryNotFound", "Entry not found")
		return nil, entry{}, false
	}
	return c, e, true
}

// passesGate reports whether the caller may read a repository that it can see, or answers why not.
func (x *exchange) passesGate(r *repo) bool {
	if x.mayRead(r) {
		return true
	}
	status := http.StatusForbidden
	if x.token() == "" {
		status = http.StatusUnauthorized
	}
	x.fail(status, "GatedRepo", "Access to model "+r.name+" is restricted. You must have access to it and be authenticated to access it.")
	return false
}

func (x *exchange) mayRead(r *repo) bool {
	p := r.policy.Load()
	return p.access == Public || (x.token() != "" && slices.Contains(p.tokens, x.token()))
}

// bucket returns the hub's name for the quota of a class, and its limit. A
// class with no quota has no name.
func (q Quota) bucket(class history.Class) (name string, limit int) {
	switch class {
	case history.API:
		return "api", q.API
	case history.Resolve:
		return "resolvers", q.Resolve
	default:
		return "", 0
	}
}

func (q Quota) window() time.Duration { return cmp.Or(q.Window, 5*time.Minute) }

// quotas counts the requests of one site in the current window.
type quotas struct {
	mu    sync.Mutex
	reset time.Time
	spent map[[2]string]int // by bucket and token
}

// spend counts a request, and returns how long to wait if it is one too many.
func (s *quotas) spend(q Quota, class history.Class, token string) time.Duration {
	name, limit := q.bucket(class)
	if limit == 0 {
		return 0
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Now()
	if !now.Before(s.reset) {
		s.reset, s.spent = now.Add(q.window()), map[[2]string]int{}
	}
	key := [2]string{name, token}
	if s.spent[key]++; s.spent[key] > limit {
		return s.reset.Sub(now)
	}
	return 0
}

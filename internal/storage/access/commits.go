package access

import (
	"cmp"
	"sync"

	"github.com/kettle-swarm/kettle/internal/source"
)

// maxCommits bounds each half of a [Commits].
const maxCommits = 1 << 12

// Commits has the commit that each of some owners may stand for. Those who pulled it may be away when the origin has to be asked about it, so
// it travels with the pieces. It is not saved, and is believed only if it hashes to its owner. It is safe for concurrent use.
type Commits struct {
	mu          sync.Mutex
	late, early map[Owner]string
}

// Note takes the commits of the first few owners.
func (c *Commits) Note(owners []Owner, commits []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, commit := range commits[:min(len(commits), len(owners))] {
		if c.late == nil || len(c.late) == maxCommits {
			c.late, c.early = map[Owner]string{}, c.late
		}
		if source.IsCommit(commit) {
			c.late[owners[i]] = commit
		}
	}
}

// Of returns the commits of some owners, up to the last that is known.
func (c *Commits) Of(owners ...Owner) (commits []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for i, owner := range owners {
		if commit := cmp.Or(c.late[owner], c.early[owner]); commit != "" {
			commits = append(append(commits, make([]string, i-len(commits))...), commit)
		}
	}
	return commits
}

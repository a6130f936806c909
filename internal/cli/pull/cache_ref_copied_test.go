package pull_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/tests/knownissue"
)

func TestAnOutageLeavesNoOlderRefInACacheThatWasCopiedFromElsewhere(t *testing.T) {
	t.Parallel()
	cache := t.TempDir()
	ref, now := filepath.Join(cache, "models--org--model", "refs", "main"), time.Now().Truncate(time.Second)
	must(t, (&history{heads: []byte{2}}).pull(t, cache, "main"))
	copied := now.Add(-time.Minute)
	must(t, os.Chtimes(ref, copied, copied))

	// This fleet has seen only the later commit, before the cache was copied.
	outcome := (&history{heads: []byte{3}, taken: map[byte]time.Time{3: now.Add(-time.Hour)}}).pull(t, cache, "main")
	commit, err := os.ReadFile(ref)
	must(t, err)
	var bug error
	if outcome == nil && string(commit) == step(2).Commit() {
		bug = errors.New("the pull succeeded, and main still means the older commit")
	}
	knownissue.Expect(t, bug)
}

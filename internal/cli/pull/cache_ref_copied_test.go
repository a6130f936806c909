package pull_test

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/errcode"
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
	if string(commit) == step(2).Commit() && !errcode.Is(outcome, errcode.Unavailable) {
		t.Errorf("main still means the older commit, and the pull ends with %v", outcome)
	}
}

package source_test

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAFolderWithAChosenFileIsNeverPruned(t *testing.T) {
	patterns := rapid.SliceOfN(rapid.StringMatching(`([ab/*?]|\[!a\]){0,5}`), 0, 2)
	rapid.Check(t, func(t *rapid.T) {
		f := source.Filter{Include: patterns.Draw(t, "include"), Exclude: patterns.Draw(t, "exclude")}
		for _, folder := range []string{"a/", "b/", "ab/", "a/b/"} {
			for _, rest := range []string{"a", "b", "ab", "a/a", "b/a"} {
				if f.Prunes(folder) && f.Match(folder+rest) {
					t.Fatalf("%s is pruned, and %s in it is chosen", folder, rest)
				}
			}
		}
	})
}

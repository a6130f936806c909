package job

import (
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestEverySpellingOfAHeldNameMeansItsCommit(t *testing.T) {
	first, second := strings.Repeat("a", 40), strings.Repeat("b", 40)
	names := Names{}
	names.Add("Org/M", "main", first)
	names.Add("org/m", "refs/tags/v1", second)
	for text, want := range map[string]string{
		"org/m": first, "org/m@HEAD": first, "ORG/m@refs/heads/main": first, "org/m@aaaaaaa": first,
		"org/m@v1": second, "org/m@refs/heads/v1": "", "org/m@dev": "", "org/other": "",
	} {
		target, err := source.ParseTarget(text)
		if got := names.Commit(target); err != nil || got != want {
			t.Errorf("%s means %q (%v), want %q", text, got, err, want)
		}
	}
}

func TestTheDefaultBranchIsTheTargetThatNamesItInAnySpelling(t *testing.T) {
	var all []pull.Held
	for _, revision := range []string{"refs/tags/v1", "refs/heads/main"} {
		all = append(all, pull.Held{Target: source.Target{Repo: "org/m", Revision: revision}})
	}
	tag, branch := revisions(all[0], all), revisions(all[1], all)
	if slices.Contains(tag, "main") || !slices.Contains(tag, "v1") || !slices.Contains(branch, "main") {
		t.Errorf("the tag is called %v, and the branch %v", tag, branch)
	}
}

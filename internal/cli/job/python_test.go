package job

import (
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestANameCountsAsAnsweredNoLaterThanItsFirstLookup(t *testing.T) {
	t.Setenv("HOME", t.TempDir())
	t.Setenv("XDG_CACHE_HOME", "")
	t.Setenv(namesVariable, "")
	for name, c := range map[string]struct {
		taken []time.Duration
		want  time.Duration
	}{
		"the hub's clock is ahead":       {[]time.Duration{time.Minute}, 0},
		"the answer was remembered":      {[]time.Duration{-time.Hour}, -time.Hour},
		"a second target came by commit": {[]time.Duration{-3 * time.Second, time.Minute}, -3 * time.Second},
	} {
		var holds []pull.Held
		for _, taken := range c.taken {
			holds = append(holds, pull.Held{Target: source.Target{Repo: "org/m", Revision: "main"}, Listing: source.Listing{Taken: began.Add(taken)}})
		}
		var refs map[string]heldRef
		if err := json.Unmarshal([]byte(strings.TrimPrefix(pythonVariables(holds, nil)[0], refsVariable+"=")), &refs); err != nil {
			t.Fatal(err)
		}
		if got, want := refs["models/org/m@main"].Answered, began.Add(c.want).Unix(); got != want {
			t.Errorf("if %s, the name was answered at %d, not %d", name, got, want)
		}
	}
}

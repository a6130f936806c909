package cli

import (
	"slices"
	"testing"

	"github.com/spf13/pflag"

	"github.com/kettle-swarm/kettle/internal/node/fleet"
	"github.com/kettle-swarm/kettle/internal/wire/wiretest"
)

func TestHostPatternsMeanWhatTheyDoInAShell(t *testing.T) {
	for pattern, want := range map[string][]string{
		"gpu-[!1]": {"gpu-2"}, "gpu-[^1]": {"gpu-2"}, "gpu-[1-2]": {"gpu-1", "gpu-2"}, "gpu-1[0-9]": {"gpu-10"}, "*0": {"gpu-10"},
		"gpu-[10-20]": nil, "gpu-[01-9]": nil, "[!g]*": {},
	} {
		var s fleet.Selection
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		addSelectionFlags(flags, &s)
		err := flags.Set("host", pattern)
		got := slices.DeleteFunc([]string{"gpu-1", "gpu-2", "gpu-10"}, func(name string) bool { return !s.Hosts.Match(wiretest.Addr(1), name) })
		if (err != nil) != (want == nil) || !slices.Equal(got, want) {
			t.Errorf("%s selects %q, not %q: %v", pattern, got, want, err)
		}
	}
}

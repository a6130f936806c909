// Package serveargs lets a test or a scenario replace the flags that its harness gives a daemon, which refuses a flag that is given twice.
package serveargs

import (
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"github.com/kettle-swarm/kettle/internal/cli/config"
)

// KeepLast returns the arguments of `kettle serve` with only the last of each flag that takes one value.
func KeepLast(args []string) []string {
	known := pflag.NewFlagSet("serve", pflag.ContinueOnError)
	config.AddDaemonFlags(known)
	var groups [][]string // each a flag with its value, or another word
	place := map[*pflag.Flag]int{}
	for len(args) > 0 {
		name, _, joined := strings.Cut(args[0], "=")
		flag, words := known.Lookup(strings.TrimPrefix(name, "--")), 1
		if flag != nil && !joined && flag.NoOptDefVal == "" {
			words = min(2, len(args))
		}
		if earlier, repeated := place[flag]; repeated {
			groups[earlier] = nil
		}
		if flag != nil && !config.IsList(flag) {
			place[flag] = len(groups)
		}
		groups, args = append(groups, args[:words]), args[words:]
	}
	return slices.Concat(groups...)
}

package config

import (
	"fmt"

	"github.com/spf13/pflag"
)

// RefuseRepeats fails if a command line, which flags has parsed, gives a flag twice that takes one value. The parser would keep the last.
func RefuseRepeats(flags *pflag.FlagSet, args []string) error {
	again := pflag.NewFlagSet("", pflag.ContinueOnError)
	again.AddFlagSet(flags)
	given := map[*pflag.Flag]bool{}
	var repeated *pflag.Flag
	_ = again.ParseAll(args, func(f *pflag.Flag, _ string) error { // Any other mistake has been reported.
		if given[f] && !IsList(f) && repeated == nil {
			repeated = f
		}
		given[f] = true
		return nil
	})
	if repeated != nil {
		return fmt.Errorf("--%s is given twice, and takes one value; remove one of them", repeated.Name)
	}
	return nil
}

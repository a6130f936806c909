package cli

import (
	"errors"
	"slices"
	"strings"

	"github.com/spf13/pflag"
)

// refuseEmpty makes an empty value a mistake for those of some flags that a set has. It would else count as no flag at all,
// so that a variable which a script has not set would widen the command, or point it elsewhere.
func refuseEmpty(f *pflag.FlagSet, names ...string) {
	for _, name := range names {
		if flag := f.Lookup(name); flag != nil {
			flag.Value, flag.DefValue = nonEmpty{flag.Value}, strings.TrimPrefix(flag.DefValue, "[]")
		}
	}
}

type nonEmpty struct{ pflag.Value }

// Set implements pflag.Value.
func (v nonEmpty) Set(text string) error {
	if err := v.Value.Set(text); err != nil {
		return err
	}
	values := []string{text}
	if list, ok := v.Value.(pflag.SliceValue); ok {
		values = append(values, list.GetSlice()...)
	}
	if slices.ContainsFunc(values, func(value string) bool { return strings.TrimSpace(value) == "" }) {
		return errors.New("it cannot be empty")
	}
	return nil
}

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
			list, isList := flag.Value.(pflag.SliceValue)
			flag.Value, flag.DefValue = nonEmpty{flag.Value}, strings.TrimPrefix(flag.DefValue, "[]")
			if isList {
				flag.Value = nonEmptyList{flag.Value, list}
			}
		}
	}
}

type nonEmpty struct{ pflag.Value }

// nonEmptyList is a nonEmpty that is still known to be a list.
type nonEmptyList struct {
	pflag.Value
	pflag.SliceValue
}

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

package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"unicode"

	"github.com/BurntSushi/toml"
	"github.com/spf13/pflag"
)

// value is one setting as one source gives it.
type value struct {
	flag  *pflag.Flag
	texts []string
	where string // for errors
}

// apply sets the flags that no earlier source has set.
func apply(flags *pflag.FlagSet, values []value) error {
	for _, v := range values {
		if v.flag.Changed {
			continue
		}
		if len(v.texts) != 1 && !isList(v.flag) {
			return fmt.Errorf("%s takes one value, not a list", v.where)
		}
		for _, text := range v.texts {
			if err := flags.Set(v.flag.Name, text); err != nil {
				return fmt.Errorf("%s: %w", v.where, err)
			}
		}
	}
	return nil
}

func isList(f *pflag.Flag) bool {
	_, ok := f.Value.(pflag.SliceValue)
	return ok
}

func fromFlags(known, given *pflag.FlagSet) (values []value, _ error) {
	given.Visit(func(f *pflag.Flag) {
		v := value{known.Lookup(f.Name), []string{f.Value.String()}, "--" + f.Name}
		if list, ok := f.Value.(pflag.SliceValue); ok {
			v.texts = list.GetSlice()
		}
		if v.flag != nil {
			values = append(values, v)
		}
	})
	return values, nil
}

// fromEnvironment ignores unknown KETTLE_* variables, since Kubernetes invents
// some for any service named kettle.
func fromEnvironment(known, _ *pflag.FlagSet) (values []value, _ error) {
	known.VisitAll(func(f *pflag.Flag) {
		text := os.Getenv(variable(f.Name))
		if text == "" {
			return
		}
		v := value{f, []string{text}, variable(f.Name)}
		if isList(f) {
			v.texts = strings.FieldsFunc(text, func(r rune) bool { return r == ';' || unicode.IsSpace(r) })
		}
		values = append(values, v)
	})
	return values, nil
}

func variable(flag string) string {
	return "KETTLE_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

func fromFile(known, given *pflag.FlagSet) ([]value, error) {
	chosen := cmp.Or(given.Lookup(fileFlag).Value.String(), os.Getenv(variable(fileFlag)))
	path := cmp.Or(chosen, DefaultFile)
	text, err := os.ReadFile(path)
	if chosen == "" && errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read the settings: %w", err)
	}
	var table map[string]any
	if err := toml.Unmarshal(text, &table); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var values []value
	for _, key := range slices.Sorted(maps.Keys(table)) {
		f := known.Lookup(strings.ReplaceAll(key, "_", "-"))
		if f == nil {
			return nil, fmt.Errorf("%s: unknown setting %q; the settings are named after the flags in `kettle serve --help`", path, key)
		}
		values = append(values, value{f, texts(table[key]), path + ": " + key})
	}
	return values, nil
}

// texts spells a TOML value as it would be given to its flag. A table becomes
// one KEY=A,B for each of its keys.
func texts(v any) (out []string) {
	switch v := v.(type) {
	case []any:
		for _, item := range v {
			out = append(out, texts(item)...)
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(v)) {
			out = append(out, key+"="+strings.Join(texts(v[key]), ","))
		}
	default:
		out = []string{fmt.Sprint(v)}
	}
	return out
}

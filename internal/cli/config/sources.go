package config

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"regexp"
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

// apply sets the flags that no earlier source has set. A mistake in one does not keep the others from being set.
func apply(flags *pflag.FlagSet, values []value) (mistakes error) {
	for _, v := range values {
		if v.flag.Changed {
			continue
		}
		if len(v.texts) != 1 && !isList(v.flag) {
			mistakes = errors.Join(mistakes, fmt.Errorf("%s takes one value, not a list", v.where))
			continue
		}
		for _, text := range v.texts {
			if err := set(flags, v.flag, text); err != nil {
				mistakes = errors.Join(mistakes, fmt.Errorf("%s: %w", v.where, err))
			}
		}
	}
	return mistakes
}

// set takes a value with the spaces that people type around it, and after its commas.
func set(flags *pflag.FlagSet, f *pflag.Flag, text string) error {
	if text = strings.TrimSpace(text); isList(f) {
		text = spacedComma.ReplaceAllString(text, ",")
	}
	err := flags.Set(f.Name, text)
	if err != nil && f.Value.Type() == "bool" {
		return fmt.Errorf("want true or false, not %q", text)
	}
	return err
}

var spacedComma = regexp.MustCompile(`\s*,\s*`)

func isList(f *pflag.Flag) bool {
	_, ok := f.Value.(pflag.SliceValue)
	return ok
}

func fromFlags(known, given *pflag.FlagSet) (values []value) {
	given.Visit(func(f *pflag.Flag) {
		v := value{known.Lookup(f.Name), []string{f.Value.String()}, "--" + f.Name}
		if list, ok := f.Value.(pflag.SliceValue); ok {
			v.texts = list.GetSlice()
		}
		if v.flag != nil {
			values = append(values, v)
		}
	})
	return values
}

// fromEnvironment ignores unknown KETTLE_* variables, since Kubernetes invents
// some for any service named kettle.
func fromEnvironment(known *pflag.FlagSet) (values []value) {
	known.VisitAll(func(f *pflag.Flag) {
		text := os.Getenv(variable(f.Name))
		if text == "" {
			return
		}
		v := value{f, []string{text}, variable(f.Name)}
		if isList(f) {
			text = spacedComma.ReplaceAllString(text, ",")
			v.texts = strings.FieldsFunc(text, func(r rune) bool { return r == ';' || unicode.IsSpace(r) })
		}
		values = append(values, v)
	})
	return values
}

func variable(flag string) string {
	return "KETTLE_" + strings.ToUpper(strings.ReplaceAll(flag, "-", "_"))
}

// readFile returns the file of settings, or nothing if none was chosen and the default one does not exist.
func readFile(given *pflag.FlagSet) (path, text string, _ error) {
	chosen := cmp.Or(given.Lookup(fileFlag).Value.String(), os.Getenv(variable(fileFlag)))
	path = cmp.Or(chosen, DefaultFile)
	content, err := os.ReadFile(path)
	if chosen == "" && errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return path, string(content), err
}

// fromFile returns the settings that it understands, also if the file has mistakes.
func fromFile(known *pflag.FlagSet, path, text string) (values []value, mistakes error) {
	table, err := parseTOML(text)
	if err != nil {
		mistakes = fmt.Errorf("%s: %w", path, err)
	}
	for _, key := range slices.Sorted(maps.Keys(table)) {
		if f := known.Lookup(strings.ReplaceAll(key, "_", "-")); f != nil {
			values = append(values, value{f, texts(table[key]), path + ": " + key})
		} else {
			mistakes = errors.Join(mistakes, fmt.Errorf(
				"%s: unknown setting %q; the settings are named after the flags in `kettle serve --help`", path, key))
		}
	}
	return values, mistakes
}

// parseTOML leaves out the lines that it cannot parse, and returns the error of the first. Otherwise one missing quote
// would hide where the daemon is, and that the machine belongs to a site.
func parseTOML(text string) (table map[string]any, first error) {
	for lines := strings.Split(text, "\n"); ; {
		_, err := toml.Decode(strings.Join(lines, "\n"), &table)
		first = cmp.Or(first, err)
		bad, failed := errors.AsType[toml.ParseError](err)
		if !failed {
			return table, first
		}
		at := min(max(bad.Position.Line, 1), len(lines)) - 1
		lines = slices.Delete(lines, at, at+1)
	}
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

package config

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
	"unicode"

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
	empty := map[*pflag.Flag]string{}
	for _, v := range values {
		if v.flag.Changed {
			continue
		}
		if len(v.texts) == 0 {
			empty[v.flag] = v.where
		} else if first, ok := empty[v.flag]; ok { // That may mean "none", or be a shell's variable that was not set.
			mistakes = errors.Join(mistakes, fmt.Errorf("%s is empty, but %s is not; remove one of them", first, v.where))
		}
		if len(v.texts) != 1 && !IsList(v.flag) {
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
	if text = strings.TrimSpace(text); IsList(f) {
		text = spacedComma.ReplaceAllString(text, ",")
	}
	err := flags.Set(f.Name, text)
	if err != nil && f.Value.Type() == "bool" {
		return fmt.Errorf("want true or false, not %q", text)
	}
	return err
}

var spacedComma = regexp.MustCompile(`\s*,\s*`)

// IsList reports whether a flag may be given several times.
func IsList(f *pflag.Flag) bool {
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
		if IsList(f) {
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

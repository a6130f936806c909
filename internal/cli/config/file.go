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
	"strconv"
	"strings"

	"github.com/BurntSushi/toml"
	"github.com/spf13/pflag"
)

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
		v := value{flag: setting(known, key), where: path + ": " + key}
		switch {
		case v.flag == nil:
			err = fmt.Errorf("unknown setting %q; the settings are named after the flags in `kettle serve --help`", key)
		case slices.ContainsFunc(values, func(earlier value) bool { return earlier.flag == v.flag }):
			err = fmt.Errorf("%s is set twice, with dashes and with underscores", v.flag.Name)
		default:
			v.texts, err = texts(table[key], text)
			err = cmp.Or(checkSection(known, key, table[key], text), err)
		}
		if err != nil {
			mistakes = errors.Join(mistakes, fmt.Errorf("%s: %w", path, err))
			continue
		}
		values = append(values, v)
	}
	return values, mistakes
}

func setting(known *pflag.FlagSet, key string) *pflag.Flag {
	return known.Lookup(strings.ReplaceAll(key, "_", "-"))
}

// checkSection refuses a setting below a heading such as [remote]. TOML makes it an entry of that table, and the end of the file
// is where people add settings.
func checkSection(known *pflag.FlagSet, name string, v any, file string) error {
	entries, _ := v.(map[string]any)
	heading := regexp.MustCompile(`(?m)^\W*\[\W*` + regexp.QuoteMeta(name) + `\W*\]`)
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		if setting(known, key) != nil && heading.MatchString(file) {
			return fmt.Errorf(`the setting %s is below [%s], and would be an entry of it; move it above, or if it is an entry, write %[2]s = ["%[1]s=..."]`,
				key, name)
		}
	}
	return nil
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

// texts spells a TOML value of a file as it would be given to its flag. A table becomes one KEY=A,B for each of its keys.
func texts(v any, file string) (out []string, mistake error) {
	switch v := v.(type) {
	case []any:
		for _, item := range v {
			inner, err := texts(item, file)
			out, mistake = append(out, inner...), cmp.Or(mistake, err)
		}
	case map[string]any:
		for _, key := range slices.Sorted(maps.Keys(v)) {
			inner, err := texts(v[key], file)
			if n, whole := v[key].(int64); whole {
				inner = []string{spellingOfEntry(key, n, file)}
			}
			out, mistake = append(out, key+"="+strings.Join(inner, ",")), cmp.Or(mistake, err)
		}
	case float64:
		if out = spellings(v, file); len(out) != 1 {
			mistake = fmt.Errorf("put quotes around each number that equals %v, so that it stays as it is written", v)
		}
	default:
		out = []string{fmt.Sprint(v)}
	}
	return out, mistake
}

// spellings returns the ways in which a file writes a fraction. The parser keeps only its value, but version 12.10 is not 12.1.
func spellings(number float64, file string) (found []string) {
	for _, word := range regexp.MustCompile(`[\w.+-]+`).FindAllString(file, -1) {
		n, err := strconv.ParseFloat(strings.ReplaceAll(word, "_", ""), 64)
		if err == nil && n == number && strings.ContainsAny(word, ".eE") && !slices.Contains(found, word) {
			found = append(found, word)
		}
	}
	return found
}

// spellingOfEntry returns a table's whole number as the file writes it, since device 0x2330 is not called 9008.
func spellingOfEntry(key string, number int64, file string) string {
	for _, match := range regexp.MustCompile(`\b`+regexp.QuoteMeta(key)+`["']?\s*=\s*([\w+-]+)`).FindAllStringSubmatch(file, -1) {
		if n, err := strconv.ParseInt(match[1], 0, 64); err == nil && n == number {
			return match[1]
		}
	}
	return strconv.FormatInt(number, 10)
}

package scenario

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/BurntSushi/toml"
)

const defaultTimeout = 5 * time.Minute

// Load reads a scenario file, as [Parse] does.
func Load(path string, overrides ...string) (*Scenario, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s, err := Parse(strings.TrimSuffix(filepath.Base(path), ".toml"), text, overrides...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse reads and checks a scenario. An override is KEY=VALUE, where KEY is a
// dotted path: "links.origin" for a key of a table, "site.nodes" for a key of
// every entry in a list, and "site.0.nodes" or "site.NAME.nodes" for one entry.
func Parse(name string, text []byte, overrides ...string) (*Scenario, error) {
	text, err := override(text, overrides)
	if err != nil {
		return nil, err
	}
	s := &Scenario{Name: name}
	meta, err := toml.Decode(string(text), s)
	if err != nil {
		return nil, err
	}
	if unknown := meta.Undecoded(); len(unknown) > 0 {
		return nil, fmt.Errorf("unknown key %q: docs/reference/lab.md lists the keys", unknown[0].String())
	}
	s.Timeout = cmp.Or(s.Timeout, defaultTimeout)
	s.Remote = s.Remote || s.WANRate > 0
	if err := s.check(); err != nil {
		return nil, err
	}
	return s, nil
}

func override(text []byte, overrides []string) ([]byte, error) {
	if len(overrides) == 0 {
		return text, nil // keep the line numbers in errors true
	}
	tree := map[string]any{}
	if err := toml.Unmarshal(text, &tree); err != nil {
		return nil, err
	}
	for _, o := range overrides {
		key, value, ok := strings.Cut(o, "=")
		if !ok {
			return nil, fmt.Errorf("override %q: write it as KEY=VALUE", o)
		}
		if err := set(tree, strings.Split(key, "."), literal(value)); err != nil {
			return nil, fmt.Errorf("override %q: %w", o, err)
		}
	}
	return toml.Marshal(tree)
}

// literal reads text as a TOML value if it is one, and else as a string.
func literal(text string) any {
	var parsed struct{ Value any }
	if _, err := toml.Decode("value = "+text, &parsed); err != nil {
		return text
	}
	return parsed.Value
}

func set(table map[string]any, path []string, value any) error {
	key, rest := path[0], path[1:]
	if len(rest) == 0 {
		table[key] = value
		return nil
	}
	switch child := table[key].(type) {
	case nil:
		created := map[string]any{}
		table[key] = created
		return set(created, rest, value)
	case map[string]any:
		return set(child, rest, value)
	case []map[string]any:
		return setEntries(child, rest, value)
	default:
		return fmt.Errorf("%q has no keys of its own", key)
	}
}

func setEntries(entries []map[string]any, path []string, value any) error {
	if len(path) == 1 {
		for _, entry := range entries {
			entry[path[0]] = value
		}
		return nil
	}
	for i, entry := range entries {
		if path[0] == strconv.Itoa(i) || path[0] == entry["name"] {
			return set(entry, path[1:], value)
		}
	}
	return fmt.Errorf("there is no entry %q", path[0])
}

package source

import "testing"

func TestPatterns(t *testing.T) {
	for _, c := range []struct {
		pattern, path string
		want          bool
	}{
		{"*.json", "deep/down/config.json", true},
		{"*.json", "config.json.bak", false},
		{"config.json", "onnx/config.json", false},
		{"onnx/", "onnx/a/b", true},
		{"onnx", "onnx/a", false},
		{"a?b", "a/b", true},
		{"?", "é", true},
		{"*.BIN", "a.bin", false},
		{"*a*b**", "aabab", true},
		{"m-0[1-3].bin", "m-02.bin", true},
		{"m-0[!1-3].bin", "m-02.bin", false},
		{"[^a]", "^", true},
		{"[]]", "]", true},
		{"[!]]", "a", true},
		{"[!]", "[!]", true},
		{"[a-]", "-", true},
		{"[z-a]", "m", false},
		{"a[", "a[", true},
		{`a\*`, `a\b`, true},
		{"", "a", false},
	} {
		if got := (Filter{Include: []string{c.pattern}}).Match(c.path); got != c.want {
			t.Errorf("%q on %q: got %v", c.pattern, c.path, got)
		}
	}
}

func TestExcludeBeatsInclude(t *testing.T) {
	f := Filter{Include: []string{"*.bin", "*.json"}, Exclude: []string{"old/"}}
	for path, want := range map[string]bool{"a.bin": true, "b.json": true, "old/a.bin": false, "c.txt": false} {
		if f.Match(path) != want {
			t.Errorf("%s: want %v", path, want)
		}
	}
}

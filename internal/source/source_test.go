package source

import (
	"encoding/json"
	"net/url"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
)

// The fixed answers for keys and URLs are in tests/conformance.

func TestParseTarget(t *testing.T) {
	id := manifest.Hash{0xab}
	for text, want := range map[string]Target{
		"org/model":                  {Repo: "org/model", Revision: "main"},
		"gpt2":                       {Repo: "gpt2", Revision: "main"},
		"Org/Model-3.1_8B@refs/pr/7": {Repo: "Org/Model-3.1_8B", Revision: "refs/pr/7"},
		"HTTP://Host:80/m@1.bin#x":   {URL: "http://host/m@1.bin"},
		id.String():                  {ID: id},
		strings.ToUpper(id.String()): {ID: id},
		id.String() + "@main":        {Repo: id.String(), Revision: "main"},
	} {
		if got, err := ParseTarget(text); got != want || err != nil {
			t.Errorf("ParseTarget(%q) = %#v, %v; want %#v", text, got, err, want)
		}
	}
	for _, text := range []string{
		"", "a/b/c", "/a", "a/", "../a", "a/..", "./model", "a b", "a?b", "@main", "a@", "a@../b", "a@b//c", "a@b\n",
		"ftp://host/a", manifest.Hash{}.String(), strings.Repeat("a", 97),
	} {
		if got, err := ParseTarget(text); !errcode.Is(err, errcode.Invalid) {
			t.Errorf("ParseTarget(%q) = %#v, %v; want it refused as invalid", text, got, err)
		}
	}
}

func TestAPasswordIsRefusedWithoutBeingRepeated(t *testing.T) {
	if _, err := ParseTarget("https://me:secret@host/a"); err == nil || strings.Contains(err.Error(), "secret") {
		t.Fatalf("got %v", err)
	}
}

func TestKeysSurviveJSON(t *testing.T) {
	for _, key := range []Key{{}, {SHA256, manifest.Hash{31: 1}, 0}, {GitBlob, manifest.Hash{19: 1}, 7}, {URL, manifest.Hash{1}, MaxSize}} {
		var got Key
		data, _ := json.Marshal(key)
		if err := json.Unmarshal(data, &got); got != key || err != nil {
			t.Errorf("%v became %s, then %v, %v", key, data, got, err)
		}
	}
	// Its text would be that of another key.
	if key := (Key{GitBlob, manifest.Hash{20: 1}, 7}); key.Valid() {
		t.Errorf("%v is valid", key)
	}
}

func FuzzParseTarget(f *testing.F) {
	for _, text := range []string{"org/name@refs/pr/1", "HTTPS://H:0443/a/%2e%2E/%7e b?c d#e", "http://[::1]:8/", manifest.Hash{1}.String()} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		target, err := ParseTarget(text)
		if err != nil {
			return
		}
		if again, err := ParseTarget(target.String()); again != target || err != nil {
			t.Fatalf("%q is %#v, but its text is %#v, %v", text, target, again, err)
		}
		// What net/http requests must be what the key was made from.
		if parsed, err := url.Parse(target.URL); err == nil && parsed.String() != target.URL {
			t.Fatalf("net/url respells %q as %q", target.URL, parsed)
		}
	})
}

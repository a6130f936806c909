package httpfile

import (
	"net/url"
	"testing"
)

func TestFileName(t *testing.T) {
	for path, want := range map[string]string{
		"/a/b.bin?c/d": "b.bin",
		"/a%20b":       "a b",
		"/..%2F..%2Fa": "a",
		"/a%5Cb%0A":    "a_b_",
		"/%2E%2E":      fallbackName,
		"/.git":        fallbackName,
		"/a/":          fallbackName,
		"":             fallbackName,
	} {
		u, err := url.Parse("http://host" + path)
		if err != nil {
			t.Fatal(err)
		}
		if got := fileName(u); got != want {
			t.Errorf("fileName(%q) = %q, want %q", path, got, want)
		}
	}
}

package source_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestOrigins(t *testing.T) {
	origins, err := source.ParseOrigins([]string{"https://Files.example/", "https://*.cdn.example", "http://10.0.0.1:8080"})
	if err != nil {
		t.Fatal(err)
	}
	for url, want := range map[string]bool{
		"https://files.example:443/a?b": true, "https://a.b.cdn.example/": true, "http://10.0.0.1:8080": true,
		"http://files.example/": false, "https://files.example:444/": false, "https://files.example.evil/": false,
		"https://files.example@evil/": false, "https://evil/.cdn.example": false, "https://evil?.cdn.example": false,
		"https://evilcdn.example/": false, "https://a.cdn.example:22/": false, "http://10.0.0.1/": false, "": false,
	} {
		if origins.Allows(url) != want {
			t.Errorf("%q: allowed is %v", url, !want)
		}
	}
	for _, pattern := range []string{"files.example", "https://files.example/only/here", "https://*", "ftp://files.example"} {
		if _, err := source.ParseOrigins([]string{pattern}); err == nil {
			t.Errorf("%q was accepted", pattern)
		}
	}
}

package source_test

import (
	"testing"

	"github.com/kettle-swarm/kettle/internal/source"
)

func TestAHubIsNamedByItsHostPortAndPathUnlessTheOperatorNamesIt(t *testing.T) {
	for _, c := range []struct{ given, url, want string }{
		{"", "https://Hub.example/", "hub.example"},
		{"", "https://hub.example:443", "hub.example"},
		{"", "https://Hub.example:443/api/Team-A/", "hub.example/api/Team-A"},
		{"", "http://user:secret@hub.example/a b", "hub.example:80/a%20b"},
		{"Hub.example:443/api/Team-A/", "http://10.0.0.1", "hub.example/api/Team-A"},
		{"", "http://hub.example", "hub.example:80"},
		{"", "http://[::1]:8080", "[::1]:8080"},
		{"hub.example:443", "http://10.0.0.1", "hub.example"},
		{"Models", "http://10.0.0.1", "models"},
	} {
		if got := source.HubName(c.given, c.url); got != c.want {
			t.Errorf("%q at %s is named %q, want %q", c.given, c.url, got, c.want)
		}
	}
}

package inventory

import (
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

func TestAnIdentifierMeansAPartUnderAFormerName(t *testing.T) {
	var s Snapshot
	whole := Release{Title: Title{Name: "org/new", Version: strings.Repeat("a", 40)}, ID: manifest.Hash{1}, Entire: true, Realm: "same"}
	synonyms := s.Synonyms([]Release{whole}, []string{whole.ID.String()})
	for realm, want := range map[string]bool{"same": true, "a fork's": false, "": false} {
		part := Release{Title: Title{Name: "org/old", Version: whole.Version}, Realm: realm}
		if slices.ContainsFunc(synonyms, func(name string) bool { return s.Names(part, name) }) != want {
			t.Errorf("a part with the realm %q is meant: %v", realm, !want)
		}
	}
}

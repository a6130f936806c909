package inventory_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
)

func key(n byte) source.Key {
	return source.Key{Kind: source.SHA256, Digest: manifest.Hash{n}, Size: 1}
}

func release(repo, commit, revision string, private bool, files ...byte) inventory.Release {
	l := source.Listing{Repo: repo, Commit: strings.Repeat(commit, 40), Private: private}
	for _, n := range files {
		l.Files = append(l.Files, source.Entry{Path: string('a' + n), Key: key(n)})
	}
	return inventory.NewRelease(l, strings.Fields(revision), manifest.Hash{})
}

func snapshot() *inventory.Snapshot {
	s := &inventory.Snapshot{Files: map[source.Key]inventory.File{}}
	for n := range byte(5) {
		s.Files[key(n)] = inventory.File{File: evict.File{Key: key(n)}, Sealed: true}
	}
	s.Add(release("org/model", "a", "", false, 0, 1))
	s.Add(release("org/model", "b", "main", false, 1, 2))
	s.Add(release("org/secret", "c", "main", true, 3))
	s.Add(release("org/evicted", "d", "main", false, 9))
	return s
}

func TestSelect(t *testing.T) {
	for _, c := range []struct {
		name     string
		operator bool
		want     string // empty for an error
	}{
		{"", true, "org/model@a org/model@b org/secret@c (unlisted)@"},
		{"", false, "org/model@a org/model@b (private)@ (unlisted)@"},
		{"org/model", false, "org/model@a org/model@b"},
		{"org/model@main", false, "org/model@b"},
		{"org/model@aaaaaaa", false, "org/model@a"},
		{"aaaaaaa", false, "org/model@a"},
		{"aaaaaa", false, ""},
		{"0000000", false, ""},
		{"org/mod", false, ""},
		{"org/evicted", true, ""},
		{"org/secret", true, "org/secret@c"},
		{"org/secret", false, ""},
		{"ccccccc", false, ""},
	} {
		releases, err := snapshot().Select(strings.Fields(c.name), c.operator)
		var got []string
		for _, r := range releases {
			got = append(got, r.Name+"@"+r.Version[:min(1, len(r.Version))])
		}
		if !slices.Equal(got, strings.Fields(c.want)) || (err != nil) != (c.want == "") {
			t.Errorf("%q, operator %t: got %v, %v; want %s", c.name, c.operator, got, err, c.want)
		}
	}
}

func TestAPartThatWasPulledByItsIdentifierCanBeNamedByIt(t *testing.T) {
	whole, part := release("org/model", "e", "", false, 0, 1, 2), release("org/model", "e", "", false, 0, 1)
	whole.ID, part.ID = manifest.Hash{0x11}, manifest.Hash{0x22}
	for _, order := range [][]inventory.Release{{whole, part}, {part, whole}} {
		s := snapshot()
		for _, r := range order {
			s.Add(r)
		}
		for _, r := range order {
			got, err := s.Select([]string{r.ID.String()}, true)
			if err != nil || len(got) != 1 || s.Names(got[0], r.ID.String()) != (r.ID == whole.ID) {
				t.Errorf("%s chose %v: %v", r.ID, got, err)
			}
		}
	}
}

func TestOthersHoldOnToASharedFile(t *testing.T) {
	s := snapshot()
	chosen, _ := s.Select([]string{"org/model@main"}, true)
	if others := s.Others(chosen); !others[key(1)] || others[key(2)] {
		t.Errorf("others list %v", others)
	}
}

package inventory

import (
	"strings"
	"testing"

	"github.com/kettle-swarm/kettle/internal/core/evict"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

func TestANameIsReadAsAPullReadsIt(t *testing.T) {
	s := Snapshot{Files: map[source.Key]File{}}
	add := func(l source.Listing, revision string, digests ...byte) {
		for _, d := range digests {
			key := source.Key{Kind: source.SHA256, Digest: manifest.Hash{d}, Size: 1}
			l.Files = append(l.Files, source.Entry{Path: string('a' + rune(d)), Key: key})
			s.Files[key] = File{File: evict.File{Key: key, ID: manifest.Hash{0xf0 + d}}, Sealed: true}
		}
		s.Add(NewRelease(l, []string{revision}, manifest.Hash{}))
	}
	add(source.Listing{Repo: "org/m", Commit: strings.Repeat("a", 40)}, "main", 1, 2, 3)
	add(source.Listing{Repo: "org/m", Commit: strings.Repeat("b", 40)}, "refs/tags/v1", 1, 4)
	add(source.Listing{URL: "https://host/w.bin"}, "", 5)
	add(source.Listing{URL: "https://host/w.bin#sha256=" + manifest.Hash{6}.String()}, "", 6)
	add(source.Listing{URL: "s3://bucket/run#1/", Commit: strings.Repeat("c", 40)}, "", 7)
	for name, want := range map[string]string{
		"org/m":                  "aa bb",
		"Org/M":                  "aa bb",
		"hf://models/org/m":      "aa bb",
		"org/m@HEAD":             "aa",
		"ORG/m@refs/heads/main":  "aa",
		"org/m@v1":               "bb",
		"org/m@BBBBBBB":          "bb",
		"org/m@refs/heads/v1":    "",
		"hf://org/m/b":           "",
		"HTTPS://host:443/w.bin": "05 06",
		"https://host/w.bin#sha256=" + manifest.Hash{5}.String(): "05",
		"S3://bucket/run#1":          "cc",
		"s3://bucket/run":            "",
		manifest.Hash{0xf3}.String(): "aa",
		manifest.Hash{0xf1}.String(): "bb", // Both have it, and one is enough.
	} {
		chosen, _ := s.Select([]string{name}, true)
		var got []string
		for _, r := range chosen {
			got = append(got, r.Version[:2])
		}
		if strings.Join(got, " ") != want {
			t.Errorf("%s chooses %v, want %s", name, got, want)
		}
	}
}

func TestAnAdditionOfUnknownIdentifierEndsOnlyIfNothingElseCanBeMeant(t *testing.T) {
	key, file := source.Key{Kind: source.SHA256, Digest: manifest.Hash{1}, Size: 1}, manifest.Hash{0xf1}
	s := Snapshot{Files: map[source.Key]File{key: {File: evict.File{Key: key, ID: file}, Sealed: true}}}
	for _, step := range []struct {
		path    string
		printed manifest.Hash
		want    string // empty for a refusal
	}{{"a", manifest.Hash{}, "a"}, {"b", manifest.Hash{}, ""}, {"c", file, "c"}} {
		r := NewRelease(source.Listing{Files: []source.Entry{{Path: step.path, Key: key}}}, nil, manifest.Hash{step.path[0]})
		r.Additions = []Addition{{ID: step.printed}}
		s.Add(r)
		named, err := s.AdditionsNamed(s.Releases, file.String())
		var got strings.Builder
		for _, r := range named {
			got.WriteString(r.Name)
		}
		if got.String() != step.want || (err != nil) != (step.want == "") {
			t.Errorf("once %s is added, the file's identifier ends %q: %v", step.path, got.String(), err)
		}
	}
}

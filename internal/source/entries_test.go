package source

import (
	"slices"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

func FuzzEntries(f *testing.F) {
	key := Key{Kind: SHA256, Digest: manifest.Hash{1, 2}, Size: 1 << 40}
	files := []Entry{
		{Path: "a/ü", Key: key},
		{Path: "b", Key: key, Root: manifest.Hash{3}, GitOID: "0123"},
		{Path: "c", Key: key, ETag: `"x"`, Modified: "then", OwnerOnly: true, Unranged: true},
	}
	whole := AppendEntries(nil, files)
	if got, err := ParseEntries(whole); err != nil || !slices.Equal(got, files) {
		f.Fatalf("got %+v (%v)", got, err)
	}
	for length := range whole {
		if _, err := ParseEntries(whole[:length]); err == nil {
			f.Fatalf("the first %d bytes pass for a list", length)
		}
	}
	f.Add(whole)
	f.Fuzz(func(t *testing.T, b []byte) {
		if first, err := ParseEntries(b); err == nil {
			if again, err := ParseEntries(AppendEntries(nil, first)); err != nil || !slices.Equal(first, again) {
				t.Errorf("%+v comes back as %+v (%v)", first, again, err)
			}
		}
	})
}

package manifest

import (
	"crypto/sha256"
	"fmt"
	"slices"
)

// ReleaseEntry is all that a release's identifier says about one file.
type ReleaseEntry struct {
	Path string
	Size int64
	// Root is the pieces root. That of an empty file is ignored.
	Root Hash
}

// ReleaseFile is one file of a release, with its piece hashes.
type ReleaseFile struct {
	ReleaseEntry
	// Pieces has one hash for each piece of ReleaseLayoutOf(Size).
	Pieces []Hash
}

// Release is the manifest of a set of named files. Make one with NewRelease,
// and do not modify it.
type Release struct {
	// Files are in the order of ComparePaths.
	Files []ReleaseFile
}

// NewRelease returns the manifest of files given in any order.
func NewRelease(files []ReleaseFile) (Release, error) {
	for _, f := range files {
		if err := checkLayer(ReleaseLayoutOf(f.Size), f.Root, f.Pieces); err != nil {
			return Release{}, fmt.Errorf("path %q: %w", f.Path, err)
		}
	}
	r := Release{Files: slices.Clone(files)}
	slices.SortFunc(r.Files, func(a, b ReleaseFile) int { return ComparePaths(a.Path, b.Path) })
	if err := checkEntries(r.Entries()); err != nil {
		return Release{}, err
	}
	return r, nil
}

// Entries returns the files without their piece hashes.
func (r Release) Entries() []ReleaseEntry {
	entries := make([]ReleaseEntry, len(r.Files))
	for i, f := range r.Files {
		entries[i] = f.ReleaseEntry
	}
	return entries
}

// ID returns the release's identifier.
func (r Release) ID() Hash { return sha256.Sum256(appendReleaseInfo(nil, r.Entries())) }

// Encode implements Manifest.
func (r Release) Encode(webseeds ...string) []byte {
	layers := make([]layer, len(r.Files))
	for i, f := range r.Files {
		layers[i] = layer{f.Root, f.Pieces}
	}
	return encode(appendReleaseInfo(nil, r.Entries()), layers, webseeds)
}

// ReleaseID returns the identifier of a release whose files are given in any
// order. It needs no piece hashes.
func ReleaseID(entries []ReleaseEntry) (Hash, error) {
	if err := checkEntries(entries); err != nil {
		return Hash{}, err
	}
	sorted := InOrder(entries, func(a, b ReleaseEntry) int { return ComparePaths(a.Path, b.Path) })
	return sha256.Sum256(appendReleaseInfo(nil, sorted)), nil
}

func checkEntries(entries []ReleaseEntry) error {
	paths := make([]string, len(entries))
	for i, e := range entries {
		paths[i] = e.Path
		if err := checkSize(e.Size); err != nil {
			return fmt.Errorf("path %q: %w", e.Path, err)
		}
		if e.Size > 0 && e.Root.IsZero() {
			return &PathError{Path: e.Path, Rule: "the pieces root is missing"}
		}
	}
	return CheckPaths(paths)
}

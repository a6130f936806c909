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

// ReleaseID returns the identifier of a release whose files are given in any
// order. It needs no piece hashes.
func ReleaseID(entries []ReleaseEntry) (Hash, error) {
	sorted, err := sortEntries(entries)
	if err != nil {
		return Hash{}, err
	}
	return sha256.Sum256(appendReleaseInfo(nil, sorted)), nil
}

// sortEntries checks a release's entries and returns a copy in tree order.
func sortEntries(entries []ReleaseEntry) ([]ReleaseEntry, error) {
	paths := make([]string, len(entries))
	for i, e := range entries {
		paths[i] = e.Path
		if err := checkSize(e.Size); err != nil {
			return nil, fmt.Errorf("path %q: %w", e.Path, err)
		}
		if e.Size > 0 && e.Root.IsZero() {
			return nil, fmt.Errorf("path %q: the pieces root is missing", e.Path)
		}
	}
	if err := CheckPaths(paths); err != nil {
		return nil, err
	}
	sorted := slices.Clone(entries)
	slices.SortFunc(sorted, func(a, b ReleaseEntry) int { return ComparePaths(a.Path, b.Path) })
	return sorted, nil
}

package convert

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/catalog"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// markAdditions marks the listings of format 1, which did not say what was added. One with no origin that has never been
// published can only be an addition's.
func markAdditions(f Folder) error {
	published, err := publishedSums(f)
	if err != nil {
		return err
	}
	listings, err := catalog.Open(filepath.Join(f.Data, "catalog"))
	if err != nil {
		return err
	}
	for item := range listings.All() {
		if item.Origin() == source.NoOrigin && !published[item.Sum()] {
			if err := listings.MarkAdded(item); err != nil {
				return err
			}
		}
	}
	return nil
}

// publishedSums returns the sums of the lists of files that have ever had a tag, by the log of formats 1 and 2.
func publishedSums(f Folder) (map[manifest.Hash]bool, error) {
	text, err := os.ReadFile(filepath.Join(f.Data, "names", "bindings"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	type binding struct {
		Sum manifest.Hash `json:"sum"`
	}
	sums := map[manifest.Hash]bool{}
	for line := range bytes.Lines(text) {
		if b, sound := vfs.DecodeLine[binding](line); sound {
			sums[b.Sum] = true
		}
	}
	return sums, nil
}

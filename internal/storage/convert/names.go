package convert

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/kettle-swarm/kettle/internal/core/names"
	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/tablelog"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// convertBindings copies the log of bindings into the table that the voters keep. The keepers' promises need no change.
func convertBindings(f Folder) error {
	table, err := readNames(f)
	// The file of the earlier electorate shows that the site had a namespace, even if this machine has heard of no tag.
	_, unused := os.Lstat(filepath.Join(f.Data, "names", "votes"))
	if err != nil || table.Empty() && unused != nil {
		return err
	}
	return inherit(f, slices.Collect(table.Records()), names.Note{Inherited: true})
}

// readNames returns the table in the log of formats 1 and 2, each of whose lines has the fields of today's binding, or fewer.
// It adds what a conversion that was cut off has moved already.
func readNames(f Folder) (*registry.Table, error) {
	text, err := os.ReadFile(filepath.Join(f.Data, "names", "bindings"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	var table registry.Table
	for line := range bytes.Lines(text) {
		if b, sound := record.ParseLine[wire.Binding](line); sound {
			table.Merge(b)
		}
	}
	_, moved, err := tablelog.Open(f.FS, f.Data)
	for _, r := range moved.Records {
		table.MergeRecord(r)
	}
	return &table, err
}

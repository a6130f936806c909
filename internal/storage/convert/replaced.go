package convert

import (
	"os"
	"path/filepath"
)

// removeReplaced deletes the records of formats 1 and 2 that today's have replaced. The endpoint's ledgers go too, and
// so does the earlier electorate.
func removeReplaced(f Folder) error {
	if err := convertServed(f); err != nil {
		return err
	}
	for _, name := range []string{"served", "names/votes", "names/draft", "names/bindings"} {
		if err := os.RemoveAll(filepath.Join(f.Data, name)); err != nil {
			return err
		}
	}
	return pinsFile(f).Remove()
}

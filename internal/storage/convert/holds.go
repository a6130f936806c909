package convert

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/kettle-swarm/kettle/internal/storage/record"
)

// convertHolds writes the second copy of each hold's record, from which the node mends the first. The fields are the same. So are
// the jobs' locks, which running jobs keep: format 1 had one that was never marked, and format 2 marked them with a text.
func convertHolds(f Folder) error {
	holds, err := os.ReadDir(filepath.Join(f.Data, "holds"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, hold := range holds {
		if !hold.IsDir() || strings.HasPrefix(hold.Name(), ".") {
			continue
		}
		path := filepath.Join(f.Data, "holds", hold.Name(), ".record")
		text, err := os.ReadFile(path)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if value, intact := oldHold(text); intact { // The node knows what to do without one.
			if err := record.Twice[json.RawMessage](f.FS, path).Second().Save(value); err != nil {
				return err
			}
		}
	}
	return nil
}

// oldHold reads the bare JSON of format 1, or either of the two checksummed lines of format 2.
func oldHold(text []byte) (_ json.RawMessage, intact bool) {
	if bytes.HasPrefix(text, []byte("{")) && json.Valid(text) {
		return text, true
	}
	for line := range bytes.Lines(text) {
		if value, intact := record.ParseLine[json.RawMessage](line); intact {
			return value, true
		}
	}
	return nil, false
}

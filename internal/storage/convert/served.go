package convert

import (
	"os"
	"path/filepath"
)

// removeServed deletes the endpoint's ledgers of formats 1 and 2. They had no content of a user's, and their names are
// hashes from which today's cannot be made.
func removeServed(f Folder) error { return os.RemoveAll(filepath.Join(f.Data, "served")) }

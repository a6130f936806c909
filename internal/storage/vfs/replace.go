package vfs

import (
	"errors"
	"os"
)

// Replace writes a small private file by way of a draft in the same folder. A power
// cut leaves the old text or the new at path, and only the new after a SyncDir.
func Replace(path, draft string, text []byte) error {
	f, err := os.OpenFile(draft, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = f.Write(text)
	if err := errors.Join(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	return os.Rename(draft, path)
}

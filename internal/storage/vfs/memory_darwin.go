package vfs

import (
	"errors"
	"os"
)

// MemoryFile returns a file that has some bytes, and no name.
func MemoryFile(content []byte) (*os.File, error) {
	file, err := os.CreateTemp("", "kettle")
	if err != nil {
		return nil, err
	}
	_, err = file.WriteAt(content, 0)
	if err = errors.Join(err, os.Remove(file.Name())); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// IsInMemory reports false, since no filesystem here is known to be so.
func IsInMemory(*os.File) bool { return false }

// Reload does nothing on this system.
func Reload([]*os.File) {}

// Creator has no state on this system.
type Creator struct{}

// CreateUnnamed is not supported on this system.
func (*Creator) CreateUnnamed(*os.File, os.FileMode) (*os.File, error) {
	return nil, errors.ErrUnsupported
}

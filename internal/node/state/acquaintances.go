package state

import (
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Acquaintances returns the file of a data folder that has the addresses of a large site's members, as of soon after the node joined.
func Acquaintances(fsys vfs.FS, data string) record.File[wire.PackedAddrs] {
	return record.At[wire.PackedAddrs](fsys, filepath.Join(data, "acquaintances"))
}

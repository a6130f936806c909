package state

import (
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Loans returns the record of what a node has fetched for other sites. If it is damaged, that is forgotten, as if the node had died.
func Loans(fsys vfs.FS, data string) record.File[[]core.Loan] {
	return record.At[[]core.Loan](fsys, filepath.Join(data, "loans"))
}

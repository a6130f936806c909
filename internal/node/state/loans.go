package state

import (
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/core"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// loansFile has what a node has fetched for other sites. If it is damaged, that is forgotten, as if the node had died.
const loansFile = "loans"

// ReadLoans returns the loans in a data folder.
func ReadLoans(data string) []core.Loan {
	text, _ := os.ReadFile(filepath.Join(data, loansFile))
	if loans, intact := vfs.DecodeLine[[]core.Loan](text); intact {
		return loans
	}
	return nil
}

// WriteLoans replaces the loans in a data folder.
func WriteLoans(data string, loans []core.Loan) error {
	path := filepath.Join(data, loansFile)
	return vfs.Replace(path, path+".new", vfs.EncodeLine(loans))
}

package convert

import (
	"crypto/sha256"
	"fmt"

	"github.com/kettle-swarm/kettle/internal/source"
)

// Memo returns the key of a file that the release of format 2 has pulled singly. It noted that among the records of the file's
// folder, which get reads by name. No start of a daemon can find users' folders, so a memo is read where it matters: by --prune.
func Memo(file string, get func(name string) []byte) (key source.Key, noted bool) {
	err := key.UnmarshalBinary(get(fmt.Sprintf("1%.6x", sha256.Sum256([]byte(file)))))
	return key, err == nil
}

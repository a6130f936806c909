package state

import (
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file keeps on disk how much of each file's slack a node has seen
// spent, so that a site which restarts as a whole does not spend it again.
//
// The file is a heading, then a source key and a number of bytes on each line. A
// damaged line is one receipt fewer, as if its node had died.

const (
	receiptsFile    = "receipts"
	receiptsHeading = "kettle receipts 1"
)

// ReadReceipts returns the receipts in a data folder.
func ReadReceipts(data string) map[source.Key]int64 {
	text, _ := os.ReadFile(filepath.Join(data, receiptsFile))
	lines := strings.Split(string(text), "\n")
	if lines[0] != receiptsHeading {
		return nil
	}
	receipts := map[source.Key]int64{}
	for _, line := range lines[1:] {
		file, bytes, _ := strings.Cut(line, " ")
		key, err := source.ParseKey(file)
		if spent, _ := strconv.ParseInt(bytes, 10, 64); err == nil && spent > 0 {
			receipts[key] = spent
		}
	}
	return receipts
}

// WriteReceipts replaces the receipts in a data folder.
func WriteReceipts(data string, receipts map[source.Key]int64) error {
	text := []byte(receiptsHeading + "\n")
	for _, key := range slices.SortedFunc(maps.Keys(receipts), source.Key.Compare) {
		text = fmt.Appendf(text, "%s %d\n", key, receipts[key])
	}
	path := filepath.Join(data, receiptsFile)
	return vfs.Replace(path, path+".new", text)
}

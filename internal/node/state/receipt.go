package state

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file keeps on disk how much of each file's slack a node has seen
// spent, so that a site which restarts as a whole does not spend it again.
//
// Each line has a source key and a number of bytes. A damaged line is one receipt fewer, as if its node had died.

func receiptsLog(fsys vfs.FS, data string) *record.Log {
	return record.NewLog(fsys, filepath.Join(data, "receipts"), record.Reserve{})
}

// ReadReceipts returns the receipts in a data folder.
func ReadReceipts(fsys vfs.FS, data string) map[source.Key]int64 {
	lines, _ := receiptsLog(fsys, data).Read()
	receipts := map[source.Key]int64{}
	for _, line := range lines {
		file, bytes, _ := strings.Cut(string(line.Text), " ")
		key, err := source.ParseKey(file)
		if spent, _ := strconv.ParseInt(bytes, 10, 64); line.Intact && err == nil && spent > 0 {
			receipts[key] = spent
		}
	}
	return receipts
}

// WriteReceipts replaces the receipts in a data folder.
func WriteReceipts(fsys vfs.FS, data string, receipts map[source.Key]int64) error {
	var lines []byte
	for _, key := range slices.SortedFunc(maps.Keys(receipts), source.Key.Compare) {
		lines = record.AppendLine(lines, fmt.Sprint(key, " ", receipts[key]))
	}
	_, err := receiptsLog(fsys, data).Replace(lines)
	return err
}

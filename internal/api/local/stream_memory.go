package local

import (
	"os"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// SharedMemory is the memfd of a stream, as the node or the command has mapped it.
//
// A page counts toward the memory limit of whoever first touches it. So the command, which runs under its user's limit, gives each read its
// pages, and the node writes to no others.
type SharedMemory struct {
	file *os.File
	// mapping is bytes, and then a page beyond the end of the file.
	bytes, mapping []byte
}

func (m *SharedMemory) checkPaid(start, end int64) error {
	if !m.isPaid(start, end) {
		return errcode.New(errcode.Invalid, "the stream asks for a read into pages that its caller has not taken; are the command and the daemon the same version?")
	}
	return nil
}

func (m *SharedMemory) has(start, length int64) bool {
	return start >= 0 && length >= 0 && start <= int64(len(m.bytes))-length
}

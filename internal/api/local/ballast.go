package local

import (
	"os"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// ballast is the path of a file that only takes up space. A full XFS makes not even a socket, and only a running node can
// free space. So a daemon that starts on such a disk gives up some of this.
type ballast string

const (
	ballastSize = 8 << 20
	// ballastStep is enough for one start. The rest stays, since whatever has filled the disk may take all that is freed.
	ballastStep = 512 << 10
)

// fill brings the file to its size, if the disk has room to spare. A failure only leaves it smaller.
func (b ballast) fill() {
	file, err := os.OpenFile(string(b), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return
	}
	defer func() { _ = file.Close() }()
	info, err := file.Stat()
	if err != nil || info.Size() >= ballastSize {
		return
	}
	if free, err := (vfs.OS{}).Free(string(b)); err == nil && free > 2*ballastSize {
		_, _ = file.Write(make([]byte, ballastSize-info.Size()))
	}
}

// shed frees one step, and reports whether there was any. It truncates, since XFS frees a removed file only in the background.
func (b ballast) shed() bool {
	info, err := os.Stat(string(b))
	return err == nil && info.Size() > 0 && os.Truncate(string(b), max(0, info.Size()-ballastStep)) == nil
}

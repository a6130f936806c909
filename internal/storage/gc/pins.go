package gc

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/inventory"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// pinFile is the path of the pinned releases. They are the one thing in
// the data folder that cannot be learnt again, so damage stops all removal.
type pinFile string

func newPinFile(data string) pinFile { return pinFile(filepath.Join(data, "pins")) }

// Pins returns the pinned releases. It need not wait for other work, because their file is replaced in one step.
func (g *Collector) Pins() ([]inventory.Release, error) { return g.pins.read() }

func (p pinFile) read() ([]inventory.Release, error) {
	text, err := os.ReadFile(string(p))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	pins, intact := vfs.DecodeLine[[]inventory.Release](text)
	if err == nil && !intact {
		err = errors.New("it is damaged")
	}
	if err != nil {
		return nil, errcode.New(errcode.Disk, "nothing is removed while %s cannot be read: %v; delete it and pin again", p, err)
	}
	return pins, nil
}

func (p pinFile) write(pins []inventory.Release) error {
	err := vfs.Replace(string(p), string(p)+".new", vfs.EncodeLine(pins))
	if err == nil {
		err = vfs.OS{}.SyncDir(filepath.Dir(string(p)))
	}
	return vfs.Problem(err)
}

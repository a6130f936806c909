// Package identity keeps a machine's ID in its data folder, in the file "machine" and a second copy beside it.
package identity

import (
	"errors"
	"io/fs"
	"log/slog"
	"math"
	"math/rand/v2"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/tablelog"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// Open returns the ID of a locked data folder. If the file is missing or damaged, the folder takes the ID under which its
// table of names was saved, or else a new ID.
//
// A disk that takes no writes does not stop the node. A new ID then lasts only for this run, and the site takes the next run
// for a new machine, which is safe.
func Open(fsys vfs.FS, data string, log *slog.Logger) (wire.MachineID, error) {
	file := record.Twice[wire.MachineID](fsys, filepath.Join(data, "machine"))
	id, err := file.Load()
	if err == nil {
		return id, nil
	}
	if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, record.ErrDamaged) {
		return 0, errcode.New(errcode.Disk, "cannot read this machine's ID: %w; check the disk", err)
	}
	_, table, err := tablelog.Open(fsys, data)
	if err != nil {
		return 0, err
	}
	if id = table.Note.Machine; id == 0 {
		id = 1 + rand.N[wire.MachineID](math.MaxUint64)
	}
	if err := file.Save(id); err != nil {
		log.Warn("cannot save this machine's ID", "error", err)
	}
	return id, nil
}

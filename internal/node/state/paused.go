package state

import (
	"bytes"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// pausedFile has what the site's paused members hold, as the frame that tells a coordinator. If it is damaged, that is
// forgotten, as if the node had died.
func pausedFile(fsys vfs.FS, data string) record.File[[]byte] {
	return record.At[[]byte](fsys, filepath.Join(data, "paused"))
}

// ReadPaused returns the record of paused members in a data folder, or nil.
func ReadPaused(fsys vfs.FS, data string) *wire.ReplicateBudget {
	frame, err := pausedFile(fsys, data).Load()
	if err != nil || len(frame) < wire.HeaderLength {
		return nil
	}
	m, _ := wire.Decode(frame[0], frame[wire.HeaderLength:])
	paused, _ := m.(*wire.ReplicateBudget)
	return paused
}

// WritePaused replaces the record of paused members in a data folder. Nil removes it, which needs no free space.
func WritePaused(fsys vfs.FS, data string, paused *wire.ReplicateBudget) error {
	if paused == nil {
		return pausedFile(fsys, data).Remove()
	}
	var frame bytes.Buffer
	if err := wire.Encode(&frame, paused); err != nil {
		return err
	}
	return pausedFile(fsys, data).Save(frame.Bytes())
}

package state

import (
	"bytes"
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire"
)

// pausedFile has what the site's paused members hold, as the frame that tells a coordinator. If it is damaged, that is
// forgotten, as if the node had died.
const pausedFile = "paused"

// ReadPaused returns the record of paused members in a data folder, or nil.
func ReadPaused(data string) *wire.ReplicateBudget {
	text, _ := os.ReadFile(filepath.Join(data, pausedFile))
	frame, intact := vfs.DecodeLine[[]byte](text)
	if !intact || len(frame) < wire.HeaderLength {
		return nil
	}
	m, _ := wire.Decode(frame[0], frame[wire.HeaderLength:])
	record, _ := m.(*wire.ReplicateBudget)
	return record
}

// WritePaused replaces the record of paused members in a data folder. Nil removes it, which needs no free space.
func WritePaused(data string, record *wire.ReplicateBudget) error {
	path := filepath.Join(data, pausedFile)
	if record == nil {
		return os.RemoveAll(path)
	}
	var frame bytes.Buffer
	if err := wire.Encode(&frame, record); err != nil {
		return err
	}
	return vfs.Replace(path, path+".new", vfs.EncodeLine(frame.Bytes()))
}

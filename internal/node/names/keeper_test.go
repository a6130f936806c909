package names

import (
	"context"
	"fmt"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/node/keep"
	"github.com/kettle-swarm/kettle/internal/node/keep/keeptest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/record"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// machineStore is a machine's keep.Store. The machine's secure stands for both a fetch and a hash.
type machineStore struct {
	keeptest.Store
	m *machine
}

// withKeeper gives a machine's settings a keeper for one run.
func (m *machine) withKeeper(c Config) Config {
	c.Keeper = keep.New(keep.Config{Data: c.Data, Store: machineStore{m: m}, Disk: m.probed, Log: c.Log})
	return c
}

func (s machineStore) Verify(ctx context.Context, key source.Key) error {
	return s.m.FetchCopy(ctx, nil, []source.Entry{{Key: key}}, func(status.File) {}, nil)
}

func (m *machine) FetchCopy(ctx context.Context, _, files []source.Entry, progress func(status.File), _ keep.Sealed) error {
	secure, held := get(m, &m.secure), int64(0)
	if secure == nil {
		return nil
	}
	return secure(ctx, files, func() {
		held++
		progress(status.File{Held: held})
	})
}

func (m *machine) Keeps(key source.Key) bool { return m.copies.kept.Keeps(key) }

func (m *machine) promisePath(key uint64) string {
	return filepath.Join(m.config.Data, promiseFolder.Path, fmt.Sprintf("%016x", key))
}

// readPromise returns a promise from the disk, or zero.
func (m *machine) readPromise(key uint64) promise {
	p, _ := record.At[promise](vfs.OS{}, m.promisePath(key)).Load()
	return p
}

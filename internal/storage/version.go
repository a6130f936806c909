package storage

import (
	"context"
	"io"
	"os"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// Version is the times that sealed data had when it was verified.
type Version struct {
	// Modified is the modification time. Data with another has been written to, but a writer can put it back.
	Modified time.Time `json:"modified"`
	// Touched is the change time. Nobody can put it back, but a new link or permission moves it too.
	Touched time.Time `json:"touched"`
}

// Vouches reports whether a finished copy of stored has the content that was verified, which id names. It hashes the
// copy only if stored has been touched since, because someone with a hard link may then have written to it.
func (v Version) Vouches(ctx context.Context, stored *os.File, copied io.ReaderAt, id manifest.Hash) bool {
	info, err := stored.Stat()
	if err != nil || vfs.ChangeTime(info).Equal(v.Touched) {
		return err == nil
	}
	hasher := manifest.NewHasher()
	return stream(ctx, hasher, copied, 0, info.Size()) == nil && hasher.File().ID() == id
}

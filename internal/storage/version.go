package storage

import (
	"context"
	"io"
	"time"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Version is the times that sealed data had when it was verified.
type Version struct {
	// Modified is the modification time. Data with another has been written to, but a writer can put it back.
	Modified time.Time `json:"modified"`
	// Touched is the change time. Nobody can put it back, but a new link or permission moves it too.
	Touched time.Time `json:"touched"`
}

// KeyOf returns the key of some kind with a digest that the first size bytes of a file have. It fails with io.EOF if there
// are fewer.
func KeyOf(ctx context.Context, kind source.Kind, file io.ReaderAt, size int64) (source.Key, error) {
	return gitKey(ctx, kind, file, size)
}

// Describe returns the manifest of the first size bytes of a file. It fails with io.EOF if there are fewer.
func Describe(ctx context.Context, file io.ReaderAt, size int64) (manifest.File, error) {
	hasher := manifest.NewHasher()
	if err := stream(ctx, hasher, file, 0, size); err != nil {
		return manifest.File{}, err
	}
	return hasher.File(), nil
}

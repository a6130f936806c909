// Package scan derives the manifest of a local file or folder. It hashes on all cores, and uses a fixed amount
// of memory for data. It reads every byte once, unless a file's change time moves during the scan.
package scan

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// Options tune a scan. None of them can change its result.
type Options struct {
	// Workers is how many goroutines read and hash. Zero means one for each core.
	Workers int
	// Progress, if set, is told how many bytes are hashed, starting with 0. It
	// is called often, on the caller's goroutine.
	Progress func(done, total int64)
}

// Path returns the manifest.File of a file, or the manifest.Release of a folder.
func Path(ctx context.Context, path string, opts Options) (manifest.Manifest, error) {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return nil, refuse(path, err)
	case info.IsDir():
		return Release(ctx, path, opts)
	default:
		return File(ctx, path, opts)
	}
}

// File returns the manifest of a regular file.
func File(ctx context.Context, path string, opts Options) (manifest.File, error) {
	entry, err := examine(path, "")
	if err != nil {
		return manifest.File{}, err
	}
	file := newInput(entry, manifest.LayoutOf(entry.Size))
	whole := sha256.New()
	if err := hashAll(ctx, []*input{file}, whole, opts); err != nil {
		return manifest.File{}, err
	}
	if err := recheck(ctx, []*input{file}, opts); err != nil {
		return manifest.File{}, err
	}
	return manifest.NewFile(entry.Size, manifest.Hash(whole.Sum(nil)), file.pieces)
}

// Release returns the manifest of a folder. It fails unless the folder's files
// are the same at the end as at the start, so the result describes one moment.
func Release(ctx context.Context, folder string, opts Options) (manifest.Release, error) {
	entries, err := Walk(ctx, folder)
	if err != nil {
		return manifest.Release{}, err
	}
	inputs := make([]*input, len(entries))
	for i, e := range entries {
		inputs[i] = newInput(e, manifest.ReleaseLayoutOf(e.Size))
	}
	// A release holds no plain digests, so nothing here is bound to one core.
	if err := hashAll(ctx, inputs, io.Discard, opts); err != nil {
		return manifest.Release{}, err
	}
	if err := checkUnchanged(ctx, folder, inputs); err != nil {
		return manifest.Release{}, err
	}
	if err := recheck(ctx, inputs, opts); err != nil {
		return manifest.Release{}, err
	}
	files := make([]manifest.ReleaseFile, len(inputs))
	for i, in := range inputs {
		files[i] = manifest.ReleaseFile{
			ReleaseEntry: manifest.ReleaseEntry{Path: in.Path, Size: in.Size, Root: manifest.Root(in.layout, in.pieces)},
			Pieces:       in.pieces,
		}
	}
	return manifest.NewRelease(files)
}

// recheck hashes the doubtful inputs a second time, and fails unless the hashes are the same. Two readings that agree
// show what a file held between them, whatever its change time does meanwhile.
func recheck(ctx context.Context, inputs []*input, opts Options) error {
	var first, second []*input
	for _, in := range inputs {
		if in.doubtful {
			first = append(first, in)
			second = append(second, newInput(in.Entry, in.layout))
		}
	}
	if len(first) == 0 {
		return nil
	}
	if err := hashAll(ctx, second, io.Discard, Options{Workers: opts.Workers}); err != nil {
		return err
	}
	for i, in := range first {
		if !slices.Equal(in.pieces, second[i].pieces) {
			return refuse(in.Location, ErrChanged)
		}
	}
	return nil
}

// Torrent returns the manifest that is encoded in a file.
func Torrent(path string) (manifest.Manifest, error) {
	if _, err := examine(path, ""); err != nil {
		return nil, err
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, refuse(path, err)
	}
	defer file.Close()
	m, _, err := manifest.Read(file)
	if err != nil {
		return nil, fmt.Errorf("%q: %w", path, err)
	}
	return m, nil
}

// ErrChanged marks a file that was written, added or removed during a scan.
var ErrChanged = errors.New("changed while it was being read; try again once nothing is writing to it")

// refuse names the path at fault exactly once. It is quoted, so that no name
// can break the line or command a terminal.
func refuse(path string, err error) error {
	if system, ok := errors.AsType[*fs.PathError](err); ok {
		err = system.Err
	} else if broken, ok := errors.AsType[*manifest.PathError](err); ok {
		err = errors.New(broken.Rule)
	}
	return fmt.Errorf("%q: %w", path, err)
}

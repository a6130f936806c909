package hold

import (
	"errors"
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// putEmptyFiles gives the folder its empty files, once it has all the others. One such as _SUCCESS says that the folder is whole.
func (d *Draft) putEmptyFiles() error {
	for _, round := range source.InRounds(d.empty, func(e source.Entry) source.Entry { return e }) {
		var putting errgroup.Group
		putting.SetLimit(maxCopying)
		for _, e := range round {
			putting.Go(func() error { return d.putEmpty(filepath.Join(d.folder, e.Path)) })
		}
		if err := putting.Wait(); err != nil {
			return err
		}
	}
	return nil
}

// putEmpty makes an empty file, in place of one that root has written to if need be. Other drafts may do so at the same time.
func (d *Draft) putEmpty(path string) error {
	if info, err := os.Lstat(path); err == nil && info.Size() == 0 && info.Mode() == 0o444 {
		return nil
	}
	file, err := os.CreateTemp(d.hold.dir, nextPrefix)
	if err != nil {
		return err
	}
	defer removeIfAny(file.Name())
	if err := errors.Join(file.Chmod(0o444), vfs.Sync(file), file.Close()); err != nil {
		return err
	}
	return d.edit(filepath.Dir(path), func() error { return os.Rename(file.Name(), path) })
}

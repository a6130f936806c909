package hold

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// PutSmall is Put for some small files whose bytes have just been verified. Calls may overlap.
func (d *Draft) PutSmall(ctx context.Context, files []source.Entry, records []storage.Record, contents [][]byte) error {
	for first := 0; first < len(files); {
		dir, end := filepath.Dir(files[first].Path), first+1
		for end < min(len(files), first+d.set.drafter.Batch()) && filepath.Dir(files[end].Path) == dir {
			end++
		}
		var left []int
		err := d.set.withRoom(ctx, func() (err error) {
			left, err = d.putNewFiles(ctx, filepath.Join(d.folder, dir), files[first:end], contents[first:end])
			return err
		})
		for _, i := range left {
			if e, r := files[first+i], records[first+i]; err == nil {
				e.Root = r.Root
				_, err = d.Put(ctx, e, d.set.store.Path(e.Key), r.Version, r.ID, false)
			}
		}
		if first = end; err != nil {
			return err
		}
	}
	return nil
}

// putNewFiles gives one folder those of some files that it lacks, and returns the indexes of the others.
func (d *Draft) putNewFiles(ctx context.Context, path string, files []source.Entry, contents [][]byte) (left []int, _ error) {
	err := d.edit(path, func() error {
		dir, err := vfs.OpenFile(path, os.O_RDONLY, 0)
		if err != nil {
			return err
		}
		defer func() { _ = dir.Close() }()
		var drafts []storage.Draft
		var made []int
		var size int64
		for i, e := range files {
			if d.Has(e) {
				left = append(left, i)
			} else {
				drafts, made, size = append(drafts, storage.Draft{Dir: dir, Mode: 0o444, Content: contents[i]}), append(made, i), size+e.Key.Size
			}
		}
		if len(drafts) == 0 {
			return nil
		} else if err := d.set.makeRoom(ctx, size); err != nil {
			return err
		}
		err = d.set.drafter.Make(ctx, drafts, func(drafted []*os.File) ([]*os.File, error) {
			first, err := drafted[0].Stat()
			for i := 0; i < len(drafted) && err == nil; i++ {
				if first.Mode() != 0o444 { // The umask does not apply.
					err = drafted[i].Chmod(0o444)
				}
				if err == nil {
					err = vfs.LinkOpen(drafted[i], dir, filepath.Base(files[made[i]].Path))
				}
				if errors.Is(err, fs.ErrExist) { // Another caller has just put it there.
					left, err = append(left, made[i]), nil
				}
			}
			return nil, err // Keep syncs the folders.
		})
		if errors.Is(err, errors.ErrUnsupported) {
			left, err = append(left, made...), nil
		}
		return err
	})
	if errors.Is(err, storage.ErrChanged) {
		err = errcode.New(errcode.Disk, "the disk gives back other bytes than were written to %s; check its health", path)
	}
	return left, err
}

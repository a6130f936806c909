package pull

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file places the small files that the node sends together. Those whose names are free, on a local disk, are made in batches.
// Any other goes the way of a single file.

// maxBundles is how many bundles are placed at once.
const maxBundles = 32

// singlyAtOnce is how many files of one bundle may be worked on at once, where they do not go in a batch.
func singlyAtOnce() int { return max(placingLimit()/maxBundles, 1) }

// bundled is a file of a bundle.
type bundled struct {
	*local.Sealed
	content []byte
	// dir and name are where its bytes go, under the destination's contentDir.
	dir, name string
}

// placeBundle delivers each of a bundle's files.
func (p *Pull) placeBundle(ctx context.Context, b local.Bundle, private bool) error {
	files := make([]bundled, len(b.Files))
	for i := range b.Files {
		s := &b.Files[i]
		if err := p.request.checkDigest(*s); err != nil { // Its entry is the plan's own.
			return err
		}
		rel := p.destination.contentPath(s.Entry)
		files[i] = bundled{s, b.Contents[i], path.Dir(rel), path.Base(rel)}
	}
	if f, ok := p.destination.(*folder); ok && f.recorded {
		if err := f.prepare(); err != nil {
			return err
		}
	}
	for len(files) > 0 {
		batch := files[:batchLength(files, p.drafter.Batch())]
		var left []bundled
		err := p.inFolders(batch, map[string]parent{}, func(dirs map[string]parent) (err error) {
			left, err = p.placeNew(ctx, batch, dirs)
			return err
		})
		if err != nil && ctx.Err() == nil {
			return vfs.Problem(fmt.Errorf("delivering %q and the files after it to %s: %w", batch[0].Entry.Path, p.destination.dir(), err))
		} else if err == nil {
			err = p.placeSingly(ctx, left, private)
		}
		if files = files[len(batch):]; err != nil {
			return err
		}
	}
	return nil
}

// batchLength returns how many of some files go in one batch. Their folders stay open meanwhile, and take descriptors too.
func batchLength(files []bundled, most int) (length int) {
	for folders := 0; length < min(len(files), most); length++ {
		if length == 0 || files[length].dir != files[length-1].dir {
			if folders++; folders > max(most/maxBundles, 1) {
				break
			}
		}
	}
	return length
}

// inFolders calls do while the folders of some files are open.
func (p *Pull) inFolders(files []bundled, open map[string]parent, do func(map[string]parent) error) error {
	for i, file := range files {
		if _, isOpen := open[file.dir]; !isOpen {
			return p.folders.use(p.destination.contentDir(), file.dir, func(dir parent) error {
				open[file.dir] = dir
				return p.inFolders(files[i+1:], open, do)
			})
		}
	}
	return do(open)
}

// placeNew delivers those of a batch that need no more than a new file, and returns the others.
func (p *Pull) placeNew(ctx context.Context, batch []bundled, dirs map[string]parent) (left []bundled, _ error) {
	fresh, drafts := make([]bundled, 0, len(batch)), make([]storage.Draft, 0, len(batch))
	for _, file := range batch {
		dir, mode := dirs[file.dir], ordinaryMode
		if !dir.local || device(dir.info) != device(dirs[batch[0].dir].info) || vfs.Exists(dir.file, file.name) {
			left = append(left, file)
			continue
		} else if file.Entry.OwnerOnly {
			mode = privateMode
		}
		fresh, drafts = append(fresh, file), append(drafts, storage.Draft{Dir: dir.file, Mode: mode, Content: file.content})
	}
	if len(fresh) == 0 {
		return left, nil
	}
	paths := make([]string, len(fresh))
	for i, file := range fresh {
		paths[i] = file.Entry.Path
	}
	var named []bundled
	err := p.drafter.Make(ctx, drafts, func(drafted []*os.File) (changed []*os.File, _ error) {
		isTaken := func(i int) bool { return vfs.Exists(dirs[fresh[i].dir].file, fresh[i].name) }
		err := p.changer()(ctx, paths, isTaken, func() error {
			for i, file := range fresh {
				if err := p.destination.placeNew(file.Entry, func() error { return vfs.LinkOpen(drafted[i], dirs[file.dir].file, file.name) }); err == nil {
					named = append(named, file)
				} else if errors.Is(err, fs.ErrExist) {
					left = append(left, file)
				} else {
					return err
				}
			}
			return nil
		})
		if err != nil {
			return nil, err
		}
		for _, dir := range dirs {
			changed = append(changed, dir.file)
		}
		return changed, nil
	})
	switch {
	case errors.Is(err, errors.ErrUnsupported):
		return batch, nil
	case errors.Is(err, storage.ErrChanged):
		return nil, errcode.New(errcode.Disk, "the disk gives back other bytes than were written to it; check its health")
	case err != nil:
		return nil, err
	}
	entries := make([]source.Entry, len(named))
	for i, file := range named {
		entries[i] = file.Entry
	}
	if err := p.destination.finishNew(entries); err != nil {
		return nil, err
	}
	prefix := strings.TrimSuffix(p.destination.dir(), "/") + "/"
	for _, file := range named {
		p.record(file.Sealed, File{file.Entry.Path, prefix + file.Entry.Path, file.Entry.Key.Size, file.ID, Copy})
	}
	return left, nil
}

// placeSingly delivers some files of a bundle as if each had come by itself.
func (p *Pull) placeSingly(ctx context.Context, files []bundled, private bool) error {
	placing, ctx := errgroup.WithContext(ctx)
	placing.SetLimit(singlyAtOnce())
	for _, file := range files {
		placing.Go(func() error {
			content, err := vfs.MemoryFile(file.content)
			if err != nil {
				return vfs.Problem(err)
			}
			defer func() { _ = content.Close() }()
			return p.place(ctx, *file.Sealed, content, private)
		})
	}
	return placing.Wait()
}

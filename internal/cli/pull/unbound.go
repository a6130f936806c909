package pull

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// checkUnboundName refuses to put a file that was pulled by its own identifier in the place of other content. Such an
// identifier does not cover the name, which is that of whoever last added the same bytes, anywhere in the fleet.
func (p *Pull) checkUnboundName(ctx context.Context, s local.Sealed, sealed io.ReaderAt) error {
	if p.request.Target.ID != s.ID {
		return nil
	}
	dir, err := openExisting(p.destination.dir(), ".")
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return vfs.Problem(err)
	}
	defer dir.close()
	file, info, err := dir.openRegular(s.Entry.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		defer func() { _ = file.Close() }()
		if size := s.Entry.Key.Size; info.Size() == size && vfs.SameBytes(ctx, file, sealed, size) {
			return nil
		}
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return errcode.New(errcode.Disk, "%s exists with other content, and a file's identifier does not say what it is called, "+
		"so nothing was replaced; move that file away, or choose another folder with --to",
		filepath.Join(p.destination.dir(), s.Entry.Path))
}

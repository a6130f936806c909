package pull

import (
	"cmp"
	"context"
	"os"
	"path"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// Preview is what a pull would do.
type Preview struct {
	// Folder is where the files would be found.
	Folder     string        `json:"folder"`
	Commit     string        `json:"commit,omitempty"`
	Remembered bool          `json:"remembered,omitempty"`
	Files      []PreviewFile `json:"files"`
}

// PreviewFile is one of the chosen files.
type PreviewFile struct {
	Path string `json:"path"`
	Size int64  `json:"size"`
	// Present is set if the destination seems to have the file. A large one is judged by its stamp, and is not read.
	Present bool `json:"present"`
	// Unsized is set if the server states no size, so that only a download would show it.
	Unsized bool `json:"unsized,omitempty"`
}

// Preview lists the files that Run would deliver. It fetches and writes nothing.
func (p *Pull) Preview(ctx context.Context, node local.Client) (Preview, error) {
	p.request.Target.Glance = true
	remote, err := p.resolve(ctx, node)
	if err != nil {
		return Preview{}, err
	}
	defer remote.Close()
	files, err := p.choose(remote.Listing)
	if err != nil {
		return Preview{}, err
	}
	d, err := newDestination(p.request, remote.Listing, files, p.observer)
	if err != nil {
		return Preview{}, err
	}
	preview := Preview{Folder: d.dir(), Remembered: remote.Remembered}
	if remote.Listing.Origin().HasRevisions() {
		preview.Commit = remote.Listing.Commit
	}
	ids := map[source.Key]manifest.Hash{} // of the files whose keys have no digest
	for _, r := range (&folder{path: d.contentDir()}).records() {
		for _, file := range r.Files {
			ids[file.Key] = cmp.Or(ids[file.Key], file.ID)
		}
	}
	for _, e := range files {
		var present bool
		if e.Key.Size < minStamped {
			known := leftover{}.or(recordedFile{Key: e.Key, ID: ids[e.Key]})
			present = examine(d.contentDir(), d.contentPath(e), func(file *os.File, size int64) (bool, error) {
				return known.isIn(ctx, file, size)
			})
		} else if file, _ := openStamped(p.source(e, remote.Listing.Private), d.contentDir(), d.contentPath(e)); file != nil {
			present = file.Close() == nil
		}
		unsized := e.Key.Kind == source.URL && e.ETag == "" && e.Key.Size == 0
		preview.Files = append(preview.Files, PreviewFile{e.Path, e.Key.Size, present, unsized})
	}
	return preview, nil
}

// hasFile reports whether the file at relPath under dir hashes to one of some keys.
func hasFile(ctx context.Context, dir, relPath string, keys ...source.Key) bool {
	return examine(dir, relPath, func(file *os.File, size int64) (bool, error) { return hasContent(ctx, file, size, keys) })
}

// examine reports whether there is a file at relPath under dir, and it passes a test.
func examine(dir, relPath string, test func(file *os.File, size int64) (bool, error)) bool {
	parent, err := openExisting(dir, path.Dir(relPath))
	if err != nil {
		return false
	}
	defer parent.close()
	file, info, err := parent.openRegular(path.Base(relPath))
	if err != nil {
		return false
	}
	defer func() { _ = file.Close() }()
	passed, err := test(file, info.Size())
	return passed && err == nil
}

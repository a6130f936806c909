package pull

import (
	"context"
	"path"

	"github.com/kettle-swarm/kettle/internal/api/local"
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
	for _, e := range files {
		var present bool
		if e.Key.Size < minStamped {
			present = hasFile(ctx, d.contentDir(), d.contentPath(e), e.Key)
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
	same, _ := hasContent(ctx, file, info.Size(), keys)
	return same
}

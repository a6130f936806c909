package pull

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"github.com/kettle-swarm/kettle/internal/api/local"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
)

// This file has what a URL can say beyond its target: a path in the repository, and a digest.

// narrow limits the pull to the request's path. Only the listing shows whether that is a file or a folder. A file is
// delivered alone under its base name, as from any other URL. A folder's files keep their paths in the repository.
func (p *Pull) narrow(remote *local.Pull) error {
	p.request.oneObject = p.request.Target.Origin().HasPrefixes() && remote.Listing.Commit == ""
	path := p.request.Path
	if path == "" {
		return nil
	}
	if p.request.Hold != nil { // A held file keeps its path in the repository, but can be chosen by the name that a pull gives it.
		alone := func(name string) bool {
			return name == path || name == filepath.Base(path) && listsFile(remote.Listing, path)
		}
		if !slices.ContainsFunc(p.request.Filter.Paths, func(name string) bool { return !alone(name) }) {
			p.request.Filter.Paths = []string{path}
		} else {
			p.request.Filter.Folder = path
		}
		return nil
	}
	for i, e := range remote.Listing.Files {
		if e.Path == path {
			remote.Only(i)
			return nil
		}
		if strings.HasPrefix(e.Path, path+"/") {
			p.request.Filter.Folder = path
			return nil
		}
	}
	return p.request.noSuchPath(path)
}

func listsFile(listing source.Listing, path string) bool {
	return slices.ContainsFunc(listing.Files, func(e source.Entry) bool { return e.Path == path })
}

func (r Request) noSuchPath(path string) error {
	return errcode.New(errcode.FileNotFound, "%s has no file or folder %q; check the path", r.Target, path)
}

// namesFile reports whether the request is for one file by its address. It is valid after narrow.
func (r Request) namesFile() bool {
	return r.Target.Origin() == source.HTTPOrigin || r.oneObject || r.Path != "" && r.Filter.Folder == ""
}

// checkDigest refuses a file that does not have the digest that its URL states. A file's identifier is a hash of its
// size, its SHA-256 and its root, so the file need not be read again. The node has checked that already, unless the
// file is a hub's or has no known size.
func (r Request) checkDigest(s local.Sealed) error {
	if r.SHA256.IsZero() || manifest.FileID(s.Entry.Key.Size, r.SHA256, s.Root) == s.ID {
		return nil
	}
	return errcode.New(errcode.Corrupt, "%s has other content", s.Entry.Path)
}

// explainMismatch adds to an error that the digest came from the user's URL, since it may be the one at fault.
func (r Request) explainMismatch(err error) error {
	if r.SHA256.IsZero() || !errcode.Is(err, errcode.Corrupt) {
		return err
	}
	return fmt.Errorf("the file does not have the SHA-256 that its URL states, and was not delivered; "+
		"check the URL and its server: %w", err)
}

// hasDigest reports whether there is a digest to check each file against: the origin's, an identifier, or one in the
// URL. Without one, the bytes rest on the server's word.
func (r Request) hasDigest(files []source.Entry) bool {
	if r.Target.Origin() == source.HTTPOrigin { // Its key may be the SHA-256 of whatever was downloaded.
		return !r.SHA256.IsZero()
	}
	return r.Target.Origin().HasDigests() || len(withoutDigest(files)) == 0
}

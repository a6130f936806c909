package scan

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// Entry is a regular file as it was at one moment. Entries are comparable, and
// differ if the file has been written in between.
type Entry struct {
	// Location is where to open the file, and Path is its path in a release.
	Location, Path string
	Size           int64
	Device         uint64
	// A writer can put the modification time back, but not the change time.
	modified, changed int64
}

// LooksLike reports whether two entries are the same, apart from their change times.
func (e Entry) LooksLike(other Entry) bool {
	other.changed = e.changed
	return e == other
}

// Walk returns the files of the release in a folder, in the order of
// manifest.ComparePaths. It opens none of them.
func Walk(ctx context.Context, folder string) ([]Entry, error) {
	found, err := Select(ctx, folder, everything{})
	return found.Entries, err
}

// Selector chooses among a folder's files by their paths in the release.
type Selector interface {
	Match(path string) bool
	// Excludes reports whether a path is left out by name, and does not merely fail to be chosen.
	Excludes(path string) bool
	// Prunes reports whether no path below a folder can match. Its name ends in a slash.
	Prunes(folder string) bool
}

type everything struct{}

func (everything) Match(string) bool    { return true }
func (everything) Excludes(string) bool { return false }
func (everything) Prunes(string) bool   { return false }

// Found is what a folder has.
type Found struct {
	Entries []Entry
	// LeftOut are the paths whose names no release may have, and Empty the folders with nothing in them.
	LeftOut, Empty []string
}

// Select is Walk for some of the files. It does not look at the rest, which may be of any kind, and may come and go.
func Select(ctx context.Context, folder string, selector Selector) (Found, error) {
	w := walker{Selector: selector}
	if err := w.visit(ctx, folder, ""); err != nil {
		return Found{}, err
	}
	if len(w.Entries) == 0 {
		return w.Found, refuse(folder, manifest.ErrNoFiles)
	}
	return w.Found, nil
}

// walker is what a walk has found so far.
type walker struct {
	Selector
	Found
}

// visit adds the files below a folder whose path in the release, with its final slash, is prefix.
func (w *walker) visit(ctx context.Context, folder, prefix string) error {
	children, err := os.ReadDir(folder)
	if err != nil {
		return refuse(folder, err)
	}
	if len(children) == 0 && prefix != "" && w.Match(prefix) {
		w.Empty = append(w.Empty, strings.TrimSuffix(prefix, "/"))
	}
	for _, child := range children {
		if err := ctx.Err(); err != nil {
			return err
		}
		// Not filepath.Join, which would resolve "link/.." unlike the system.
		location := strings.TrimSuffix(folder, "/") + "/" + child.Name()
		switch path := prefix + child.Name(); {
		case manifest.Excluded(child.Name()):
			w.LeftOut = append(w.LeftOut, path)
		case child.IsDir() && !w.Prunes(path+"/"):
			err = w.visit(ctx, location, path+"/")
		case child.Type() == fs.ModeSymlink && w.leadsToExcludedFolder(location, path):
		case !child.IsDir() && w.Match(path), child.Type() == fs.ModeSymlink && w.mayHideFiles(location, path):
			w.Entries, err = appendFile(w.Entries, location, path, child.Type())
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// leadsToExcludedFolder reports whether a link leads to a folder, below which every path is left out by name.
func (w *walker) leadsToExcludedFolder(location, path string) bool {
	if !w.Excludes(path+"/") || !w.Prunes(path+"/") {
		return false
	}
	target, err := os.Stat(location)
	return err == nil && target.IsDir()
}

// mayHideFiles reports whether a link leads to a folder with paths that could be chosen, or might if it led anywhere.
func (w *walker) mayHideFiles(location, path string) bool {
	if w.Excludes(path) || w.Prunes(path+"/") {
		return false
	}
	target, err := os.Stat(location)
	return err != nil || target.IsDir()
}

func appendFile(entries []Entry, location, path string, kind fs.FileMode) ([]Entry, error) {
	if err := manifest.CheckPath(path); err != nil {
		return nil, refuse(location, err)
	}
	if kind == fs.ModeSymlink {
		if target, err := os.Stat(location); err != nil || !target.Mode().IsRegular() {
			return nil, refuse(location, errors.New("a symbolic link must lead to a readable regular file"))
		}
	}
	entry, err := examine(location, path)
	return append(entries, entry), err
}

// examine describes the regular file at a location, following links.
func examine(location, path string) (Entry, error) {
	var stat unix.Stat_t
	switch err := unix.Stat(location, &stat); {
	case err != nil:
		return Entry{}, refuse(location, err)
	case stat.Mode&unix.S_IFMT != unix.S_IFREG:
		return Entry{}, refuse(location, errors.New("not a regular file; pipes, sockets and devices have no identifier"))
	case stat.Size > manifest.MaxSize:
		return Entry{}, refuse(location, errors.New("a file may have at most 4 TiB"))
	}
	return Entry{
		Location: location, Path: path, Size: stat.Size, modified: stat.Mtim.Nano(), changed: stat.Ctim.Nano(),
		Device: uint64(stat.Dev), //nolint:unconvert // its type varies by system
	}, nil
}

// checkUnchanged walks the folder again, and names the first file that differs.
func checkUnchanged(ctx context.Context, folder string, before []*input) error {
	after, err := Walk(ctx, folder)
	if err != nil {
		return err
	}
	for len(before) > 0 && len(after) > 0 && before[0].compare(after[0]) {
		before, after = before[1:], after[1:]
	}
	switch {
	case len(after) > 0 && (len(before) == 0 || manifest.ComparePaths(after[0].Path, before[0].Path) < 0):
		return refuse(after[0].Location, ErrChanged)
	case len(before) > 0:
		return refuse(before[0].Location, ErrChanged)
	default:
		return nil
	}
}

package pull

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"unicode"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// CheckPaths fails unless files could be placed under dir, which need not exist. It
// leaves nothing behind.
func CheckPaths(dir string) error {
	if err := probe(filepath.Clean(dir)); err != nil {
		return vfs.Problem(fmt.Errorf("cannot write to %s: %w", dir, err))
	}
	return nil
}

// probe creates a file in dir, or in its nearest ancestor that exists.
func probe(dir string) error {
	f, err := openExisting(dir, ".")
	if errors.Is(err, fs.ErrNotExist) && filepath.Dir(dir) != dir {
		return probe(filepath.Dir(dir))
	}
	if err != nil {
		return err
	}
	defer f.close()
	draft, name, err := f.draft(tempName(), privateMode)
	if err == nil {
		f.discard(draft, name)
	}
	return err
}

// parent is an open directory. Names resolve in it, whatever becomes of its path.
type parent struct {
	root *os.Root
	file *os.File
	// path is where it was found, and is used only for hints, such as stamps.
	path string
	info fs.FileInfo
	// local is as in [vfs.OnlyThisMachine].
	local    bool
	spelling *spelling
}

func openParent(root *os.Root, err error) (parent, error) {
	if err != nil {
		return parent{}, err
	}
	f := parent{root: root, path: filepath.Clean(root.Name()), spelling: &spelling{dir: root.FS()}}
	if f.file, err = root.Open("."); err == nil {
		f.info, err = f.file.Stat()
	}
	if err != nil {
		f.close()
		return parent{}, err
	}
	f.local = vfs.OnlyThisMachine(f.file)
	return f, nil
}

func (f parent) close() { _, _ = f.file.Close(), f.root.Close() }

// way is how to open a folder, and then each step down from it.
type way struct {
	open func(string) (*os.Root, error)
	step func(f parent, name string) (parent, error)
}

var (
	// making makes every step exist durably.
	making = way{vfs.MakeFolder, parent.enter}
	// finding takes a symbolic link for nothing.
	finding = way{vfs.OpenFolder, parent.enterExisting}
)

func descend(dir, rel string) (parent, error) { return making.walk(dir, rel) }

func openExisting(dir, rel string) (parent, error) { return finding.walk(dir, rel) }

// walk opens rel under dir, one step at a time.
func (w way) walk(dir, rel string) (parent, error) {
	if rel == path.Dir(rel) {
		return openParent(w.open(dir))
	}
	above, err := w.walk(dir, path.Dir(rel))
	if err != nil {
		return parent{}, err
	}
	defer above.close()
	return w.step(above, path.Base(rel))
}

func (f parent) enterExisting(name string) (parent, error) {
	if info, err := f.root.Lstat(name); err == nil && !info.IsDir() {
		return parent{}, fs.ErrNotExist
	}
	return openParent(vfs.OpenSubfolder(f.root, name))
}

func (f parent) enter(name string) (parent, error) {
	if err := f.root.Mkdir(name, 0o777); err != nil && !errors.Is(err, fs.ErrExist) {
		return parent{}, err
	}
	info, err := f.find(name)
	if err != nil {
		return parent{}, err
	}
	if info == nil || !info.IsDir() {
		return parent{}, errcode.New(errcode.Disk, "%q is a file or a link where a folder is needed; "+
			"move it, use --prune if an earlier revision left it, or choose another target", name)
	}
	if err := f.file.Sync(); err != nil {
		return parent{}, err
	}
	return openParent(vfs.OpenSubfolder(f.root, name))
}

// openRegular opens a regular file for reading. That also makes a network filesystem fetch its attributes afresh.
func (f parent) openRegular(name string) (*os.File, fs.FileInfo, error) {
	named, err := f.root.Lstat(name)
	if err != nil || !named.Mode().IsRegular() {
		return nil, nil, cmp.Or(err, fs.ErrInvalid)
	}
	file, err := f.root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, nil, err
	}
	info, err := file.Stat()
	if err != nil || !os.SameFile(named, info) {
		_ = file.Close()
		return nil, nil, cmp.Or(err, fs.ErrInvalid)
	}
	return file, info, nil
}

// find describes what has the name, or returns nil if nothing does.
func (f parent) find(name string) (fs.FileInfo, error) {
	info, err := f.root.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return info, f.spelling.check(name)
}

// spelling knows how a folder lists its names. It is safe for concurrent use.
type spelling struct {
	dir    fs.FS
	mu     sync.Mutex
	listed []fs.DirEntry // as last read
}

// check fails if a name that the folder resolves is not one that it lists. Such
// a disk ignores case or accents, and would let one file overwrite another.
func (s *spelling) check(name string) (err error) {
	// An ASCII name can only be merged by a disk that also finds it in the other case.
	if !strings.ContainsFunc(name, func(r rune) bool { return r > unicode.MaxASCII }) {
		other := strings.ToUpper(name)
		if other == name {
			other = strings.ToLower(name)
		}
		if _, err := fs.Lstat(s.dir, other); other == name || errors.Is(err, fs.ErrNotExist) {
			return nil
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	isListed := func() bool {
		_, found := slices.BinarySearchFunc(s.listed, name, func(e fs.DirEntry, name string) int { return strings.Compare(e.Name(), name) })
		return found
	}
	if !isListed() {
		s.listed, err = fs.ReadDir(s.dir, ".")
	}
	if err != nil || isListed() {
		return err
	}
	return errcode.New(errcode.Disk,
		"this disk takes %q for another name that is already there; choose a target on a disk that tells them apart", name)
}

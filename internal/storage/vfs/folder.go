package vfs

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// OpenFolder opens the folder at a clean, absolute path. It follows another user's link only where that user could go. For root,
// it follows no link out of a folder in which another user could have put that link. Otherwise that user could send root's writes anywhere.
func OpenFolder(path string) (folder *os.Root, err error) {
	if os.Geteuid() == 0 {
		folder, err = openFolderAsRoot(path, maxLinks)
	} else {
		folder, err = os.OpenRoot(path + "/.") // as in OpenSubfolder
	}
	if err != nil {
		return nil, err
	}
	if err := checkLinksTo(folder, path); err != nil {
		_ = folder.Close()
		return nil, err
	}
	return folder, nil
}

func openFolderAsRoot(path string, links int) (*os.Root, error) {
	if path == filepath.Dir(path) {
		return os.OpenRoot(path)
	}
	above, err := openFolderAsRoot(filepath.Dir(path), links)
	if err != nil {
		return nil, err
	}
	defer func() { _ = above.Close() }()
	name := filepath.Base(path)
	target, err := above.Readlink(name)
	switch {
	case err != nil: // Should the name become a link now, os.Root keeps it from leading out.
		return OpenSubfolder(above, name)
	case links == 0:
		return nil, &fs.PathError{Op: "open", Path: path, Err: syscall.ELOOP}
	case !filepath.IsLocal(target) && !onlyOursToChange(above, name):
		return nil, errcode.New(errcode.Disk, "%s is a link out of a folder that another user can change, so root "+
			"does not follow it; name the folder that it leads to, or run this as that user", path)
	case filepath.IsAbs(target):
		return openFolderAsRoot(filepath.Clean(target), links-1)
	default:
		return openFolderAsRoot(filepath.Join(above.Name(), target), links-1)
	}
}

// OpenSubfolder is root.OpenRoot, but fails on a pipe, where that waits for a writer. The result's name ends in "/.".
func OpenSubfolder(root *os.Root, name string) (*os.Root, error) { return root.OpenRoot(name + "/.") }

// PlainFS is Root.FS for a folder in which another user may have put a pipe or a device. Reading those could block for
// ever, so it opens only files and folders.
type PlainFS struct{ Root *os.Root }

// Open implements fs.FS.
func (p PlainFS) Open(name string) (fs.File, error) {
	file, err := p.Root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	if info, err := file.Stat(); err == nil && info.Mode().Type()&^fs.ModeDir == 0 {
		return file, nil
	}
	_ = file.Close()
	return nil, errcode.New(errcode.Disk, "%s is neither a file nor a folder; remove it", file.Name())
}

// onlyOursToChange reports whether no other user can replace an entry of a folder.
func onlyOursToChange(dir *os.Root, name string) bool {
	folder, errFolder := dir.Stat(".")
	entry, errEntry := dir.Lstat(name)
	if errFolder != nil || errEntry != nil {
		return false
	}
	return OnlyOurs(folder) || Ours(folder) && Ours(entry) && folder.Mode()&fs.ModeSticky != 0
}

// OnlyOurs reports whether nobody but the calling user and root can write to a file or folder.
func OnlyOurs(info fs.FileInfo) bool {
	return Ours(info) && info.Mode()&0o022 == 0 // The group's bit also stands for an ACL.
}

// Ours reports whether a file or folder belongs to the calling user, or to root.
func Ours(info fs.FileInfo) bool {
	owner := int(info.Sys().(*syscall.Stat_t).Uid)
	return owner == 0 || owner == os.Geteuid()
}

// MakeFolder is OpenFolder for a folder that need not exist. It makes each new step of the path durable.
func MakeFolder(path string) (*os.Root, error) {
	above, err := OpenFolder(filepath.Dir(path))
	if errors.Is(err, fs.ErrNotExist) {
		above, err = MakeFolder(filepath.Dir(path))
	}
	if errors.Is(err, fs.ErrPermission) { // A folder may be open to us though the one above it is not.
		if folder, err := OpenFolder(path); err == nil {
			return folder, nil
		}
	}
	if err != nil {
		return nil, err
	}
	defer func() { _ = above.Close() }()
	if err = above.Mkdir(filepath.Base(path), 0o777); err == nil {
		err = SyncIn(above, ".")
	} else if errors.Is(err, fs.ErrExist) || path == filepath.Dir(path) {
		err = unlessUnsyncable(SyncIn(above, ".")) // It may be new all the same.
	}
	if err != nil {
		return nil, err
	}
	return OpenFolder(path)
}

// SyncIn makes the entries of a folder under a root durable.
func SyncIn(root *os.Root, dir string) error {
	d, err := root.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// unlessUnsyncable drops the errors that say that a folder is not ours to sync, as opposed to a failure of its disk.
func unlessUnsyncable(err error) error {
	for _, harmless := range []error{fs.ErrPermission, syscall.EROFS, syscall.EINVAL, errors.ErrUnsupported} {
		if errors.Is(err, harmless) {
			return nil
		}
	}
	return err
}

// SyncPaths makes the entries of some folders durable, and those of the folders above them on the same filesystem.
func SyncPaths(dirs []string) error {
	done := map[string]bool{}
	for _, dir := range slices.Compact(slices.Sorted(slices.Values(dirs))) {
		dir, err := filepath.EvalSymlinks(dir)
		if err != nil {
			return err
		}
		var own, here unix.Stat_t
		if err := unix.Stat(dir, &own); err != nil {
			return &fs.PathError{Op: "stat", Path: dir, Err: err}
		}
		for ; !done[dir] && unix.Stat(dir, &here) == nil && here.Dev == own.Dev; dir = filepath.Dir(dir) {
			done[dir] = true
			d, err := os.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
			if err == nil {
				err = errors.Join(d.Sync(), d.Close())
			}
			if errors.Is(err, syscall.EROFS) || unlessUnsyncable(err) != nil { // It was writable a moment ago.
				return err
			}
		}
	}
	return nil
}

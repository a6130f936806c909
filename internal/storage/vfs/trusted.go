package vfs

import (
	"io/fs"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// maxLinks is how many symbolic links Linux follows in one path.
const maxLinks = 40

// OpenTrusted opens a file for reading, but lets no other user choose it: a symbolic link that belongs to another user,
// or lies in that user's folder, may lead only to a file of that same user. Otherwise a user could have root publish any
// secret. Links of the caller and of root are followed anywhere.
func OpenTrusted(path string) (*os.File, error) {
	if fd, err := openWithoutLinks(path, unix.O_RDONLY|unix.O_NONBLOCK|unix.O_CLOEXEC); err == nil {
		return os.NewFile(uintptr(fd), path), nil
	}
	file, choosers, err := openStepwise(path)
	if err != nil {
		return nil, errcode.New(errcode.Disk, "%v", &fs.PathError{Op: "open", Path: path, Err: err})
	}
	var stat, named unix.Stat_t
	if unix.Fstat(int(file.Fd()), &stat) != nil || unix.Stat(path, &named) != nil || named.Ino != stat.Ino {
		_ = file.Close() // A link in /proc need not lead where its text says.
		return nil, errcode.New(errcode.Changed, "%s no longer names the file that was opened; try again", path)
	}
	for _, uid := range choosers {
		if uid != 0 && int(uid) != os.Geteuid() && uid != stat.Uid {
			_ = file.Close()
			return nil, errcode.New(errcode.Denied, "%s leads through a symbolic link of user %s to a file that is not theirs; "+
				"put a copy in its place, or run this as that user", path, UserName(int(uid)))
		}
	}
	return file, nil
}

// openStepwise opens each part of a path relative to the one before, so that no link can be slipped in unseen. It also
// returns the owners of the links that it has followed, and of their folders.
func openStepwise(path string) (_ *os.File, choosers []uint32, _ error) {
	at := unix.AT_FDCWD
	for parts, links := split(path), 0; len(parts) > 0; {
		name, flags := parts[0], searchOnly|unix.O_DIRECTORY
		if parts = parts[1:]; len(parts) == 0 {
			flags = unix.O_RDONLY | unix.O_NONBLOCK // It may have become a pipe.
		}
		var link, folder unix.Stat_t
		if unix.Fstatat(at, name, &link, unix.AT_SYMLINK_NOFOLLOW) == nil && link.Mode&unix.S_IFMT == unix.S_IFLNK {
			target := make([]byte, unix.PathMax)
			n, err := unix.Readlinkat(at, name, target)
			if links++; err == nil && links <= maxLinks && unix.Fstatat(at, ".", &folder, 0) == nil {
				choosers = append(choosers, link.Uid, folder.Uid)
				parts = append(split(string(target[:n])), parts...)
				continue
			}
		}
		next, err := unix.Openat(at, name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
		if at != unix.AT_FDCWD {
			_ = unix.Close(at)
		}
		if err != nil {
			return nil, nil, err
		}
		at = next
	}
	return os.NewFile(uintptr(at), path), choosers, nil
}

// split returns the parts of a path. The first is "/" or ".".
func split(path string) []string {
	first := "."
	if strings.HasPrefix(path, "/") {
		first = "/"
	}
	return slices.Insert(strings.FieldsFunc(path, func(r rune) bool { return r == '/' }), 0, first)
}

package vfs

import (
	"errors"
	"io/fs"
	"os"
	"os/user"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
)

// checkLinksTo fails unless a path leads to an open folder, and no other user's link on the way goes where that user could not.
// In a cache that users share, one could otherwise have another's pull write to, and prune, a folder that is closed to the first.
func checkLinksTo(folder *os.Root, path string) error {
	fd, err := openWithoutLinks(path, searchOnly|unix.O_DIRECTORY|unix.O_CLOEXEC)
	if err != nil {
		fd, err = walkFolders(unix.AT_FDCWD, path, nil, new(int))
	}
	if errno, ok := errors.AsType[unix.Errno](err); ok {
		return &fs.PathError{Op: "open", Path: path, Err: errno}
	} else if err != nil {
		return errcode.New(errcode.Disk, "%s leads through %v; remove the link, or name the folder that it leads to", path, err)
	}
	walked := os.NewFile(uintptr(fd), path)
	defer func() { _ = walked.Close() }()
	checked, errChecked := walked.Stat()
	opened, errOpened := folder.Stat(".")
	if err := errors.Join(errChecked, errOpened); err != nil || os.SameFile(checked, opened) {
		return err
	}
	return errcode.New(errcode.Disk, "%s was replaced while it was being opened; try again", path)
}

// walkFolders opens each part of a path relative to the one before. The strangers have chosen that path, by their links.
func walkFolders(from int, path string, strangers []stranger, links *int) (at int, err error) {
	at = from
	for i, name := range split(path) {
		above := at
		if at, err = enterFolder(above, name, strangers, links); i > 0 {
			_ = unix.Close(above)
		}
		if err != nil {
			return -1, err
		}
	}
	return at, nil
}

func enterFolder(above int, name string, strangers []stranger, links *int) (int, error) {
	var folder, link, end unix.Stat_t
	if name != "/" {
		if err := unix.Fstatat(above, ".", &folder, 0); err != nil {
			return -1, err
		}
		if i := slices.IndexFunc(strangers, func(s stranger) bool { return !s.may(unix.X_OK, above, &folder) }); i >= 0 {
			return -1, strangers[i].refusal()
		}
	}
	if unix.Fstatat(above, name, &link, unix.AT_SYMLINK_NOFOLLOW) != nil || link.Mode&unix.S_IFMT != unix.S_IFLNK {
		return unix.Openat(above, name, searchOnly|unix.O_DIRECTORY|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	}
	text := make([]byte, unix.PathMax)
	n, err := unix.Readlinkat(above, name, text)
	if *links++; err != nil {
		return -1, err
	}
	// The text must be that of the link whose owner is known.
	if *links > maxLinks || unix.Fstatat(above, name, &end, unix.AT_SYMLINK_NOFOLLOW) != nil || end.Ino != link.Ino || end.Ctim != link.Ctim {
		return -1, unix.ELOOP
	}
	target := string(text[:n])
	couldRename := link.Uid == folder.Uid && target != ".." && !strings.Contains(target, "/")
	if link.Uid == 0 || int(link.Uid) == os.Geteuid() || couldRename || onlyTrustedWrite(&folder) {
		return walkFolders(above, target, strangers, links)
	}
	maker := makerOf(&link, above, &folder)
	fd, err := walkFolders(above, target, append(slices.Clip(strangers), maker), links)
	if err == nil && (unix.Fstat(fd, &end) != nil || !maker.may(unix.W_OK, fd, &end)) && unix.Faccessat(fd, ".", unix.W_OK, 0) == nil {
		_ = unix.Close(fd)
		return -1, maker.refusal()
	}
	return fd, err
}

// onlyTrustedWrite reports whether only the caller or root can have put a link in a folder. In a user namespace root may go by any number.
func onlyTrustedWrite(folder *unix.Stat_t) bool {
	var top unix.Stat_t
	return folder.Mode&0o022 == 0 && (int(folder.Uid) == os.Geteuid() || unix.Stat("/", &top) == nil && top.Uid == folder.Uid)
}

// stranger is another user, with those of its groups that are known.
type stranger struct {
	uid    uint32
	groups []string
	// colleague is set if its link is in its own folder, and not planted in a shared one. It is then taken to be in any group but the
	// caller's own, since groups may come from a directory that this program cannot ask.
	colleague bool
}

func makerOf(link *unix.Stat_t, fd int, folder *unix.Stat_t) stranger {
	s := stranger{uid: link.Uid, colleague: folder.Uid == link.Uid && unix.Faccessat(fd, ".", unix.W_OK, 0) != nil}
	if u, err := user.LookupId(strconv.Itoa(int(s.uid))); err == nil {
		s.groups, _ = u.GroupIds() // Fewer groups allow less.
	}
	if lent := folder.Mode&unix.S_ISGID != 0 && folder.Mode&0o002 != 0; !lent { // Such a folder gives its group to anybody's link.
		s.groups = append(s.groups, strconv.Itoa(int(link.Gid)))
	}
	return s
}

func (s stranger) isIn(group uint32) bool {
	return slices.Contains(s.groups, strconv.Itoa(int(group))) || s.colleague && int(group) != os.Getegid()
}

// may reports whether the user has a right, such as unix.W_OK, to an open folder.
func (s stranger) may(right uint16, fd int, folder *unix.Stat_t) bool {
	if folder.Uid == s.uid || uint64(folder.Mode)&uint64(right) != 0 {
		return true
	}
	byGroup := uint64(folder.Mode>>3)&uint64(right) != 0 // With an ACL, these bits are only its mask.
	if granted, has := aclGrants(fd, right, s.uid, folder.Gid, s.isIn); has {
		return byGroup && granted
	}
	return byGroup && s.isIn(folder.Gid)
}

func (s stranger) refusal() error {
	return errors.New("a symbolic link of " + UserName(int(s.uid)) + " to a folder in which that user is not known to have the right to write")
}

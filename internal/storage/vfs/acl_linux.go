package vfs

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"

	"golang.org/x/sys/unix"
)

// Linux keeps a file's ACL in an extended attribute: a version, then entries sorted by tag and ID.
// See linux/posix_acl_xattr.h.
const (
	aclAttribute = "system.posix_acl_access"
	aclVersion   = 2
	aclMaxSize   = 64 << 10

	aclOwner      = 0x01
	aclNamedUser  = 0x02
	aclGroup      = 0x04
	aclNamedGroup = 0x08
	aclMask       = 0x10
	aclOthers     = 0x20

	aclRead   = 4
	aclWrite  = 2
	aclSearch = 1
	aclNoID   = math.MaxUint32
)

type aclEntry struct {
	Tag, Permissions uint16
	ID               uint32
}

func removeACL(f *os.File) error {
	err := unix.Fremovexattr(int(f.Fd()), aclAttribute)
	if errors.Is(err, unix.ENODATA) || errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("fremovexattr", err)
}

// writeACL makes a file readable by its owner and the given users, and nobody else.
func writeACL(f *os.File, ownerWrites bool, readers []int) error {
	entries := []aclEntry{{aclOwner, aclRead, aclNoID}}
	if ownerWrites {
		entries[0].Permissions |= aclWrite
	}
	for _, uid := range slices.Compact(slices.Sorted(slices.Values(readers))) {
		entries = append(entries, aclEntry{aclNamedUser, aclRead, uint32(uid)})
	}
	entries = append(entries,
		aclEntry{aclGroup, 0, aclNoID}, aclEntry{aclMask, aclRead, aclNoID}, aclEntry{aclOthers, 0, aclNoID})
	return setACL(f, entries)
}

// setFolderACL lets only a folder's owner change it, and only the owner and one user enter it.
func setFolderACL(dir string, uid int) error {
	f, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer func() { _ = f.Close() }()
	return setACL(f, []aclEntry{
		{aclOwner, aclRead | aclWrite | aclSearch, aclNoID},
		{aclNamedUser, aclSearch, uint32(uid)},
		{aclGroup, 0, aclNoID},
		{aclMask, aclSearch, aclNoID},
		{aclOthers, 0, aclNoID},
	})
}

func setACL(f *os.File, entries []aclEntry) error {
	value, err := binary.Append(binary.LittleEndian.AppendUint32(nil, aclVersion), binary.LittleEndian, entries)
	if err == nil {
		err = unix.Fsetxattr(int(f.Fd()), aclAttribute, value, 0)
	}
	if err != nil {
		return fmt.Errorf("private files need a POSIX ACL, which the node's filesystem refused (%w)", err)
	}
	return nil
}

// aclReaders returns the users whom a file's ACL lets read it.
func aclReaders(f *os.File) (uids []int) {
	for _, e := range readACL(f) {
		if e.Tag == aclNamedUser && e.Permissions&aclRead != 0 {
			uids = append(uids, int(e.ID))
		}
	}
	return uids
}

// aclAdmitsNoGroup reports whether a file has an ACL, and that gives no group anything.
func aclAdmitsNoGroup(f *os.File) bool {
	entries := readACL(f)
	return entries != nil && !slices.ContainsFunc(entries, func(e aclEntry) bool {
		return (e.Tag == aclGroup || e.Tag == aclNamedGroup) && e.Permissions != 0
	})
}

func readACL(f *os.File) []aclEntry {
	const header = 4
	value := make([]byte, aclMaxSize)
	size, err := unix.Fgetxattr(int(f.Fd()), aclAttribute, value)
	if err != nil || size < header {
		return nil
	}
	entries := make([]aclEntry, (size-header)/binary.Size(aclEntry{}))
	_, _ = binary.Decode(value[header:size], binary.LittleEndian, entries) // entries was sized to fit
	return entries
}

// aclGrants reports whether the ACL of a folder, which is in a group, gives a user a right before its mask, and whether there is one.
func aclGrants(folder int, right uint16, uid, group uint32, isIn func(group uint32) bool) (granted, has bool) {
	fd, err := unix.Openat(folder, ".", unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false, false
	}
	f := os.NewFile(uintptr(fd), ".")
	defer func() { _ = f.Close() }()
	entries := readACL(f)
	return slices.ContainsFunc(entries, func(e aclEntry) bool {
		return e.Permissions&right != 0 && (e.Tag == aclNamedUser && e.ID == uid || e.Tag == aclGroup && isIn(group) || e.Tag == aclNamedGroup && isIn(e.ID))
	}), entries != nil
}

package vfs

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
)

// The modes of a file that is delivered by hard link. Once a private file has an ACL, the group's read bit
// is set too. It then stands for the ACL's mask, and gives the group nothing.
const (
	publicMode  fs.FileMode = 0o444
	privateMode fs.FileMode = 0o400
	maskBit     fs.FileMode = 0o040
)

var errNotOurs = errors.New("the node's copy has been given to another owner")

// ResetAccess makes a file read-only, for everyone or for its owner alone, and clears every other
// permission. It fails unless the file belongs to this process's user, since an owner can undo all that.
func ResetAccess(f *os.File, private bool) error {
	info, err := f.Stat()
	if err != nil {
		return err
	}
	if !isOurs(info) {
		return errNotOurs
	}
	if err := removeACL(f); err != nil {
		return err
	}
	if private {
		return f.Chmod(privateMode)
	}
	return f.Chmod(publicMode)
}

// HasAccess reports whether a file's owner and mode are still as ResetAccess and AddReader left them.
func HasAccess(f *os.File, private bool) bool {
	info, err := f.Stat()
	switch {
	case err != nil || !isOurs(info):
		return false
	case private:
		return info.Mode()&^maskBit == privateMode
	default:
		return info.Mode() == publicMode
	}
}

// OnlyNamedReaders reports whether a file is closed to all but its owner and any users whom its ACL names one by one.
func OnlyNamedReaders(f *os.File, info fs.FileInfo) bool {
	return info.Mode()&0o077 == 0 || info.Mode()&0o077 == maskBit && aclAdmitsNoGroup(f)
}

// NamedReaders returns the users whom a file's ACL lets read it.
func NamedReaders(f *os.File, info fs.FileInfo) []int {
	if info.Mode()&maskBit == 0 {
		return nil
	}
	return aclReaders(f)
}

// SetReaders leaves a file to its owner, and lets only the given users read it besides.
func SetReaders(f *os.File, uids []int) error { return writeACL(f, true, uids) }

// AddReader lets one more user read a private file, by a POSIX ACL. The owner and root need none.
func AddReader(f *os.File, uid int) error {
	if uid == os.Geteuid() {
		return nil
	}
	// Naming the owner too keeps the file readable by the node if root gives its link to another user.
	err := writeACL(f, false, append(aclReaders(f), os.Geteuid(), uid))
	if uid == 0 {
		return nil
	}
	return err
}

// AdmitUser closes a folder to everyone but its owner, root and one user, who may enter it.
func AdmitUser(dir string, uid int) error {
	if uid == 0 || uid == os.Geteuid() {
		return os.Chmod(dir, 0o700)
	}
	return setFolderACL(dir, uid)
}

func isOurs(info fs.FileInfo) bool { return int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() }

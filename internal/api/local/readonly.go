package local

import (
	"fmt"
	"net"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A disk that has turned read-only takes no socket, but may have the only copy of an addition. A daemon that starts there
// listens at an abstract address instead, which Linux keeps outside any filesystem. Such an address has no permissions,
// so each end checks the other.

// abstractAddress returns that address for a data folder, and the user whose daemon last had the folder.
func abstractAddress(data string) (_ *net.UnixAddr, owner int, _ error) {
	var lock unix.Stat_t
	err := unix.Stat(filepath.Join(data, lockName), &lock)
	return &net.UnixAddr{Net: "unix", Name: fmt.Sprintf("@kettle-%d-%d", lock.Dev, lock.Ino)}, int(lock.Uid), err
}

// bindAbstract is bind for a read-only disk.
func (s *Socket) bindAbstract(data string) error {
	address, _, err := abstractAddress(data)
	if err == nil {
		s.listener, err = net.ListenUnix("unix", address)
	}
	s.operatorOnly = !openToAll(data)
	return err
}

// openToAll reports whether every user could reach a socket in a folder.
func openToAll(dir string) bool {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	for stat := (unix.Stat_t{}); err == nil && unix.Stat(dir, &stat) == nil && stat.Mode&0o011 == 0o011; dir = filepath.Dir(dir) {
		if dir == filepath.Dir(dir) {
			return true
		}
	}
	return false
}

// dialAbstract returns a connection to a daemon on a read-only disk, or nil. Anybody can listen at its address, so that
// must be root or the folder's own user.
func dialAbstract(data string) *conn {
	address, owner, err := abstractAddress(data)
	c := &conn{limit: maxReply}
	if err == nil {
		c.UnixConn, err = net.DialUnix("unix", nil, address)
	}
	if err != nil {
		return nil
	}
	if uid, err := c.user(); err != nil || uid != 0 && uid != owner {
		_ = c.Close()
		return nil
	}
	return c
}

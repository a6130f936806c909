package vfs

import (
	"os/user"
	"strconv"
)

// UserName returns a user's name, or "user" and the number if this machine's files do not have one.
func UserName(uid int) string {
	if u, err := user.LookupId(strconv.Itoa(uid)); err == nil {
		return u.Username
	}
	return "user " + strconv.Itoa(uid)
}

package api

import (
	"context"
	"os"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// NameUser names a user of this machine for the log, as USER@HOST. A negative ID stands for one who is not known.
func NameUser(uid int) string {
	host, _ := os.Hostname() // The user's name still says something.
	if uid < 0 {
		return "unknown@" + host
	}
	return vfs.UserName(uid) + "@" + host
}

// NameCaller is NameUser for whoever has made a request. Another machine's users are not known.
func NameCaller(request context.Context) string {
	if conn, ok := request.Value(connKey{}).(interface{ Caller() string }); ok {
		return conn.Caller()
	}
	return NameUser(-1)
}

// Caller is what NameCaller calls.
func (c *counted) Caller() string {
	if c.who.machine.IsValid() {
		return "unknown@" + c.who.machine.String()
	}
	return NameUser(c.who.uid)
}

package local

import (
	"os"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// caller names the user at the other end, and this machine.
func (x *exchange) caller() string {
	host, _ := os.Hostname() // The user's name still says something.
	uid, err := x.user()
	if err != nil {
		return "unknown@" + host
	}
	return vfs.UserName(uid) + "@" + host
}

package hold

import (
	"errors"
	"log/slog"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestAPrivateHoldIsItsUsersAgainAfterARestoreWithoutACLs(t *testing.T) {
	data := t.TempDir()
	d, _, _ := kept(t, data, Terms{For: time.Hour})
	private := d.hold.record
	private.Release.Private = true
	check(t, errors.Join(d.hold.file().Save(private), os.Chmod(d.hold.dir, 0o710)))
	open(data, slog.DiscardHandler)
	_, err := unix.Getxattr(d.hold.dir, "system.posix_acl_access", nil)
	if errors.Is(err, errors.ErrUnsupported) {
		t.Skip("the filesystem has no ACLs")
	}
	check(t, err)
}

package job

import (
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/storage/hold"
)

// OwnMounts gives the calling goroutine, and the commands that it starts, a mount namespace of their own for good. They
// still see what the machine mounts later.
func OwnMounts() error {
	runtime.LockOSThread()
	err := unix.Unshare(unix.CLONE_NEWNS)
	if err == nil {
		err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
	}
	if err != nil {
		return errcode.New(errcode.Denied, "--mount needs the right to mount, and %w; run this as root, or leave that flag out", err)
	}
	return nil
}

// Mount shows the files of a hold with [hold.Terms.Mounted] in its folder, read-only. It must follow OwnMounts on the same goroutine.
func Mount(folder string) error {
	err := unix.Mount(hold.MountSource(folder), folder, "", unix.MS_BIND, "")
	if err == nil {
		err = unix.Mount("", folder, "", unix.MS_REMOUNT|unix.MS_BIND|unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV, "")
	}
	if err != nil {
		return errcode.New(errcode.Disk, "cannot mount the files read-only at %s: %w; leave out --mount", folder, err)
	}
	return nil
}

package csi

import (
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// mountReadOnly makes a folder appear at target, where it is read-only from the first moment, and has some more flags.
//
// A bind mount starts out writable, and making it read-only does not reach the copies that have already propagated
// from the driver's container to the host. A new mount does inherit its source's flags. So the folder is made
// read-only at a temporary place, and mounted from there.
func mountReadOnly(folder, target string, more uintptr) error {
	stage, err := os.MkdirTemp("", "kettle-csi-")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(stage) }()
	if err := bind(folder, stage); err != nil {
		return err
	}
	defer func() { _ = unix.Unmount(stage, unix.MNT_DETACH) }()
	const flags = unix.MS_REMOUNT | unix.MS_BIND | unix.MS_RDONLY | unix.MS_NOSUID | unix.MS_NODEV
	if err := unix.Mount("", stage, "", flags|more, ""); err != nil {
		return fmt.Errorf("make the mount of %s read-only: %w", folder, err)
	}
	if err := os.Mkdir(target, 0o750); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return bind(stage, target)
}

func bind(from, to string) error {
	if err := unix.Mount(from, to, "", unix.MS_BIND, ""); err != nil {
		return fmt.Errorf("mount %s at %s: %w; the driver's container must be privileged", from, to, err)
	}
	return nil
}

func unmount(target string) error {
	if err := unix.Unmount(target, unix.UMOUNT_NOFOLLOW); err != nil {
		return fmt.Errorf("unmount %s: %w", target, err)
	}
	return nil
}

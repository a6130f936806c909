package vfs

import (
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// networkTypes are filesystems whose data lives on other machines. Those that run on FUSE go by their subtype.
var networkTypes = []string{
	"nfs", "nfs4", "cifs", "smb3", "smbfs", "afs", "9p", "lustre", "gpfs", "beegfs", "ceph", "ceph-fuse", "panfs",
	"wekafs", "pvfs2", "daos", "quobyte", "glusterfs", "sshfs", "juicefs", "s3fs", "gcsfuse", "rclone", "mountpoint-s3",
}

// FilesystemType returns the type of the filesystem that has a path, or would have it, as mount(8) spells it. It
// returns nothing if that cannot be found out.
func FilesystemType(path string) string {
	path, _ = filepath.Abs(path)
	resolved, err := filepath.EvalSymlinks(path)
	for err != nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		resolved, err = filepath.EvalSymlinks(path)
	}
	mounts, _ := mountinfo.GetMounts(nil)
	var found mountinfo.Info
	for _, m := range mounts { // Of two mounts at one point, the later hides the earlier.
		above := strings.HasPrefix(resolved+"/", strings.TrimSuffix(m.Mountpoint, "/")+"/")
		if above && len(m.Mountpoint) >= len(found.Mountpoint) {
			found = *m
		}
	}
	return found.FSType
}

// IsNetwork reports whether filesystems of a type are known to keep their data on other machines.
func IsNetwork(filesystemType string) bool {
	return slices.Contains(networkTypes, strings.TrimPrefix(filesystemType, "fuse."))
}

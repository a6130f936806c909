package scratch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/lab/dedupe"
)

// Deduplicate puts the disks made from now on in one XFS volume, where equal
// blocks are stored once. It takes at most size bytes of memory. It needs root
// and mkfs.xfs.
//
// A node refuses a release that its disk has no room for, so the volume claims
// to hold twice the largest, and then gives freed blocks back to the machine.
func (d *Dir) Deduplicate(ctx context.Context, size, largest int64) error {
	backing, volume := filepath.Join(d.Path, "backing"), filepath.Join(d.Path, "volume")
	for _, dir := range []string{backing, volume} {
		if err := errors.Join(os.Mkdir(dir, 0o755), os.WriteFile(dir+".mount", nil, 0o644)); err != nil {
			return err
		}
	}
	image, options := filepath.Join(backing, "image"), "loop,noatime,allocsize=1m,logbsize=256k"
	if 2*largest > size {
		options += ",discard"
	}
	for _, command := range [][]string{
		{"mount", "-t", "tmpfs", "-o", fmt.Sprint("size=", size), "kettle-lab", backing},
		{"truncate", "-s", fmt.Sprint(max(size, 2*largest)), image},
		// Reverse maps would record every owner of every block. Each group has its own lock.
		{"mkfs.xfs", "-q", "-m", "reflink=1,rmapbt=0", "-d", fmt.Sprint("agcount=", max(2, size>>30)), image},
		{"mount", "-o", options, image, volume},
	} {
		if out, err := exec.CommandContext(ctx, command[0], command[1:]...).CombinedOutput(); err != nil {
			return fmt.Errorf("deduplicating storage needs root, loop devices and xfsprogs: %s: %w: %s", command[0], err, out)
		}
	}
	d.disks = filepath.Join(volume, "disks")
	if err := os.Mkdir(d.disks, 0o755); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() { ended <- dedupe.Run(ctx, d.disks, volume) }()
	d.stop = func() error { cancel(); return <-ended }
	return nil
}

// Used returns the bytes in use where the disks are.
func (d *Dir) Used() (int64, error) {
	var fs unix.Statfs_t
	err := unix.Statfs(d.disks, &fs)
	return int64(fs.Blocks-fs.Bfree) * fs.Bsize, err
}

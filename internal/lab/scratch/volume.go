package scratch

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/kettle-swarm/kettle/internal/lab/dedupe"
)

// Deduplicate puts the disks made from now on in one XFS volume of the given
// size, where equal blocks are stored once. It needs root and mkfs.xfs.
func (d *Dir) Deduplicate(ctx context.Context, size int64) error {
	volume := filepath.Join(d.Path, "volume")
	image := volume + ".mount" // by this name, the sweeper unmounts it
	if err := errors.Join(os.Mkdir(volume, 0o755), os.WriteFile(image, nil, 0o644), os.Truncate(image, size)); err != nil {
		return err
	}
	for _, command := range [][]string{
		// Reverse maps would record every owner of every block.
		{"mkfs.xfs", "-q", "-m", "reflink=1,rmapbt=0", image},
		{"mount", "-o", "loop,noatime,allocsize=1m,logbsize=256k", image, volume},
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

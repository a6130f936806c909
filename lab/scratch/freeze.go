package scratch

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
)

// imageSize is the size of a disk that can freeze. Its image is sparse, and takes only what is written to it.
const imageSize = "64G"

// FreezableDisk creates a node's disk as an ext4 filesystem on a loop device, since tmpfs cannot be frozen. It needs
// root. The user's folder stays outside it, so that a pull can start while the node's data is frozen.
func (d *Dir) FreezableDisk(name string) (Disk, error) {
	disk := filepath.Join(d.Path, name)
	image := disk + ".image"
	d.freezable = append(d.freezable, Disk(disk))
	if err := errors.Join(os.Mkdir(disk, 0o755), os.WriteFile(disk+".mount", nil, 0o644)); err != nil {
		return "", err
	}
	err := run("mkfs.ext4", "-q", "-T", "largefile", "-E", "lazy_itable_init,lazy_journal_init", image, imageSize)
	if err == nil {
		err = run("mount", "-o", "loop,noatime,noinit_itable", image, disk)
	}
	if err == nil {
		err = errors.Join(os.Mkdir(disk+".user", 0o755), os.Symlink(disk+".user", Disk(disk).Folder(UserFolder)))
	}
	if err != nil {
		return "", fmt.Errorf("make a disk for %s: %w", name, err)
	}
	return Disk(disk), nil
}

// Freeze makes every write to a disk from [Dir.FreezableDisk] block until thaw is called. Reads go on.
func (d Disk) Freeze() (thaw func() error, err error) {
	return d.thaw, run("fsfreeze", "--freeze", string(d))
}

func (d Disk) thaw() error { return run("fsfreeze", "--unfreeze", string(d)) }

// Thaw thaws every frozen disk. A process that is blocked on one can be neither paused nor killed until then.
func (d *Dir) Thaw() {
	for _, disk := range d.freezable {
		_ = disk.thaw() // it fails for a disk that is not frozen
	}
}

func run(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", program, err, bytes.TrimSpace(out))
	}
	return nil
}

// Package scratch provides the folder that holds a run's disks, and the damage
// that the lab does to them.
package scratch

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/lab/process"
)

// sweep waits for its input to close, which happens however the lab ends, and
// then removes the folder. Dying nodes may still be writing, so it insists.
const sweep = `read -r _
for mounted in "$1"/*.mount; do
	[ -e "${mounted%.mount}.image" ] && mountpoint -q "${mounted%.mount}" && fsfreeze --unfreeze "${mounted%.mount}"
	[ -e "$mounted" ] && umount -l "${mounted%.mount}"
done
rm -rf "$1" || { sleep 1; rm -rf "$1"; }`

// Dir is a temporary folder that is removed even if the lab is killed.
type Dir struct {
	Path    string
	sweeper *exec.Cmd
	leash   io.Closer
	// disks is where disks go, and volume serves that folder, if anything does.
	disks  string
	volume *process.Process
	// freezable lists the disks that can be frozen.
	freezable []Disk
}

// DefaultParent returns the machine's memory-backed folder if that has room for
// the given bytes, and else the usual temporary folder.
func DefaultParent(bytes int64) string {
	const memory = "/dev/shm"
	if free, _, err := Space(memory); err == nil && free > bytes && unix.Access(memory, unix.W_OK) == nil {
		return memory
	}
	return os.TempDir()
}

// Space returns the free bytes in a folder, and whether they are memory.
func Space(dir string) (free int64, inMemory bool, err error) {
	var fs unix.Statfs_t
	if err := unix.Statfs(dir, &fs); err != nil {
		return 0, false, fmt.Errorf("measure the space in %s: %w", dir, err)
	}
	return int64(fs.Bavail) * fs.Bsize, fs.Type == unix.TMPFS_MAGIC, nil
}

// New creates a folder under parent.
func New(parent string) (*Dir, error) {
	parent, err := filepath.Abs(parent)
	if err != nil {
		return nil, err
	}
	path, err := os.MkdirTemp(parent, "kettle-lab-")
	if err != nil {
		return nil, err
	}
	d := &Dir{Path: path, disks: path, sweeper: exec.Command("sh", "-c", sweep, "kettle-lab-sweeper", path)}
	d.sweeper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	if d.leash, err = d.sweeper.StdinPipe(); err == nil {
		err = d.sweeper.Start()
	}
	if err != nil {
		return nil, errors.Join(err, os.Remove(path))
	}
	return d, nil
}

// Close removes the folder and all that is mounted in it.
func (d *Dir) Close() error {
	d.volume.Kill()
	if err := errors.Join(d.leash.Close(), d.sweeper.Wait()); err != nil {
		return fmt.Errorf("remove %s: %w", d.Path, err)
	}
	return nil
}

// WriteRate measures the bytes a second at which one writer can fill the folder
// durably: the best of a few tries, since noise only ever slows one.
func (d *Dir) WriteRate() (int64, error) {
	const tries, blocks = 3, 16
	block, best := make([]byte, 1<<20), 0.0
	for range tries {
		file, err := os.CreateTemp(d.Path, "rate")
		if err != nil {
			return 0, err
		}
		start := time.Now()
		for i := 0; i < blocks && err == nil; i++ {
			_, err = file.Write(block)
		}
		err = errors.Join(err, file.Sync())
		best = max(best, float64(blocks*len(block))/time.Since(start).Seconds())
		if err := errors.Join(err, file.Close(), os.Remove(file.Name())); err != nil {
			return 0, err
		}
	}
	return int64(best), nil
}

// Disk creates one node's disk. With own set it is a filesystem of its own,
// which can be filled; that needs root.
func (d *Dir) Disk(name string, own bool) (Disk, error) {
	if !own {
		disk := Disk(filepath.Join(d.disks, name))
		return disk, os.Mkdir(string(disk), 0o755)
	}
	disk := Disk(filepath.Join(d.Path, name))
	if err := os.Mkdir(string(disk), 0o755); err != nil {
		return disk, err
	}
	if err := os.WriteFile(string(disk)+".mount", nil, 0o644); err != nil {
		return disk, err
	}
	if err := unix.Mount("kettle-lab", string(disk), "tmpfs", 0, roomy); err != nil {
		return disk, fmt.Errorf("mount a disk for %s: %w", name, err)
	}
	return disk, nil
}

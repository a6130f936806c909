package scratch

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"

	"github.com/kettle-swarm/kettle/lab/process"
)

// Deduplicate puts the disks made from now on in one volume that stores equal
// blocks once, and has room for size bytes of distinct ones. It needs root.
//
// This program's `volume` command serves it, in a process of its own since the
// lab reads the disks too. Every node waits for that process, so it goes first.
func (d *Dir) Deduplicate(size int64) error {
	volume := filepath.Join(d.Path, "volume")
	self, err := os.Executable()
	if err := errors.Join(err, os.Mkdir(volume, 0o755), os.WriteFile(volume+".mount", nil, 0o644)); err != nil {
		return err
	}
	var complaint bytes.Buffer
	cmd := exec.Command("nice", "-n", "-10", self, "volume", volume, "--size", fmt.Sprint(size))
	cmd.Stderr = &complaint
	mounted, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if d.volume, err = process.Start(cmd); err != nil {
		return err
	}
	if _, err := mounted.Read(make([]byte, 1)); err != nil {
		d.volume.Wait()
		return fmt.Errorf("start the volume: %s", bytes.TrimSpace(complaint.Bytes()))
	}
	d.disks = volume
	return nil
}

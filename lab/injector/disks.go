package injector

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"

	"github.com/kettle-swarm/kettle/lab/history"
	"github.com/kettle-swarm/kettle/lab/scratch"
)

// whileOff damages a disk as happens in life, while its machine is off. Files
// that were delivered earlier are hashed first: they may share its blocks.
func (h hit) whileOff(damage func() error) (lift, error) {
	h.PowerOff(history.Killed)
	h.Inspect()
	return h.Boot, damage()
}

func wipe(h hit) (lift, error) { return h.whileOff(h.Disk.Wipe) }

func rot(h hit) (lift, error) {
	return h.whileOff(func() error { return h.Disk.Rot(h.contentTest(), h.random) })
}

func damageRecords(h hit) (lift, error) {
	return h.whileOff(func() error { return h.Disk.DamageRecords(h.contentTest(), h.random) })
}

// contentTest returns what tells stored content from bookkeeping. Content has the size of a file on the hub or, if it is
// still growing, is too large to be anything else. A small record can have the size of a small file, so those go by digest.
func (h hit) contentTest() func(path string, size int64) bool {
	const largestRecord, small = 1 << 20, 64 << 10
	sizes, digests := map[int64]bool{}, map[string]bool{}
	for _, f := range h.Hub.Files() {
		sizes[f.Size], digests[f.SHA256] = true, true
	}
	return func(path string, size int64) bool {
		if size >= small || !sizes[size] {
			return size > largestRecord || sizes[size]
		}
		content, _ := os.ReadFile(path) // One that cannot be read matches nothing.
		return digests[fmt.Sprintf("%x", sha256.Sum256(content))]
	}
}

// oldDisk copies the disk now, and brings the machine back on the copy when the
// fault ends.
func oldDisk(h hit) (lift, error) {
	h.Pause() // so that the copy is of one moment
	restore, err := h.Disk.Snapshot()
	h.Resume()
	return func() error {
		boot, err := h.whileOff(restore)
		return errors.Join(err, boot())
	}, err
}

// fillDisk allows the running pulls to fail: with no room, that is an answer.
func fillDisk(h hit) (lift, error) {
	h.Excuse()
	return h.Disk.Fill()
}

func freezeDisk(h hit) (lift, error) { return h.Disk.Freeze() }

func edit(h hit) (lift, error) {
	h.Inspect()
	files := h.UserFiles()
	if len(files) == 0 {
		return nil, errors.New(h.Name + " has no delivered file to edit: give it a [[hold]]")
	}
	return nil, scratch.FlipBit(files[h.random.IntN(len(files))], h.random)
}

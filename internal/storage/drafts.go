package storage

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"

	"golang.org/x/sync/semaphore"

	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

// This file makes copies of many small files outside the store. Each takes the steps of any delivery: it is written without a name,
// synced, read back from the disk, named, and synced again. But a batch takes each step together, so that the disk waits only thrice.

// Draft is a small file that is to be made.
type Draft struct {
	// Dir is an open folder on the filesystem where it is to be named.
	Dir     *os.File
	Mode    fs.FileMode
	Content []byte // It has been verified.
}

// Drafter makes batches of small files. It is safe for concurrent use.
type Drafter struct {
	descriptors *semaphore.Weighted
	batch       int
}

// NewDrafter returns one that has at most so many files open.
func NewDrafter(descriptors int) *Drafter {
	const most, leastBatches = 8192, 8
	descriptors = min(max(descriptors, leastBatches), most)
	return &Drafter{semaphore.NewWeighted(int64(descriptors)), descriptors / leastBatches}
}

// Batch returns how many drafts Make takes at once.
func (d *Drafter) Batch() int { return d.batch }

// Make makes some files, and calls name with them once they are durable and right. Name links each that it wants, and returns the
// open folders that it has changed, which are then synced. Make fails with errors.ErrUnsupported if the filesystem has no files
// without names, and with ErrChanged if the disk gives back other bytes.
func (d *Drafter) Make(ctx context.Context, drafts []Draft, name func(files []*os.File) (changed []*os.File, _ error)) error {
	if err := d.descriptors.Acquire(ctx, int64(len(drafts))); err != nil {
		return err
	}
	defer d.descriptors.Release(int64(len(drafts)))
	files := make([]*os.File, 0, len(drafts))
	defer func() {
		for _, file := range files {
			_ = file.Close() // It has been synced, if it is wanted.
		}
	}()
	var creator vfs.Creator
	for _, draft := range drafts {
		file, err := creator.CreateUnnamed(draft.Dir, draft.Mode)
		if err != nil {
			return errors.ErrUnsupported // If the disk is at fault, so is the way of one file at a time.
		}
		files = append(files, file)
		if _, err := file.WriteAt(draft.Content, 0); err != nil {
			return err
		}
	}
	onDisk := !vfs.IsInMemory(files[0])
	if onDisk {
		if err := vfs.Sync(files...); err != nil {
			return err
		}
		vfs.Reload(files) // The cache can hide decay.
	}
	if err := checkDrafts(drafts, files); err != nil {
		return err
	}
	changed, err := name(files)
	if err != nil || !onDisk {
		return err
	}
	return vfs.Sync(append(files[:len(files):len(files)], changed...)...) // The files have new link counts.
}

func checkDrafts(drafts []Draft, files []*os.File) error {
	buffer, release := PackBuffer(spanLength)
	defer release()
	for i, file := range files {
		content := drafts[i].Content
		if n, err := file.ReadAt(buffer[:len(content)], 0); n < len(content) {
			return err
		} else if !bytes.Equal(buffer[:n], content) {
			return ErrChanged
		}
	}
	return nil
}

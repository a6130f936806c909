// Package dedupe keeps one copy of each block that is written to a filesystem
// with reflinks, so that a thousand copies of a file take the room of one.
//
// It works from outside the programs that write, and cannot change what they
// read: the kernel compares two blocks before it lets them share storage.
package dedupe

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// BlockSize is the unit of sharing.
	BlockSize = 4 << 20
	workers   = 32
	rest      = 250 * time.Millisecond
	// urgency is how much less nice than the writers the workers are. The disk
	// fills if they fall behind.
	urgency = 10
)

// Run shares equal blocks among the files under root until the context ends. It
// keeps its own files in pools, a folder on the same filesystem outside root.
func Run(ctx context.Context, root, pools string) error {
	common, err := newPool(pools, nil)
	if err != nil {
		return err
	}
	defer common.close()
	group, ctx := errgroup.WithContext(ctx)
	for i := range workers {
		group.Go(func() error {
			own, err := newPool(pools, common)
			if err != nil {
				return err
			}
			defer own.close()
			w := worker{index: i, pool: own, shared: map[identity][]bool{}}
			return w.run(ctx, root)
		})
	}
	return group.Wait()
}

// A worker looks after its share of the root's entries.
type worker struct {
	index int
	pool  *pool
	// shared marks the blocks of each file that need no more work.
	shared map[identity][]bool
}

// An identity tells files apart, though inodes are used again.
type identity struct {
	inode uint64
	size  int64
}

func (w *worker) run(ctx context.Context, root string) error {
	runtime.LockOSThread() // for good, so that the thread's priority ends with the goroutine
	if raw, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Gettid()); err == nil {
		const zero = 20 // the system call returns this less the niceness
		_ = unix.Setpriority(unix.PRIO_PROCESS, unix.Gettid(), zero-raw-urgency)
	}
	for {
		entries, err := os.ReadDir(root)
		for i := w.index; i < len(entries) && err == nil; i += workers {
			err = w.walk(ctx, filepath.Join(root, entries[i].Name()))
		}
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(rest):
		}
	}
}

// walk passes over whatever vanishes under it.
func (w *worker) walk(ctx context.Context, dir string) error {
	return filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			err = w.visit(ctx, path)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("deduplicate %s: %w", path, err)
		}
		return nil
	})
}

func (w *worker) visit(ctx context.Context, path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || info.Size() < BlockSize {
		return err
	}
	id := identity{info.Sys().(*syscall.Stat_t).Ino, info.Size()}
	if w.shared[id] == nil {
		w.shared[id] = make([]bool, info.Size()/BlockSize)
	}
	shared := w.shared[id]
	for i := int64(0); i < int64(len(shared)) && ctx.Err() == nil; i++ {
		if shared[i] {
			continue
		}
		next, whole := nextWritten(file, i)
		if whole {
			if shared[i], err = w.pool.share(file, i*BlockSize); err != nil {
				return err
			}
		}
		i = max(i, next-1)
	}
	return nil
}

// nextWritten returns the first block from this one on that holds any data, and
// whether this one has no holes.
func nextWritten(file *os.File, block int64) (next int64, whole bool) {
	const none = 1 << 40
	start := block * BlockSize
	data, err := file.Seek(start, unix.SEEK_DATA)
	if err != nil {
		return none, false
	}
	if data > start {
		return data / BlockSize, false
	}
	hole, err := file.Seek(start, unix.SEEK_HOLE)
	return block, err == nil && hole >= start+BlockSize
}

package speed

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// writers is how many threads the parallel references use, for all shards together.
const writers = 16

// References are the ways to fill a disk that Kettle is compared with. All end with a sync. Only curl
// has to receive its bytes, and it does so without TLS or any check.
var References = map[string]writeFunc{
	"curl":   curl,
	"plain":  plain,
	"mapped": mapped,
	"direct": direct,
}

type writeFunc func(ctx context.Context, r *release, dir string) error

type reference struct {
	name    string
	write   writeFunc
	release *release
}

func (r reference) measure(ctx context.Context, dir string) (Result, error) {
	began := time.Now()
	err := r.write(ctx, r.release, dir)
	return Result{Subject: r.name, Elapsed: time.Since(began)}, err
}

// curl runs one curl for each shard, against a server that uses sendfile.
func curl(ctx context.Context, r *release, dir string) error {
	server := httptest.NewServer(http.FileServer(http.Dir(r.dir)))
	defer server.Close()
	return r.eachFile(dir, os.O_WRONLY|os.O_CREATE, 0o644, func(f *os.File) error {
		cmd := exec.CommandContext(ctx, "curl", "--silent", "--fail", server.URL+"/"+filepath.Base(f.Name()))
		cmd.Stdout = f
		if err := cmd.Run(); err != nil {
			return fmt.Errorf("curl: %w", err)
		}
		return f.Sync()
	})
}

// plain writes each shard from one thread, through the page cache. More would only queue for its inode.
func plain(_ context.Context, r *release, dir string) error {
	return r.fill(dir, 0, 1, func(f *os.File, buffer []byte, offset int64) error {
		// A short source stays in the processor's cache.
		const length = 256 << 10
		for at := offset; at < offset+stripe; at += length {
			if _, err := f.WriteAt(buffer[:length], at); err != nil {
				return err
			}
		}
		return unix.SyncFileRange(int(f.Fd()), offset, stripe, unix.SYNC_FILE_RANGE_WRITE)
	})
}

// mapped copies into mappings of the file, which takes no lock on its inode.
func mapped(_ context.Context, r *release, dir string) error {
	return r.fill(dir, 0, writers, func(f *os.File, buffer []byte, offset int64) error {
		window, err := unix.Mmap(int(f.Fd()), offset, stripe, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		_ = unix.Madvise(window, unix.MADV_POPULATE_WRITE) // Without it, the copy takes the faults.
		copy(window, buffer)
		return errors.Join(unix.Munmap(window), unix.SyncFileRange(int(f.Fd()), offset, stripe, unix.SYNC_FILE_RANGE_WRITE))
	})
}

// direct bypasses the page cache.
func direct(_ context.Context, r *release, dir string) error {
	return r.fill(dir, unix.O_DIRECT, writers, func(f *os.File, buffer []byte, offset int64) error {
		_, err := f.WriteAt(buffer, offset)
		return err
	})
}

// fill creates a file for each shard, writes all their stripes, and syncs them.
func (r *release) fill(dir string, flag, workers int, write func(*os.File, []byte, int64) error) error {
	return r.eachFile(dir, os.O_RDWR|os.O_CREATE|flag, 0o644, func(f *os.File) error {
		err := f.Truncate(r.shardSize)
		if flag&unix.O_DIRECT != 0 { // Direct writes overlap only where the blocks are already allocated.
			err = unix.Fallocate(int(f.Fd()), 0, 0, r.shardSize)
		}
		if err != nil {
			return err
		}
		err = r.eachStripe(workers, func(buffer []byte, offset int64) error { return write(f, buffer, offset) })
		return errors.Join(err, f.Sync())
	})
}

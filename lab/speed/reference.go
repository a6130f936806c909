package speed

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// writers is how many threads the parallel references use, for all shards together.
const writers = 16

// Reference is a way to do some work without Kettle, and so without TLS or any check. One that writes ends with a sync.
type Reference struct {
	// stored is set if it starts from a copy of the release on the measured disk, which is not cached.
	stored bool
	// do may write to dir.
	do func(ctx context.Context, r *release, dir string) error
}

// References are what Kettle is compared with.
var References = map[string]Reference{
	"curl":        {do: curl},
	"plain":       {do: plain},
	"mapped":      {do: mapped},
	"direct":      {do: direct},
	"cp":          {do: cp},
	"sha256":      {do: hash},
	"cp-stored":   {do: cp, stored: true},
	"read":        {do: readBy(0, 256<<10), stored: true},
	"read-direct": {do: readBy(unix.O_DIRECT, maxStripe), stored: true},
	"nginx":       {do: nginxTo(1), stored: true},
	"nginx8":      {do: nginxTo(crowd), stored: true},
	"http":        {do: serveTo(1), stored: true},
	"http8":       {do: serveTo(crowd), stored: true},
}

func (ref Reference) measure(ctx context.Context, r *release, dir string, prepare func()) (time.Duration, error) {
	if ref.stored {
		stored := *r
		stored.dir = filepath.Join(dir, "stored")
		if err := errors.Join(os.Mkdir(stored.dir, 0o755), cp(ctx, r, stored.dir), r.evict(stored.dir)); err != nil {
			return 0, err
		}
		r = &stored
	}
	prepare()
	began := time.Now()
	err := ref.do(ctx, r, dir)
	return time.Since(began), err
}

// cp shares the shards out among several cp commands, which reflink where they can.
func cp(ctx context.Context, r *release, dir string) error {
	var group errgroup.Group
	for names := range slices.Chunk(r.names, (len(r.names)+writers-1)/writers) {
		group.Go(func() error {
			cmd := exec.CommandContext(ctx, "cp", append([]string{"--reflink=auto", "--target-directory", dir}, names...)...)
			cmd.Dir = r.dir
			_, err := outputOf(cmd)
			return err
		})
	}
	if err := group.Wait(); err != nil || len(r.names) <= maxOpen {
		return errors.Join(err, r.eachFile(dir, os.O_RDONLY, 0, (*os.File).Sync))
	}
	_, err := output(ctx, []string{"sync", "--file-system", dir})
	return err
}

// hash computes the SHA-256 of all shards at once.
func hash(_ context.Context, r *release, _ string) error {
	return r.eachFile(r.dir, os.O_RDONLY, 0, func(f *os.File) error {
		_, err := io.Copy(sha256.New(), f)
		return err
	})
}

// readBy reads all shards at once, so many bytes at a time.
func readBy(flag int, length int) func(context.Context, *release, string) error {
	return func(_ context.Context, r *release, _ string) error {
		return r.eachFile(r.dir, os.O_RDONLY|flag, 0, func(f *os.File) error {
			return r.eachStripe(max(writers, runtime.NumCPU()), func(buffer []byte, offset int64) error {
				for at := 0; at < len(buffer); at += length {
					if _, err := f.ReadAt(buffer[:min(length, len(buffer)-at)], offset+int64(at)); err != nil {
						return err
					}
				}
				return nil
			})
		})
	}
}

// serveTo downloads the release over some connections, from a server that uses sendfile.
func serveTo(streams int) func(context.Context, *release, string) error {
	return func(ctx context.Context, r *release, _ string) error {
		server := httptest.NewServer(http.FileServer(http.Dir(r.dir)))
		defer server.Close()
		return r.download(ctx, server.URL, streams)
	}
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
		length := min(256<<10, r.stripe)
		for at := offset; at < offset+r.stripe; at += length {
			if _, err := f.WriteAt(buffer[:length], at); err != nil {
				return err
			}
		}
		return unix.SyncFileRange(int(f.Fd()), offset, r.stripe, unix.SYNC_FILE_RANGE_WRITE)
	})
}

// mapped copies into mappings of the file, which takes no lock on its inode.
func mapped(_ context.Context, r *release, dir string) error {
	return r.fill(dir, 0, writers, func(f *os.File, buffer []byte, offset int64) error {
		window, err := unix.Mmap(int(f.Fd()), offset, int(r.stripe), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
		if err != nil {
			return err
		}
		_ = unix.Madvise(window, unix.MADV_POPULATE_WRITE) // Without it, the copy takes the faults.
		copy(window, buffer)
		return errors.Join(unix.Munmap(window), unix.SyncFileRange(int(f.Fd()), offset, r.stripe, unix.SYNC_FILE_RANGE_WRITE))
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

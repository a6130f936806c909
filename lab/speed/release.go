package speed

import (
	"bytes"
	"context"
	crand "crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	headerSize = 256
	pageSize   = 4 << 10
	maxStripe  = 4 << 20
	// maxOpen is how many files are worked on at once.
	maxOpen = 64
)

// release is a folder of equal shards.
type release struct {
	dir       string
	names     []string
	shardSize int64
	// stripe is how much of a shard one worker takes at a time. Shards are a whole number of stripes.
	stripe int64
	// checksums are those of each shard's stripes, by its name.
	checksums map[string][]uint32
}

// newRelease rounds the shards down to whole pages, and large ones to whole stripes.
func newRelease(dir string, size int64, shards int) (*release, error) {
	if shards < 1 || size < int64(shards)*pageSize {
		return nil, errors.New("each shard needs at least 4 KiB")
	}
	r := &release{dir: dir, stripe: min(size/int64(shards)/pageSize*pageSize, maxStripe), checksums: map[string][]uint32{}}
	r.shardSize = size / int64(shards) / r.stripe * r.stripe
	for i := range shards {
		r.names = append(r.names, fmt.Sprintf("shard-%06d.safetensors", i))
		r.checksums[r.names[i]] = make([]uint32, r.stripes())
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	return r, r.eachFile(dir, os.O_WRONLY|os.O_CREATE, 0o644, func(f *os.File) error {
		return r.eachStripe(runtime.NumCPU(), func(buffer []byte, offset int64) error {
			var seed [32]byte
			_, _ = crand.Read(seed[:])
			_, _ = rand.NewChaCha8(seed).Read(buffer)
			if offset == 0 {
				copy(buffer, r.header(filepath.Base(f.Name())))
			}
			r.checksums[filepath.Base(f.Name())][offset/r.stripe] = crc32.Checksum(buffer, castagnoli)
			_, err := f.WriteAt(buffer, offset)
			return err
		})
	})
}

// header returns a safetensors header, by which the rest of a shard is one tensor. Deltas need that.
func (r *release) header(tensor string) []byte {
	size := r.shardSize - headerSize
	text := fmt.Sprintf(`{%q:{"dtype":"BF16","shape":[%d],"data_offsets":[0,%d]}}`, tensor, size/2, size)
	return fmt.Appendf(binary.LittleEndian.AppendUint64(nil, headerSize-8), "%-*s", headerSize-8, text)
}

// successor makes a copy of the release in a new folder, in which a training step has changed about 2% of the values.
func (r *release) successor(ctx context.Context, dir string) (*release, error) {
	next := &release{dir: dir, names: r.names, shardSize: r.shardSize, stripe: r.stripe}
	if err := errors.Join(os.Mkdir(dir, 0o755), cp(ctx, r, dir)); err != nil {
		return nil, err
	}
	return next, r.eachFile(dir, os.O_RDWR, 0, func(f *os.File) error {
		return r.eachStripe(runtime.NumCPU(), func(buffer []byte, offset int64) error {
			_, errRead := f.ReadAt(buffer, offset)
			for at := headerSize; at < len(buffer); at += 2 * (1 + rand.N(99)) {
				buffer[at] ^= 1
			}
			_, errWrite := f.WriteAt(buffer, offset)
			return errors.Join(errRead, errWrite)
		})
	})
}

func (r *release) stripes() int { return int(r.shardSize / r.stripe) }

// evict makes the next reads of the shards in dir come from its disk.
func (r *release) evict(dir string) error {
	return r.eachFile(dir, os.O_RDONLY, 0, func(f *os.File) error { return unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED) })
}

// compare fails unless dir holds the same shards.
func (r *release) compare(dir string) error {
	return r.eachFile(dir, os.O_RDONLY, 0, func(copied *os.File) error {
		if info, err := copied.Stat(); err != nil || info.Size() != r.shardSize {
			return errors.Join(err, fmt.Errorf("%s has the wrong size", copied.Name()))
		}
		original, err := os.Open(filepath.Join(r.dir, filepath.Base(copied.Name())))
		if err != nil {
			return err
		}
		defer original.Close()
		return r.eachStripe(runtime.NumCPU(), func(buffer []byte, offset int64) error {
			got, want := buffer[:r.stripe/2], buffer[r.stripe/2:]
			for _, at := range []int64{offset, offset + r.stripe/2} {
				_, errGot := copied.ReadAt(got, at)
				_, errWant := original.ReadAt(want, at)
				if err := errors.Join(errGot, errWant); err != nil || !bytes.Equal(got, want) {
					return errors.Join(err, fmt.Errorf("%s is wrong near byte %d", copied.Name(), at))
				}
			}
			return nil
		})
	})
}

// eachFile opens every shard's namesake in dir, and uses them all at once.
func (r *release) eachFile(dir string, flag int, perm fs.FileMode, use func(*os.File) error) error {
	var group errgroup.Group
	group.SetLimit(maxOpen)
	for _, name := range r.names {
		group.Go(func() error {
			f, err := os.OpenFile(filepath.Join(dir, name), flag, perm)
			if err != nil {
				return err
			}
			return errors.Join(use(f), f.Close())
		})
	}
	return group.Wait()
}

// eachStripe visits the stripes of one shard. The workers are shared out among the shards, and each has a
// buffer of one stripe. That is of whole pages, and so starts on one, as direct writes need.
func (r *release) eachStripe(workers int, visit func(buffer []byte, offset int64) error) error {
	var group errgroup.Group
	workers = max(1, workers/len(r.names))
	for worker := range workers {
		group.Go(func() error {
			buffer := bytes.Repeat([]byte{byte(worker + 1)}, int(r.stripe))
			for offset := int64(worker) * r.stripe; offset < r.shardSize; offset += int64(workers) * r.stripe {
				if err := visit(buffer, offset); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// removeInParallel removes a folder. Many removers free tens of gigabytes much sooner than one.
func removeInParallel(dir string) error {
	var group errgroup.Group
	group.SetLimit(maxOpen)
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() {
			err = os.Chmod(path, 0o700) // A hold's folders are read-only.
		} else if err == nil {
			group.Go(func() error { return os.Remove(path) })
		}
		return err
	})
	return errors.Join(err, group.Wait(), os.RemoveAll(dir))
}

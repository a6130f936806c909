package speed

import (
	"bytes"
	crand "crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// stripe is how much of a file one worker takes at a time. Shards are a whole number of stripes.
const stripe = 4 << 20

// release is a folder of equal shards.
type release struct {
	dir       string
	names     []string
	shardSize int64
}

func newRelease(dir string, size int64, shards int) (*release, error) {
	if shards < 1 || size < 1 || size%(int64(shards)*stripe) != 0 {
		return nil, errors.New("each shard must be a multiple of 4 MiB")
	}
	r := &release{dir: dir, shardSize: size / int64(shards)}
	for i := range shards {
		r.names = append(r.names, fmt.Sprintf("shard-%03d.bin", i))
	}
	if err := os.Mkdir(dir, 0o755); err != nil {
		return nil, err
	}
	// The files are read-only, so that holders link to them and make no copies of their own.
	return r, r.eachFile(dir, os.O_WRONLY|os.O_CREATE, 0o444, func(f *os.File) error {
		return r.eachStripe(runtime.NumCPU(), func(buffer []byte, offset int64) error {
			var seed [32]byte
			_, _ = crand.Read(seed[:])
			_, _ = rand.NewChaCha8(seed).Read(buffer)
			_, err := f.WriteAt(buffer, offset)
			return err
		})
	})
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
			got, want := buffer[:stripe/2], buffer[stripe/2:]
			for _, at := range []int64{offset, offset + stripe/2} {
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
// buffer of one stripe. That is so large that it starts on a page, as direct writes need.
func (r *release) eachStripe(workers int, visit func(buffer []byte, offset int64) error) error {
	var group errgroup.Group
	workers = max(1, workers/len(r.names))
	for worker := range workers {
		group.Go(func() error {
			buffer := bytes.Repeat([]byte{byte(worker + 1)}, stripe)
			for offset := int64(worker) * stripe; offset < r.shardSize; offset += int64(workers) * stripe {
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
	err := filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			group.Go(func() error { return os.Remove(path) })
		}
		return err
	})
	return errors.Join(err, group.Wait(), os.RemoveAll(dir))
}

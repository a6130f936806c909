package scan

import (
	"crypto/sha256"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// BenchmarkCachedFile compares ways to hash one file that is in the page cache.
// The target is for File to take at most 1.15 times as long as PlainSHA256.
func BenchmarkCachedFile(b *testing.B) {
	const size = 1 << 30
	folder := b.TempDir()
	path := filepath.Join(folder, "shard")
	file, err := os.Create(path)
	must(b, err)
	defer file.Close()
	_, err = io.CopyN(file, rand.NewChaCha8([32]byte{}), size)
	must(b, err)
	must(b, file.Sync())

	run := func(name string, pass func() (any, error)) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(size)
			for b.Loop() {
				_, err := pass()
				must(b, err)
			}
		})
	}
	copyTo := func(w io.Writer) (int64, error) {
		return io.CopyBuffer(w, io.NewSectionReader(file, 0, size), make([]byte, chunkLength))
	}
	run("PlainSHA256", func() (any, error) { return copyTo(sha256.New()) })
	run("OneGoroutine", func() (any, error) { return copyTo(manifest.NewHasher()) })
	run("File", func() (any, error) { return File(b.Context(), path, Options{}) })
	run("Release", func() (any, error) { return Release(b.Context(), folder, Options{}) })
}

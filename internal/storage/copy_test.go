package storage_test

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/storage"
)

func TestACopyIsRightUntilAnyByteOfItDiffers(t *testing.T) {
	t.Parallel()
	for _, size := range []int64{1, manifest.MinPieceLength + 1, manifest.MaxPieceLength + 1} {
		data := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(data)
		file, err := storage.Describe(t.Context(), bytes.NewReader(data), size)
		copied, errCreate := os.Create(filepath.Join(t.TempDir(), "copy"))
		if err := errors.Join(err, errCreate, storage.Copy(t.Context(), copied, bytes.NewReader(data), size)); err != nil {
			t.Fatal(err)
		}
		defer copied.Close()
		expect := func(what string, in io.ReaderAt, want bool) {
			content := storage.Content{Size: size, Root: file.Root, ID: file.ID()}
			if right, err := content.IsIn(t.Context(), in, nil); right != want || err != nil {
				t.Errorf("%s of %d bytes is right: %v (%v)", what, size, right, err)
			}
		}
		expect("a copy", copied, true)
		expect("a short copy", bytes.NewReader(data[:size-1]), false)
		for _, at := range []int64{0, size / 2, size - 1} {
			data[at]++
			expect("a changed copy", bytes.NewReader(data), false)
			data[at]--
		}
		if err := storage.Copy(t.Context(), copied, bytes.NewReader(data[:size-1]), size); !errors.Is(err, io.EOF) {
			t.Errorf("copying too few bytes gave %v", err)
		}
	}
}

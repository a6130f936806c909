package loop

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"
)

const shards = 8

// trainer makes up BF16 weights, and changes 2% of them by the least amount in each step.
type trainer struct {
	folder  string
	weights [shards][]byte
}

// step returns the folder of the next step.
func (t *trainer) step(number int) (string, error) {
	if *steps != "" {
		return filepath.Join(*steps, strconv.Itoa(number)), nil
	}
	var group errgroup.Group
	for i := range t.weights {
		group.Go(func() error {
			if t.weights[i] == nil {
				t.weights[i] = normal(*mib << 20 / shards)
			}
			w := t.weights[i]
			for at := 0; at < len(w); at += 2 * (1 + rand.N(99)) {
				w[at] += byte(2*rand.N(2) - 1)
			}
			header := fmt.Sprintf(`{"layer.%d":{"dtype":"BF16","shape":[%d],"data_offsets":[0,%d]}}`, i, len(w)/2, len(w))
			header += strings.Repeat(" ", -len(header)&7)
			file := slices.Concat(binary.LittleEndian.AppendUint64(nil, uint64(len(header))), []byte(header), w)
			return os.WriteFile(filepath.Join(t.folder, fmt.Sprintf("model-%d.safetensors", i)), file, 0o644)
		})
	}
	return t.folder, group.Wait()
}

func normal(size int) []byte {
	var values [1 << 16]uint16
	for i := range values {
		values[i] = uint16(math.Float32bits(float32(rand.NormFloat64()*0.02)) >> 16)
	}
	weights := make([]byte, size)
	for at := 0; at < size; at += 2 {
		binary.LittleEndian.PutUint16(weights[at:], values[uint16(rand.Uint32())])
	}
	return weights
}

// checksums returns those of the files in a folder, by name.
func checksums(folder string) (map[string]uint32, error) {
	sums := map[string]uint32{}
	entries, err := os.ReadDir(folder)
	for _, e := range entries {
		file, err := os.Open(filepath.Join(folder, e.Name()))
		if err != nil {
			return nil, err
		}
		sum := crc32.NewIEEE()
		_, err = io.Copy(sum, file)
		if err = errors.Join(err, file.Close()); err != nil {
			return nil, err
		}
		sums[e.Name()] = sum.Sum32()
	}
	return sums, err
}

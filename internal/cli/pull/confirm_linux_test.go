package pull_test

import (
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/kettle-swarm/kettle/internal/api/local/localtest"
	"github.com/kettle-swarm/kettle/internal/cli/pull"
	"github.com/kettle-swarm/kettle/internal/errcode"
	"github.com/kettle-swarm/kettle/internal/source"
)

// addThroughMapping adds to a file's first byte. On tmpfs that moves no time.
func addThroughMapping(path string, amount byte) (unmap func() error, _ error) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 1, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, err
	}
	mapping[0] += amount
	return func() error { return unix.Munmap(mapping) }, nil
}

func TestAPullNoticesAWriteThroughAMappingToWeightsThatItPlaced(t *testing.T) {
	for name, write := range map[string]struct {
		amount byte
		leaves bool
	}{
		"by a writer that has left": {1, true},
		"by a writer that stays":    {1, false},
		"that changes nothing":      {0, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			to, err := os.MkdirTemp("/dev/shm", "kettle-test-") //nolint:usetesting // It must be on tmpfs.
			if err != nil {
				t.Skip(err)
			}
			defer os.RemoveAll(to)
			observer := &placements{placed: make(chan pull.File, 2)}
			node := &localtest.Node{Commit: commit, Files: map[string]string{"a": strings.Repeat("w", 1<<20), "b": "second"}}
			node.OnSealed = func(_ context.Context, e source.Entry, _ string) error {
				if e.Path == "a" {
					return nil
				}
				<-observer.placed
				unmap, err := addThroughMapping(filepath.Join(to, "a"), write.amount)
				if err == nil && write.leaves {
					return unmap()
				} else if err == nil {
					t.Cleanup(func() { _ = unmap() })
				}
				return err
			}
			_, err = run(t, pull.New(pull.Request{Target: repo, To: to}, observer), node)
			if write.amount == 0 && err != nil || write.amount != 0 && !errcode.Is(err, errcode.Changed) {
				t.Errorf("got %v", err)
			}
		})
	}
}

package hold

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/manifest"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/storage"
	"github.com/kettle-swarm/kettle/internal/storage/vfs"
)

func TestJobsThatStartTogetherShareEachCopyAndItsCheck(t *testing.T) {
	stored := filepath.Join(t.TempDir(), "stored")
	check(t, os.WriteFile(stored, []byte(content), 0o444))
	info, err := vfs.OS{}.Stat(stored)
	check(t, err)
	var files []source.Entry
	for i := range 6 {
		root := manifest.HashPiece(entry.Key.Layout(), []byte(content))
		files = append(files, source.Entry{Path: fmt.Sprintf("a/%d/%d", i/2, i), Key: entry.Key, Root: root})
	}
	var copies atomic.Int64
	s := Open(t.TempDir(), emptyStore(), func(context.Context, int64) error {
		copies.Add(1)
		return nil
	}, slog.New(slog.DiscardHandler))
	start := func(jobs int) (drafts []*Draft) {
		for range jobs {
			d, err := s.Begin(t.Context(), 1, source.Listing{Repo: "org/model", Files: files}, files, Terms{})
			check(t, err)
			drafts = append(drafts, d)
		}
		return drafts
	}
	// fill returns the draft that made the latest check of the first file.
	fill := func(drafts ...*Draft) *Draft {
		var group errgroup.Group
		for _, d := range drafts {
			for _, e := range files {
				group.Go(func() error {
					_, err := d.Put(t.Context(), e, stored, storage.Version{Modified: info.Modified}, manifest.Hash{}, false)
					return err
				})
			}
		}
		check(t, group.Wait())
		first, _ := drafts[0].filling.places.Load(files[0].Path)
		return first.(*place).checker
	}

	together := start(8)
	defer s.remove(filepath.Base(together[0].hold.dir))
	if checker := fill(together[1:]...); fill(together[0]) != checker || copies.Load() > int64(len(files)) {
		t.Errorf("a file was checked twice, or %d copies were made of %d files", copies.Load(), len(files))
	}
	if later := start(1)[0]; fill(later) != later {
		t.Error("a job relied on a check from before it began")
	}
}

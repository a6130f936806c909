// Package speed measures how fast one machine gets a release that its site already holds, and sets that
// beside what the same machine does without Kettle: parallel curls, and bare writes to its disk.
//
// Unlike a scenario, it shapes no links and injects no faults. The machine itself is the limit, so it
// should be doing nothing else.
package speed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/kettle-swarm/kettle/lab/scratch"
)

// Config describes one comparison.
type Config struct {
	Size            int64
	Shards, Holders int
	// Dir is where the copies are written. The holders' own copy is in memory, if there is room.
	Dir string
	// Builds are the kettle binaries to measure. They take turns.
	Builds []string
	// Flags are added to the command line of the puller's daemon.
	Flags []string
	// References name the other ways to get the bytes onto the disk: see References.
	References []string
	// Neighbour, if set, names a job that runs beside each pull: see Neighbours.
	Neighbour string
	Repeats   int
}

// Result is one timed copy of the release.
type Result struct {
	// Subject is a build or a reference.
	Subject string
	Elapsed time.Duration
	// The rest is measured only for builds. CPU is that of the holders, the puller's daemon and its pull.
	CPU        time.Duration
	PeakMemory int64
	// NeighbourSpeed is the neighbour's rate of work during the pull, over its rate just before.
	NeighbourSpeed float64
}

// Run makes a release of fresh random bytes, and gives it to each subject in turn. It reports each
// result as it comes. A copy that differs from the release is an error.
func Run(ctx context.Context, cfg Config, report func(Result)) (err error) {
	holders, err := scratch.New(scratch.DefaultParent(cfg.Size))
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, holders.Close()) }()
	copies, err := scratch.New(cfg.Dir)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, copies.Close()) }()
	release, err := newRelease(filepath.Join(holders.Path, "release"), cfg.Size, cfg.Shards)
	if err != nil {
		return err
	}

	var subjects []subject
	for _, name := range cfg.References {
		write, known := References[name]
		if !known {
			return fmt.Errorf("there is no reference called %q", name)
		}
		subjects = append(subjects, reference{name, write, release})
	}
	for i, binary := range cfg.Builds {
		s := &site{cfg: cfg, release: release, dir: filepath.Join(holders.Path, fmt.Sprint("site", i))}
		defer s.stop()
		if err := s.start(ctx, binary); err != nil {
			return fmt.Errorf("%s: %w", binary, err)
		}
		subjects = append(subjects, s)
	}
	for range cfg.Repeats {
		for _, s := range subjects {
			result, err := measureIn(ctx, s, filepath.Join(copies.Path, "copy"))
			if err != nil {
				return fmt.Errorf("%s: %w", result.Subject, err)
			}
			report(result)
		}
	}
	return nil
}

// A subject writes the release, or as many bytes, somewhere under an empty folder.
type subject interface {
	measure(ctx context.Context, dir string) (Result, error)
}

func measureIn(ctx context.Context, s subject, dir string) (Result, error) {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return Result{}, err
	}
	result, err := s.measure(ctx, dir)
	return result, errors.Join(err, removeInParallel(dir), ctx.Err())
}

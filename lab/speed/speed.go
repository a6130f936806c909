// Package speed times what one machine does with a release, such as pulling it from holders that are not the limit, or
// adding it. It sets each time beside that of plain tools which do the same without Kettle.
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
	// Dir is on the disk that is measured. The original and the holders' copies are in memory, if there is room.
	Dir string
	// Works name what is timed: see Works.
	Works []string
	// Builds are the kettle binaries to measure. They take turns.
	Builds []string
	// Flags are added to the command line of the daemon that is measured.
	Flags []string
	// References, unless nil, replace those of each work: see References.
	References []string
	// Neighbour, if set, names a job that runs beside each build's work: see Neighbours.
	Neighbour string
	// Warm has memory touched before each run; see warm.
	Warm    bool
	Repeats int
}

// Result is one timed run.
type Result struct {
	// Subject is a build or a reference.
	Work, Subject string
	Elapsed       time.Duration
	// The rest is measured only for builds. CPU is that of all daemons and commands, and HoldersCPU the holders' part of it.
	CPU, HoldersCPU time.Duration
	PeakMemory      int64
	// NeighbourSpeed is the neighbour's rate of work during the run, over its rate just before.
	NeighbourSpeed float64
}

// Run makes a release of fresh random bytes, and has each subject in turn do each work with it. It reports each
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

	var sites []*site
	for i, binary := range cfg.Builds {
		s := &site{cfg: cfg, release: release, dir: filepath.Join(holders.Path, fmt.Sprint("site", i))}
		defer s.stop()
		if err := s.start(ctx, binary); err != nil {
			return fmt.Errorf("%s: %w", binary, err)
		}
		sites = append(sites, s)
	}
	for _, name := range cfg.Works {
		subjects, err := subjectsOf(name, cfg, release, sites)
		if err != nil {
			return err
		}
		for range cfg.Repeats {
			for _, s := range subjects {
				result, err := measureIn(ctx, s, filepath.Join(copies.Path, "run"))
				if err != nil {
					return fmt.Errorf("%s by %s: %w", name, result.Subject, err)
				}
				result.Work = name
				report(result)
			}
		}
	}
	return nil
}

// A subject does a work once, under an empty folder.
type subject func(ctx context.Context, dir string) (Result, error)

// subjectsOf returns a work's references, and then its builds.
func subjectsOf(name string, cfg Config, r *release, sites []*site) (subjects []subject, _ error) {
	work, known := Works[name]
	if !known {
		return nil, fmt.Errorf("there is no work called %q", name)
	}
	if cfg.References != nil {
		work.References = cfg.References
	}
	for _, name := range work.References {
		reference, known := References[name]
		if !known {
			return nil, fmt.Errorf("there is no reference called %q", name)
		}
		subjects = append(subjects, func(ctx context.Context, dir string) (Result, error) {
			elapsed, err := reference.measure(ctx, r, dir, cfg.warm)
			return Result{Subject: name, Elapsed: elapsed}, err
		})
	}
	for _, s := range sites {
		subjects = append(subjects, func(ctx context.Context, dir string) (Result, error) { return s.measure(ctx, work, dir) })
	}
	return subjects, nil
}

func measureIn(ctx context.Context, s subject, dir string) (Result, error) {
	if err := os.Mkdir(dir, 0o755); err != nil {
		return Result{}, err
	}
	result, err := s(ctx, dir)
	return result, errors.Join(err, removeInParallel(dir), ctx.Err())
}

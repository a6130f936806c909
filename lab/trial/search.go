package trial

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// Bench runs many trials side by side.
type Bench struct {
	// Kettle is the binary, which every user must be able to run.
	Kettle string
	// Out gets a folder for each trial that fails.
	Out      string
	Parallel int
	// Log is told of each failure as it is found.
	Log io.Writer
}

// Search runs the trials of the seeds from first on, and starts no more once next returns false. It returns how
// many it ran, and the folders of those that failed.
func (b Bench) Search(ctx context.Context, first uint64, next func(ran, failed int) bool) (int, []string, error) {
	var mu sync.Mutex // guards what follows, and the log
	var ran int
	var failed []string
	start := time.Now()
	group, ctx := errgroup.WithContext(ctx)
	for range b.Parallel {
		group.Go(func() error {
			for ctx.Err() == nil {
				mu.Lock()
				seed, more := first+uint64(ran), next(ran, len(failed))
				if !more {
					mu.Unlock()
					return nil
				}
				ran++
				mu.Unlock()
				out := filepath.Join(b.Out, fmt.Sprint(seed))
				failures, err := b.try(ctx, Draw(seed), out)
				if err != nil && ctx.Err() == nil { // The lab's own trouble with one seed must not end a long search.
					failures = append(failures, Failure{"the lab can run the trial", err.Error()})
				}
				if len(failures) > 0 {
					mu.Lock()
					failed = append(failed, out)
					fmt.Fprintf(b.Log, "seed %d, after %.0f s: %v\n", seed, time.Since(start).Seconds(), failures[0])
					mu.Unlock()
				}
			}
			return ctx.Err()
		})
		sleep(ctx, 200*time.Millisecond) // Fleets that all boot at once would starve each other.
	}
	err := group.Wait()
	return ran, failed, err
}

// try runs a trial, and keeps its folder only if it fails.
func (b Bench) try(ctx context.Context, t Trial, out string) ([]Failure, error) {
	if err := os.RemoveAll(out); err != nil {
		return nil, err
	}
	failures, err := Run(ctx, t, b.Kettle, out)
	if len(failures) == 0 && (err == nil || ctx.Err() != nil) {
		_ = os.RemoveAll(out) // At worst some logs stay.
	}
	return failures, err
}

// Shrink returns the shortest list of steps it finds that breaks the same promise as a trial did, by the time that
// ctx ends. It leaves out runs of steps, ever shorter, and tries as many of those lists at once as the bench allows.
// Real daemons do not replay exactly, so spare places go to repeats. The last run that failed is kept in Out/shrunk.
func (b Bench) Shrink(ctx context.Context, t Trial, promise string) Trial {
	for length := len(t.Steps) / 2; length > 0 && ctx.Err() == nil; {
		var candidates []Trial
		for from := 0; from < len(t.Steps); from += length {
			candidates = append(candidates, t.without(from, min(from+length, len(t.Steps))))
		}
		slices.Reverse(candidates) // What follows the failure is the likeliest to be needless.
		if shorter, found := b.firstToBreak(ctx, candidates, promise); found {
			t = shorter
			length = min(length, (len(t.Steps)+1)/2)
			fmt.Fprintf(b.Log, "%d steps still break it\n", len(t.Steps))
		} else {
			length /= 2
		}
	}
	return t
}

// without returns the trial less some steps. The next step starts when it would have.
func (t Trial) without(from, to int) Trial {
	t.Steps = slices.Clone(t.Steps)
	for _, s := range t.Steps[from:to] {
		if to < len(t.Steps) && t.Steps[to].Do != "calm" {
			t.Steps[to].After += s.After
		}
	}
	t.Steps = slices.Delete(t.Steps, from, to)
	return t
}

func (b Bench) firstToBreak(ctx context.Context, candidates []Trial, promise string) (first Trial, found bool) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	var won atomic.Bool
	group.SetLimit(b.Parallel)
	for i := 0; i < max(len(candidates), b.Parallel) && ctx.Err() == nil; i++ {
		group.Go(func() error {
			t, out := candidates[i%len(candidates)], filepath.Join(b.Out, fmt.Sprint("try-", i))
			defer os.RemoveAll(out)
			failures, _ := b.try(ctx, t, out)
			if slices.ContainsFunc(failures, func(f Failure) bool { return f.Promise == promise }) && !won.Swap(true) {
				first, found = t, true
				cancel()
				kept := filepath.Join(b.Out, "shrunk")
				_ = os.RemoveAll(kept)
				return os.Rename(out, kept)
			}
			return nil
		})
	}
	_ = group.Wait() // The steps matter, and the caller saves those.
	return first, found
}

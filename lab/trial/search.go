package trial

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/lab/client"
)

// PerCore is how many trials one core can carry. They mostly wait.
const PerCore = 5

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

// Install puts a kettle binary in dir, where every user can run it. It builds one if none is given.
func Install(ctx context.Context, binary, dir string) (string, error) {
	if err := os.Chmod(dir, 0o755); err != nil || binary == "" {
		built, buildErr := client.Build(ctx, dir)
		return built, errors.Join(err, buildErr)
	}
	installed := filepath.Join(dir, "kettle")
	if out, err := exec.CommandContext(ctx, "install", binary, installed).CombinedOutput(); err != nil {
		return "", fmt.Errorf("%w: %s", err, out)
	}
	return installed, nil
}

// Finding is a trial that failed, the first promise that it broke, and the folder with its record.
type Finding struct {
	Trial Trial
	Failure
	Folder string
}

// Search runs the trials that next returns, until it has no more. Next is told how many have failed so far.
func (b Bench) Search(ctx context.Context, next func(failed int) (Trial, bool)) []Finding {
	var mu sync.Mutex // guards found, next and the log
	var found []Finding
	start := time.Now()
	var running atomic.Int64
	take := func() (Trial, bool) {
		for running.Load() >= PerCore && starved(ctx) { // More trials would only excuse more delays.
			sleep(ctx, rand.N(grace))
		}
		mu.Lock()
		defer mu.Unlock()
		return next(len(found))
	}
	var group sync.WaitGroup
	for range b.Parallel {
		group.Go(func() {
			for t, more := take(); more && ctx.Err() == nil; t, more = take() {
				out := filepath.Join(b.Out, fmt.Sprint(t.Seed))
				running.Add(1)
				failures := b.try(ctx, t, out)
				running.Add(-1)
				if len(failures) > 0 {
					mu.Lock()
					found = append(found, Finding{t, failures[0], out})
					fmt.Fprintf(b.Log, "seed %d, after %.0f s: %v\n", t.Seed, time.Since(start).Seconds(), failures[0])
					mu.Unlock()
				}
			}
		})
		sleep(ctx, 200*time.Millisecond) // Fleets that all boot at once would starve each other.
	}
	group.Wait()
	return found
}

// try runs a trial, and keeps its folder only if it fails. A trial that the lab cannot run has failed too.
func (b Bench) try(ctx context.Context, t Trial, out string) []Failure {
	_ = os.RemoveAll(out) // At worst the logs of an earlier run stay.
	failures, err := Run(ctx, t, b.Kettle, out)
	if err != nil && ctx.Err() == nil {
		failures = slices.Insert(failures, 0, Failure{"the lab can run the trial", err.Error()})
	}
	if len(failures) == 0 {
		_ = os.RemoveAll(out)
	}
	return failures
}

// Shrink returns the shortest list of steps that it finds, before ctx ends, to break the same promise as a finding.
// The record of that run is in "shrunk", in the finding's folder.
//
// It leaves out runs of steps, ever shorter, and tries as many of those lists at once as the bench allows. Real daemons
// do not replay exactly, so spare places go to repeats.
func (b Bench) Shrink(ctx context.Context, f Finding) Trial {
	b.Out = f.Folder
	return shrink(f.Trial, func(candidates []Trial) (Trial, bool) { return b.firstToBreak(ctx, candidates, f.Promise) })
}

func shrink(t Trial, firstToBreak func([]Trial) (Trial, bool)) Trial {
	for length := (len(t.Steps) + 1) / 2; length > 0; {
		var candidates []Trial
		for to := len(t.Steps); to > 0; to -= length { // What follows the failure is the likeliest to be needless.
			candidates = append(candidates, t.without(max(0, to-length), to))
		}
		if shorter, found := firstToBreak(candidates); found {
			t = shorter
			length = min(length, (len(t.Steps)+1)/2)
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
			failures := b.try(ctx, t, out)
			if slices.ContainsFunc(failures, func(f Failure) bool { return f.Promise == promise }) && !won.Swap(true) {
				first, found = t, true
				cancel()
				fmt.Fprintf(b.Log, "%d steps still break it\n", len(t.Steps))
				kept := filepath.Join(b.Out, "shrunk")
				_ = os.RemoveAll(kept)
				return os.Rename(out, kept)
			}
			return nil
		})
	}
	_ = group.Wait() // At worst the record is of a longer list.
	return first, found
}

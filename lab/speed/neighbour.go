package speed

import (
	"context"
	"crypto/sha512"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// aloneFor is how long a neighbour is timed before the pull starts.
const aloneFor = 2 * time.Second

// Neighbours are jobs that may share the puller's machine. Each repeats a small step until it is stopped.
var Neighbours = map[string]func(ctx context.Context, dir string, steps *atomic.Int64) error{
	"cpu":  compute,
	"disk": checkpoint,
}

// compute keeps every core busy.
func compute(ctx context.Context, _ string, steps *atomic.Int64) error {
	var group errgroup.Group
	for range runtime.NumCPU() {
		group.Go(func() error {
			for block := make([]byte, 256<<10); ctx.Err() == nil; steps.Add(1) {
				block[0] = sha512.Sum512(block)[0]
			}
			return nil
		})
	}
	return group.Wait()
}

// checkpoint writes to the puller's disk, and syncs after every write.
func checkpoint(ctx context.Context, dir string, steps *atomic.Int64) error {
	const length, fileSize = 4 << 20, 256 << 20
	f, err := os.Create(filepath.Join(dir, "neighbour"))
	if err != nil {
		return err
	}
	for block := make([]byte, length); ctx.Err() == nil && err == nil; steps.Add(1) {
		block[0]++
		_, err = f.WriteAt(block, steps.Load()*length%fileSize)
		err = errors.Join(err, f.Sync())
	}
	return errors.Join(err, f.Close())
}

// beside runs work beside a neighbour, and returns the neighbour's speed meanwhile, over its speed alone.
func beside(ctx context.Context, neighbour, dir string, work func() error) (speed float64, err error) {
	if neighbour == "" {
		return 0, work()
	}
	job, known := Neighbours[neighbour]
	if !known {
		return 0, errors.New("there is no neighbour called " + neighbour)
	}
	ctx, stop := context.WithCancel(ctx)
	var steps atomic.Int64
	var group errgroup.Group
	group.Go(func() error { return job(ctx, dir, &steps) })
	rateDuring := func(wait func()) float64 {
		began, before := time.Now(), steps.Load()
		wait()
		return float64(steps.Load()-before) / time.Since(began).Seconds()
	}
	time.Sleep(aloneFor / 2) // It warms up.
	alone := rateDuring(func() { time.Sleep(aloneFor) })
	shared := rateDuring(func() { err = work() })
	stop()
	return shared / alone, errors.Join(err, group.Wait())
}

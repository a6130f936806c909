package scan

import (
	"context"
	"io"
	"runtime"
	"slices"
	"sync"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// maxWindow bounds the chunks in flight, and with them memory (32 MiB) and open
// files, however many cores there are.
const maxWindow = 128

// slot carries one chunk from the dispatcher to a worker, and then to the
// collector. Whoever has it owns it.
type slot struct {
	input *input
	chunk int
	data  []byte

	hash manifest.Hash
	err  error
	done chan struct{} // receives one value once the worker has finished
}

// pipeline reads and hashes chunks in parallel, and collects them in order.
// The plain SHA-256 of a file cannot be split, so the collector does little else
// and a scan takes about as long as that hash alone.
//
// Each channel has room for every slot, so only waiting for one ever blocks.
type pipeline struct {
	free    chan *slot
	work    chan *slot
	ordered chan *slot
}

// hashAll fills in the pieces of every input, and writes their content to whole.
func hashAll(ctx context.Context, inputs []*input, whole io.Writer, opts Options) error {
	workers := opts.Workers
	if workers <= 0 {
		workers = runtime.GOMAXPROCS(0)
	}
	window := min(16+4*workers, maxWindow)
	p := pipeline{free: make(chan *slot, window), work: make(chan *slot, window), ordered: make(chan *slot, window)}
	for range window {
		p.free <- &slot{done: make(chan struct{}, 1)}
	}

	ctx, cancel := context.WithCancelCause(ctx)
	var group sync.WaitGroup
	group.Go(func() { p.dispatch(ctx, inputs, cancel) })
	for range min(workers, window) {
		group.Go(p.hash)
	}
	err := p.collect(newMeter(inputs, opts.Progress), whole)
	if err == nil {
		err = context.Cause(ctx)
	}
	cancel(nil)
	group.Wait()
	for _, in := range inputs {
		in.close()
	}
	return err
}

func (p pipeline) dispatch(ctx context.Context, inputs []*input, fail func(error)) {
	defer close(p.ordered)
	defer close(p.work)
	for _, in := range inputs {
		if err := in.open(); err != nil {
			fail(err)
			return
		}
		for chunk := range in.lastChunk() + 1 {
			select {
			case s := <-p.free:
				s.input, s.chunk = in, chunk
				p.work <- s
				p.ordered <- s
			case <-ctx.Done():
				return
			}
		}
	}
}

func (p pipeline) hash() {
	for s := range p.work {
		length := int(s.input.chunks().Length(s.chunk))
		s.data = slices.Grow(s.data[:0], length)[:length]
		s.hash, s.err = s.input.read(s.chunk, s.data)
		s.done <- struct{}{}
	}
}

func (p pipeline) collect(advance func(bytes int), whole io.Writer) error {
	for s := range p.ordered {
		if <-s.done; s.err != nil {
			return s.err
		}
		if _, err := whole.Write(s.data); err != nil {
			return err
		}
		s.input.collect(s.chunk, s.hash)
		advance(len(s.data))
		if s.chunk == s.input.lastChunk() {
			if err := s.input.finish(); err != nil {
				return err
			}
		}
		p.free <- s
	}
	return nil
}

// newMeter returns a function that adds up hashed bytes and reports the sum.
func newMeter(inputs []*input, report func(done, total int64)) func(bytes int) {
	if report == nil {
		return func(int) {}
	}
	var done, total int64
	for _, in := range inputs {
		total += in.Size
	}
	report(0, total)
	return func(bytes int) {
		done += int64(bytes)
		report(done, total)
	}
}

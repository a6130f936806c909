package storage

import (
	"cmp"
	"context"
	"maps"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/manifest"
)

// stripeLength is how much of a file one goroutine reads in order, so that the kernel reads ahead for it.
const stripeLength = manifest.MaxPieceLength

// stripe is the pieces of a file from first up to end.
type stripe struct{ index, first, end int }

func stripes(layout manifest.Layout) int { return int((layout.Size + stripeLength - 1) / stripeLength) }

// fileReaders returns how many stripes of a file are read at once: enough to keep the cores busy, and a disk too.
// GOMAXPROCS would not do, since an idle daemon lowers it.
func fileReaders() int { return min(max(runtime.NumCPU(), 8), 32) }

// eachStripe calls do for every stripe, many at once, until one call fails. Each call takes one of readers, unless it is
// the only one: a small file does not queue behind large ones. While they all hang, it makes one call at a time without.
func eachStripe(ctx context.Context, layout manifest.Layout, readers *Readers, do func(stripe) error) error {
	if stripes(layout) == 1 {
		err := do(stripe{end: layout.Pieces()})
		return cmp.Or(ctx.Err(), err)
	}
	group, running := errgroup.WithContext(ctx)
	group.SetLimit(fileReaders())
	pieces := int(stripeLength / layout.PieceLength)
	for index := 0; index < stripes(layout) && running.Err() == nil; index++ {
		s := stripe{index, index * pieces, min((index+1)*pieces, layout.Pieces())}
		if readers.take(running) {
			group.Go(func() error {
				defer readers.release()
				return do(s)
			})
		} else if running.Err() == nil {
			if err := do(s); err != nil {
				return cmp.Or(group.Wait(), ctx.Err(), err)
			}
		}
	}
	err := group.Wait()
	return cmp.Or(ctx.Err(), err)
}

// pieceTest reads a piece, and returns its fault or nil.
type pieceTest func(ctx context.Context, piece int) error

// faults are the claimed pieces that could not be proven, each with the reason: ErrChanged if its bytes differ, or else
// the error that reading it gave.
type faults map[int]error

func (s stripe) faults(ctx context.Context, test pieceTest) faults {
	failed := faults{}
	for piece := s.first; piece < s.end; piece++ {
		if err := test(ctx, piece); err != nil {
			failed[piece] = err
		}
	}
	return failed
}

func joinFaults(parts []faults) faults {
	all := faults{}
	for _, part := range parts {
		maps.Copy(all, part)
	}
	return all
}

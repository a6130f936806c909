package files

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/node/loop"
	"github.com/kettle-swarm/kettle/internal/node/ranges"
	"github.com/kettle-swarm/kettle/internal/source"
)

const (
	// maxSpared bounds the files of a step whose holders are told. A keeper spares all of its copy for any one that no later step has.
	maxSpared = 1024
	// afterUse is how long a step stays in use after it is closed. The caller may be about to go on with another stream, and once the
	// keepers have removed a step, it is gone.
	afterUse = 5 * time.Second
	// maxLocatePause bounds the pause between two searches for the holders of a step.
	maxLocatePause = 30 * time.Second
)

// Step is a published release that a caller has opened. Its files are in use whether or not any has been read, so --keep spares them.
type Step struct {
	service *ranges.Service
	holding *holding
	cancel  context.CancelFunc
	locator sync.WaitGroup
}

// Spare puts some files of a published listing in use, here at once and on their holders as those are found. The caller must close
// the step, after any [Release] that it was given to.
func (s *Service) Spare(ctx context.Context, listing source.Listing, entries []source.Entry) *Step {
	step := &Step{service: s.Ranges, holding: newHolding(true)}
	ctx, step.cancel = context.WithCancel(ctx)
	entries = spread(entries, maxSpared)
	uses := make([]ranges.Use, len(entries))
	for i, e := range entries {
		uses[i].Key = e.Key
	}
	s.Ranges.AddUser(step.holding)
	step.use(uses)
	step.locator.Go(func() {
		for pause := holderPause; ; pause = min(2*pause, maxLocatePause) {
			if entries = step.locate(ctx, listing, entries); len(entries) == 0 || loop.Sleep(ctx, pause) != nil {
				return
			}
		}
	})
	return step
}

// spread returns at most so many of the files that have bytes. They come from all over the list, and so from every share.
func spread(entries []source.Entry, most int) (some []source.Entry) {
	entries = slices.DeleteFunc(slices.Clone(entries), func(e source.Entry) bool { return e.Key.Size == 0 })
	for i, count := 0, min(len(entries), most); i < count; i++ {
		some = append(some, entries[i*len(entries)/count])
	}
	return some
}

// locate tells the holders of some files, and returns the files whose holders are not known yet.
func (s *Step) locate(ctx context.Context, listing source.Listing, entries []source.Entry) (unknown []source.Entry) {
	found, unsure := make([]*ranges.File, len(entries)), make([]bool, len(entries))
	var looks errgroup.Group
	looks.SetLimit(maxLooks)
	for i, e := range entries {
		looks.Go(func() error {
			found[i], unsure[i] = s.service.Locate(ctx, listing, e)
			return ctx.Err()
		})
	}
	if looks.Wait() != nil {
		return nil
	}
	var uses []ranges.Use
	for i, e := range entries {
		if found[i] != nil {
			uses = append(uses, ranges.Use{Key: e.Key, Holders: found[i]})
		} else if unsure[i] {
			unknown = append(unknown, e)
		}
	}
	s.use(uses)
	return unknown
}

func (s *Step) use(uses []ranges.Use) {
	s.holding.spare(uses)
	s.service.UsesChanged()
}

// Close lets the keepers remove the step, after afterUse.
func (s *Step) Close() {
	s.cancel()
	s.locator.Wait()
	time.AfterFunc(afterUse, func() { s.service.RemoveUser(s.holding) })
}

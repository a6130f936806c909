package orders

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// A tag is bound only once it has a second copy. The machines that will want it get its files meanwhile, as cache, so a
// step of a training run crosses the network once and not twice. Nothing depends on a preview, so any may be dropped.

const (
	// maxPreviews is how many previews a machine works on at once.
	maxPreviews = 8
	// maxTelling is how many machines a coordinator passes one on to at once.
	maxTelling = 128
)

// takePreviews works on the previews that come, until ctx ends.
func (s *Service) takePreviews(ctx context.Context) {
	var working errgroup.Group
	working.SetLimit(maxPreviews)
	for {
		select {
		case <-ctx.Done():
			_ = working.Wait() // No call returns an error.
			return
		case call := <-s.previews:
			working.TryGo(func() error {
				if call.Reach == wire.ReachNode {
					s.fetchEarly(ctx, *call.Preview)
				} else {
					s.passOn(ctx, call.Preview)
				}
				return nil
			})
		}
	}
}

// passOn gives a preview to the machines of the site that follow its name.
func (s *Service) passOn(ctx context.Context, p *wire.Preview) {
	orders, _ := s.standing()
	_, present, _ := s.host.Roster(ctx) // Without it there is nobody to tell.
	followers := map[wire.Addr]bool{}
	for _, o := range orders {
		if !o.Follows(p.Name) {
			continue
		}
		for _, addr := range s.board.selected(s.cfg.Site, o, present) {
			followers[addr] = true
		}
	}
	var telling errgroup.Group
	telling.SetLimit(maxTelling)
	for addr := range followers {
		telling.Go(func() error {
			_, _, err := s.fleet.CallOrders(ctx, addr, wire.OrderCall{Preview: p})
			return err
		})
	}
	_ = telling.Wait() // Those that have not heard start once the tag is bound.
}

// fetchEarly gets the files of a preview that this machine's orders will choose. It gives up once they stop coming, since
// their publish may have failed.
func (s *Service) fetchEarly(ctx context.Context, p wire.Preview) {
	orders, _ := s.standing()
	files := slices.DeleteFunc(slices.Clone(p.Files), func(e source.Entry) bool {
		return !p.ForKeeper && !slices.ContainsFunc(orders, func(o registry.Order) bool {
			return o.Follows(p.Name) && o.Selects(s.cfg.Site, s.cfg.Self) && source.Filter{Include: o.Include, Exclude: o.Exclude}.Match(e.Path)
		})
	})
	if len(files) == 0 {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stall, held := time.AfterFunc(stallTime, cancel), map[source.Key]int64{}
	defer stall.Stop()
	if err := s.host.Cache(ctx, files, func(f status.File) {
		if f.Held > held[f.Key] {
			held[f.Key] = f.Held
			stall.Reset(stallTime)
		}
	}); err != nil {
		s.cfg.Log.Debug("cannot get a release before its tag is bound", "name", p.Name, "error", err)
	}
}

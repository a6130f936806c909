package orders

import (
	"context"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kettle-swarm/kettle/internal/core/registry"
	"github.com/kettle-swarm/kettle/internal/source"
	"github.com/kettle-swarm/kettle/internal/wire"
	"github.com/kettle-swarm/kettle/internal/wire/status"
)

// aheadPatience is how long a fetch ahead may make no progress. Its publish may have failed.
const aheadPatience = 30 * time.Second

// ahead fetches the files of publishes that are under way, if an order or a watch on this machine is going to want them. They are
// only cache, and a failure is not reported: whoever wants the tag fetches what is missing once that is bound.
type ahead struct {
	*Service
	wake chan struct{}

	guard   sync.Mutex // guards watches
	watches map[*Watch]bool
}

// noteWatch counts a watch until end is called.
func (a *ahead) noteWatch(w *Watch) (end func()) {
	a.guard.Lock()
	defer a.guard.Unlock()
	a.watches[w] = true
	signal(a.wake)
	return func() {
		a.guard.Lock()
		defer a.guard.Unlock()
		delete(a.watches, w)
	}
}

// run starts each fetch once, until ctx ends. A later publish of the same name ends it.
func (a *ahead) run(ctx context.Context) {
	var workers sync.WaitGroup
	defer workers.Wait()
	type attempt struct {
		generation uint64
		cancel     context.CancelFunc
	}
	tried := map[string]attempt{} // by name
	for ctx.Err() == nil {
		var unbound []registry.Upcoming
		var orders []registry.Order
		changed := a.fleet.Read(func(t *registry.Table) { unbound, orders = t.Unbound(), t.Orders() })
		for _, u := range unbound {
			name := strings.ToLower(u.Binding.Name)
			filters := a.filters(orders, name)
			last, known := tried[name]
			if len(filters) == 0 || last.generation == u.Generation {
				continue
			} else if known {
				last.cancel()
			}
			fetching, cancel := context.WithCancel(ctx)
			tried[name] = attempt{u.Generation, cancel}
			workers.Go(func() { a.fetch(fetching, u.Binding, filters) })
		}
		select {
		case <-changed:
		case <-a.wake:
		case <-ctx.Done():
		}
	}
}

// filters returns those of the orders and watches that follow a name on this machine.
func (a *ahead) filters(orders []registry.Order, name string) (filters []source.Filter) {
	follows := func(target source.Target) bool {
		return strings.EqualFold(target.Repo, name) && source.MeansLatest(target.Revision)
	}
	for _, o := range orders {
		if org, many := o.Organisation(); (follows(o.Single()) || many && org.Has(name)) && o.Selects(a.cfg.Site, a.cfg.Self) {
			filters = append(filters, source.Filter{Include: o.Include, Exclude: o.Exclude})
		}
	}
	a.guard.Lock()
	defer a.guard.Unlock()
	for w := range a.watches {
		if w.Files != nil && follows(w.Target) {
			filters = append(filters, *w.Files)
		}
	}
	return filters
}

func (a *ahead) fetch(ctx context.Context, proposal wire.Binding, filters []source.Filter) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	patience := time.AfterFunc(aheadPatience, cancel)
	defer patience.Stop()
	wanted := func(path string) bool {
		return slices.ContainsFunc(filters, func(f source.Filter) bool { return f.Match(path) })
	}
	held := map[string]int64{}
	a.host.GetAhead(ctx, proposal, wanted, func(f status.File) {
		if f.Held > held[f.Path] {
			held[f.Path] = f.Held
			patience.Reset(aheadPatience)
		}
	})
}
